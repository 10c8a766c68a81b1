# After a restore, an open reader's table waited for blobs that were there (tc3)

**Found by** an outside test of the operator's tools.

**How it showed.** `recommend_all` still said "no sound copy" after 75 s, while the same reader's scans worked.

**The cause.** The table opened the home again, and so looked among the restored blobs.

**The fix.** Such a table is refused, since its workers would use the restored home.

**The test** is `test_a_table_is_not_made_in_the_restored_home`.
