# A delivery is committed before it is marked

**Problem.** `_SUCCESS` could appear after a `rollback` that had exited 0, if the rollback could not reach the place while a writer was paused in the act
([r6](bugs/r6-a-rolled-back-night-was-delivered.md)). A rollback could not tell that case from a harmless one either, so it warned about every unfinished export that it could not reach.
A store that will not copy had the same hole with no warning at all.

**What cannot be done.** Nothing can stop a writer that is past its last look, if nobody else can reach the place.

| Option | Why not |
|---|---|
| Look at the catalog again inside the task that marks | It passes the old test, but only narrows the window |
| Refuse the rollback until the place is reached | A place that is down would keep readers on a bad run |
| Commit the delivery first, and let a later rollback exit 0 with a warning | The catalog's order is then right, but a person who trusts the exit code still meets a late mark |

**Chosen.** Between its draft and its mark, a writer commits `deliveries/SPACE/PLACE`, on the condition that the run's record is unchanged. A rollback changes that record, so the catalog orders the two.
With no delivery, the rollback needs no place. With one, it deletes the drafts and then the key. If it cannot, readers have gone back, and it exits 1 with the command that finishes the job.
In a store that will not copy, the writer leaves a note before it last looks at its draft, and the rollback looks for the note after deleting the drafts. One of them sees the other.

**Cost.** One commit an export. A script that repeats a plain `rollback` on any failure would go back twice, as it already could when the catalog's answer was lost; the message names the run to give.
The record's list of replaced exports ([r6c](bugs/r6c-a-rollback-missed-an-earlier-place.md)) is gone, since each place has its own key.

**A second reader** found that a delivery outlived the record which said that it was over. If a complete export was deleted and asked for again, there or elsewhere, every `rollback` past that run exited 1, though nothing could mark it.
A request that replaces a complete export now deletes its delivery first.
