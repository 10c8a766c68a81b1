# qe2: the hourly DAG took an exported refresh for a night

**Who found it.** An outside test of the connectors.

**How it showed.** A table was made of a refresh, and that hour's task was run again. It asked for a full run, and exited 2.

**Cause.** The DAG counted any export of the run as its own.

**Fix.** It counts only the one that came with the run.

**Cost.** None.

**Test.** `test_a_refresh_is_repeated_as_one_though_it_has_been_exported_since`.
