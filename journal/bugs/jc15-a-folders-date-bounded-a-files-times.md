# jc15: a folder's date was taken for a file's times

**Who found it.** An outside test of the clients, and another of the connectors (jk13).

**How it showed.** A rewritten file of late INT96 rows was taken again.

**Cause.** Where a footer gave no times, the roster had the date in the path.

**Fix.** The night's manifest records the times of each split, which its tasks have read, and those bound such a file. See journal/a-file-excuses-its-rows-once.md.

**Cost.** 24 bytes of the manifest for each split. A night of 0.6 still has the old spans.

**Test.** `test_a_name_bounds_no_files_times`.
