# A feed that stopped beside another held nothing (kn3)

**Found by** an outside test of the known limits.

**How it showed.** Six days after the last order, every night had become current, since the views went on.

**The cause.** Silence was judged by the newest edge of the whole graph.

**The fix.** It is judged for each dated relation too, and the run's record hands on when each fell silent. Without dates, the graph's newest edge is the clock. Like any change, a silence must be beyond chance: longer than the relation's last eight rows took to come.

Each table is judged too, by how far it has fallen behind its relation since it last gained a row. Holding every silent table would have held each night of an archive beside its live table, and of a table for each month.
So a table is no feed if another was empty or thin until it ended. One that the current run already had silent for too long is closed, so a first run or one `promote` settles it.

**The cost.** A dated table that need not gain rows holds every night from the third, until it has `kind = "state"`, or its relation a `max_turnover` of 1. A relation of over 16 tables is still judged as one.

**The tests** are `test_a_feed_that_stops_beside_another_holds_each_night_from_the_third`, and `test_a_feed_that_stops_beside_another_table_of_its_relation_is_held` with the two after it.
