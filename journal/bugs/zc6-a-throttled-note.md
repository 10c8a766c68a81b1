# zc6: a throttled `last-commit` let a cut copy pass

**Who found it.** An outside test of the fixes to homes and exports.

**How it showed.** The store answered 503 for that name during a `rollback`, which exited 0. A later plain copy had the note and lacked the commit. It was restored, with the rolled-back run current.

**Cause.** No commit fails for its note, and only the next lasting commit mended that. A commit whose answer was lost, or whose writer was killed and whose command was repeated, had no note either.

**Fix.** Each commit that must be noted says so, and the replay remembers the last. Before `run`, `embed`, `cancel`, `promote`, `rollback`, `upload`, `synth`, `graphs --remove` or `verify` succeeds, it brings the note up to that commit.
It tries for a minute, and then exits 1, saying that the change stands. A note is only ever raised, so a copy that lacks it gains none.

| Option | Why not |
|---|---|
| Fail the commit | Its callers read it back, and find it done. And a full disk could not be emptied |
| Write the note first | Whole copies of a killed writer's home would look cut |
| Remember only this process's own failures | It misses a writer that was killed |

**Two more holes.** `backup` of a cut copy made a backup that looked whole, and so did the commits of the hold that `verify` takes. Both now refuse such a copy.
So a note that comes late to a folder that was put back must not make that look cut: its writer now looks, and names the log's real end.

**Cost.** No request if the process wrote the last note itself, and otherwise one read. `verify` and `backup` read a little more. Keys that may not replace the file can confirm no change. Nothing was timed.

**Tests.** `tests/runs/test_noted_end.py`.
