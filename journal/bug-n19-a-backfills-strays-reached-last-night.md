# n19: a backfill became current if its stray dates began before last night's end

**Who found it.** The tester of the last fix for [n8](bug-n8-placeholders-hid-a-relations-end.md).

**How it showed.** Every night, 1% of the rows were dated 20 to 50 days ahead, like pre-orders, and were not believed. A backfill that was 25 days old was published.

**The cause.** A night is excused if last night may only have believed more of its rows. Any stray that was dated before last night's end was enough for that.

**The fix.** They must be the same rows. Tonight must have the newest edges of each log that ended later, and none of those may have had rows on a day between tonight's end and its first stray.

**The test.** `test_a_backfill_is_held_though_its_stray_dates_reach_last_night`.

**The cost.** If one night believed such rows and the next both doubts and replaces them, it may need a `promote`.

**The limit.** Edges that recur may pass for the newest ones by chance. Then only the days tell, which they cannot if the strays begin at once.
