# jk18: on two workers, a changed file ended the night as bad input

**Who found it.** An outside test of the connectors.

**How it showed.** After a compaction the night exited 2, which no job system retries.

**Cause.** The failure was told by how its message ended, and several machines add their names there.

**Fix.** It has a kind of its own, from the task to the run's record.

**Cost.** None.

**Test.** `test_changing_lakes.py`.
