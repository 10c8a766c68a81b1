# n23: a live table that was older than its archive became current

**Who found it.** A tester of the fixes to the holds. The fix for [n15](n15-a-live-table-older-than-its-window.md) caused it.

**How it showed.** A live table of one day was 20 days old, beside an archive of two weeks and another feed. The night became current.

**The cause.** Last night's live rows were in the archive, so they had moved. The old rows had left the archive, so they were not known for a copy.

**The fix.** A move is no excuse if the table's rows were in none of last night's tables, and end before the start of the one that it was.

**The test.** The scene `the_live_table_is_older_than_its_archive` in `test_stale_logs.py`.

**The cost.** A night that joins two tables and also adds an old one may need a `promote`.
