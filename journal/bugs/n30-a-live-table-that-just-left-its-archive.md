# n30: a live table of the day that had just left its archive became current (partly open)

**Who found it.** A tester of the nightly run. The fix for [n23](n23-a-live-table-older-than-its-archive.md) had left it.

**How it showed.** A live table of one day was exactly 14 days old, beside an archive of two weeks. The night became current.

**The cause.** Its rows were in last night's archive and not in tonight's, so they were neither unknown nor a copy. Last night's live rows then passed for having moved.

**The fix.** A move is no excuse either if the table ends before the start of the one that it was, is under twice as large, and no table that took those rows has newer ones.

**The tests.** The scene `the_live_table_is_of_the_day_that_has_just_left_its_archive` in `test_stale_logs.py`. `the_live_table_takes_most_of_a_short_archive` guards the other side.

**The cost.** A night that joins the live table to its archive, splits off a few old rows and brings no new ones may need a `promote`.

**Still open.** After a missed night the archive has newer rows. That is, row for row, a live table that has taken most of its archive and gone on.
`test_a_live_table_that_has_just_left_its_archive_is_held_after_a_missed_night` is expected to fail.

We tried to hold it although another table goes on. That test then passed, but 10 of the 20 sound nights of `the_live_table_takes_most_of_a_short_archive` were held.
Both nights have one short table of the oldest days and one long one up to today. Only their names could tell them apart, and paths change from night to night.
