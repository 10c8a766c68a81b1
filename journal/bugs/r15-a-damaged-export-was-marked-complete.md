# A damaged export was marked complete

**Who found it.** The outside review of 3bd8dba.

**How it showed.** `export` wrote `_SUCCESS` beside a truncated file. And `run` said "exported" of a folder that had been deleted.

**Cause.** Tasks looked only at names, and the client trusted the record.

**Fix.** A task that finds its file compares it with what it would write, and refuses the export if they differ. Parquet of other bytes is compared as
a table, since PyArrow's version is in the file. A repeated `run` lists the place, and asks for the export again if the mark is gone or the size has
changed.

**Test.** `test_a_damaged_file_is_not_marked_complete`, in `tests/export/test_places.py`, and
`test_a_runs_export_that_was_deleted_is_not_reported_as_written_until_it_is`.

**Cost.** Resuming or repeating an export reads and remakes the files that are there, so it takes about as long as a new one. A client that cannot
list the place still trusts the record.

**Found later.** A repeat without `--export` compared only sizes, so it reported its export in a place that had since been emptied and given another night of the same size. It now reads the claim too (`test_a_place_that_now_has_another_run_of_the_same_size_is_not_reported_as_written`).
