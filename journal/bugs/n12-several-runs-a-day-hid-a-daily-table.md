# n12: with several full runs a day, a daily table's backfill became current

**Who found it.** A tester suspected it, and a developer reproduced it.

**How it showed.** Clicks went on all day, orders were loaded once a day, and there were two full runs a day. Orders of three days before were published beside today's clicks.
So was a backfill of a weekly table, and one of a table of weekdays in a home that remembered little more than a weekend.

**The cause.** [A relation counted](n5-a-dated-table-excused-a-backfill.md) only if it went on in most of the remembered runs.

**The fix.** A day counts once, however many runs it had. And a log that did not go on in most of those days still counts if it has rows on most of the last 16, or of the last 16 weeks or months if it is dated so.
It is then held only if it [lacks a stretch](n10-a-log-whose-edges-recur.md).

**The tests.** The daily, weekly and weekdays' scenes in [the table](../which-table-is-outdated.md), and `test_several_runs_a_day_do_not_hide_a_daily_table`.

**The cost.** A table that gains rows at such a pace needs a `promote` if it loses its ten newest and gains none. With over three full runs a day, a home often remembers under three days, so it bears the cost of n10 however old it is.

**Still open.** A backfill passes if the table gains rows only now and then. Such a table, without its newest batch, is also what the end of an offer leaves, and to hold that would hold every sale's end.
`test_a_backfill_of_a_table_that_seldom_gains_rows_is_held` is expected to fail. Its rows are those of "an offer ends" in `test_one_of_several_tables_may_end_sooner_on_a_sound_night`.
