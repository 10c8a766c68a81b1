# us9: a new day in a Delta table stopped the retry

**Who found it.** An outside test of Dask and buckets.

**How it showed.** A published night could not export. The table gained the next day, and the retry exited 2 with no export.

**Cause.** The table's version was in the fingerprint.

**Fix.** If the files, columns and deletions within the window are as they were, the retry counts the table as at its first version. That goes for Iceberg too. The fingerprint's formula is the same, so older records and rejected inputs are still known. A run that has ended still compares its input: otherwise a correction under the old ID would exit 0 unread.

**Cost.** None. Late rows, or a compaction within the window, are still a change.

**Test.** `test_a_failed_run_is_resumed_after_its_delta_table_has_gained_a_later_day`, `test_a_delta_table_has_changed_only_if_its_window_has`.
