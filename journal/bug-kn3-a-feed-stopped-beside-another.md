# A feed that stopped beside another held nothing (kn3)

**Found by** an outside test of the known limits.

**How it showed.** Six days after the last order, every night had become current, since the views went on.

**The cause.** Silence was judged by the newest edge of the whole graph.

**The fix.** It is judged for each dated relation too, and the run's record hands on when each fell silent. Without dates, the graph's newest edge is the clock. Like any change, a silence must be beyond chance: longer than the relation's last eight rows took to come.

**The cost.** A dated table that need not gain rows holds every night from the third, until it has `kind = "state"`, or its relation a `max_turnover` of 1. Two tables of one relation are still judged together.

**The test** is `test_a_feed_that_stops_beside_another_holds_each_night_from_the_third`.
