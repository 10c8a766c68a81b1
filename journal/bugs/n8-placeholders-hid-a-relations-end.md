# n8: a dozen placeholder dates hid where a relation ends

**Found by** a tester who attacked the fix of [n5](n5-a-dated-table-excused-a-backfill.md).

**How it showed.** Twelve orders were dated 2099. A backfill of the orders, beside today's table of sellers, became current. The other way round, a night that only removed such rows from a static table was held.

**Cause.** A split kept only its ten newest times. If all were strays, the relation was taken to end with the whole graph.

**Fix.** It also keeps the ten times before each silence that is over an hour, and over twice as long as any since its middle row. Strays begin after such a silence.

**Test.** `test_placeholder_dates_do_not_hide_where_a_relation_ends`.

**Cost.** A few dozen more times in each split's labels. If no such silence parts the strays from the rest, it may still end as late as the graph.

**A twin.** A tester suspected, rightly, that the check was still off if most of a relation's rows had a placeholder, since the middle row was then one of them. Each time now counts once, and the first two silences of over a year count wherever they are.
The same test shows it, with 6,000 placeholders.

**Another.** The developer who mended that found the check off if about 1% of the graph's rows had wrong dates that were spread over weeks. A log had the graph's lenient end, which believes those.
It now has the strict one, and is excused only if last night's ended between tonight's two. `test_wrong_dates_that_go_on_for_weeks_do_not_hide_where_a_relation_ends` shows it,
and `test_a_relation_is_not_stale_because_tonight_doubts_its_newest_dates` guards the other side.
The same dates excused a backfill of the whole graph. The census now notes where the strays begin, and the lenient end counts only if last night ended among them. `..._do_not_hide_where_the_graph_ends` shows that.
