# qc9: a table without workers kept the turn

**Who found it.** An outside test of shared folders, restores and upgrades.

**How it showed.** A table went to a Dask scheduler that had no workers. An embedded night on that home had not begun after 130 s.

**Cause.** A driver without workers gives way only once it has begun to lead, and only a run recorded that.

**Fix.** A table records it too.

**Cost.** A table that gives way begins again in its next turn.

**Test.** `test_a_table_without_workers_gives_way`.
