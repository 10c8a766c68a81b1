# jk12: one Delta table was read at two versions

**Who found it.** An outside test of the connectors.

**How it showed.** A run had the brands of one version and the aisles of the next.

**Cause.** Each attribute is a table of its own, and opened the log anew.

**Fix.** A look at a graph lists each source once, in `sieve.Memory`.

**Cost.** None. It saves requests.

**Test.** `test_tables_with_one_source_get_one_version_of_it`.
