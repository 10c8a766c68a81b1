# Three copies, of which nothing waits for the third

**The problem (ta1).** Two of twelve stores that vanished with their disks 2 s apart destroyed published blobs. No repair is quick enough for that. `copies = 3` existed, but was off, and stopped every night while fewer than three stores could take a copy.

**The choice.** The number follows from `cluster.toml`: three with four stores or more, unless it states one. So an existing cluster gets it with no edit, and the leader's ordinary repair makes the copies.
Writing `copies = 3` at `cluster init` would have left every existing cluster as it was.

*Wanted* and *saved* are now two numbers. A put, a receipt and a publication try for all the copies, and insist on two, in two zones where there are three. Repairs, `verify` and `cluster status` go by what is wanted.
`verify` fails for a missing third copy, since the runbook makes it the gate for taking the next store away.

**What that changed elsewhere.** Three rules said "fewer silent stores than `copies` cannot hide a blob", and deleted on the strength of it. They now count two, or two silent stores could have hidden the completion of a published run.

## No room

Accepting two when the third put fails is not enough. A cluster that fitted with two copies would be filled by the repair after its upgrade, and the next snapshot would find no room for even one.

| Option | Verdict |
|---|---|
| Keep a night's peak free of third copies | By `plan`'s figures that is 46% of an exactly sized disk, so a half-full cluster would have none |
| Remove third copies when a run waits for room | An upload or a snapshot waits before there is a run |
| The store refuses a put that is marked as extra | Every round of repairs would read and send each blob again, only to be refused. Nor is it known which of three concurrent puts is the third |
| **Repairs ask for each disk's room and leave a margin. The leader takes extra copies off a disk with under half of that left** | Taken. It needs no state, and the gap between the two marks keeps copies from going to and fro |

Such a copy is first moved, if another disk has room. It goes under a warrant, as a surplus one does, after two others have been read.

## On real processes

Each was run once, on one busy machine.

| Scene | Result |
|---|---|
| Twelve stores in three zones, with `copies` unset. Two vanish with their disks 2 s apart, during a night | 10 of 101 published blobs were on both. None was lost, all were whole after 6 s, and `verify` passed |
| A cluster of 0.5 with four stores is started by this version | Its blobs got their third copies unasked |
| Four disks of 60 MB, with 24 uploads in three copies, are filled to the brim by another file | The next night was published. 35 blobs had given up a copy, `cluster status` warned, and all had three again 13 s after that file went |
| The same with one upload, in one blob of 14 MB | The night waited until its deadline. Every blob was down to two copies, and three disks were still full, so two copies did not fit either |

**What is left.** A put makes its third copy whatever the margin, so an upload that fits only twice waits for room. A night needs over ten times its input, so none would have fitted either.
The round that makes the third copies after an upgrade does not hurry a blob that loses a disk meanwhile.
