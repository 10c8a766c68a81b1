# A feed that stopped beside another held nothing (kn3)

**Found by** an outside test of the known limits.

**How it showed.** Six days after the last order, every night had become current, since the views went on.

**The cause.** Silence was judged by the newest edge of the whole graph.

**The fix.** It is judged for each dated relation too, and the run's record hands on when each fell silent. Without dates, the graph's newest edge is the clock. Like any change, a silence must be beyond chance: longer than the relation's last eight rows took to come.

Each table is judged too, by how far it has fallen behind its relation since it last gained a row. Holding every silent table would have held each night of an archive beside its live table, and of a table for each month.
So a table is no feed if another was empty or thin until it ended. One that the current run already had silent for too long is closed, so a first run or one `promote` settles it.

**The cost.** A dated table that need not gain rows holds every night from the third, until it has `kind = "state"`, or its relation a `max_turnover` of 1.

**The second fix.** Two wrecks still passed: any in a relation of over 16 tables, and one beside a small table that grew just then.
Now every table is judged. Beyond 2,048 pairs of a relation and a table, each table is listed once, so that the census fits in the catalog.
And an heir must have *begun* by the eve of the other's last day at the earliest. Its oldest row cannot show that: late rows make a true heir look old, and a window makes an old feed look new.
So each run hands on the day on which each table began. It knows a table by its rows, since names and places change.
The cost is one `promote` if a first run meets an archive that ended within two days, beside a live table whose rows come over a day late.

**Still open.** A table stops on the day on which a new one begins, of at least a quarter of its size. The expected failure has the shape of "a new month" in `test_a_table_that_is_no_stopped_feed_holds_nothing`.
The same home and rows are both, so no rule passes only one. To hold both would hold every lake with a table a month, once a month.

**The tests** are `test_a_feed_that_stops_beside_another_holds_each_night_from_the_third`, and `test_a_feed_that_stops_beside_another_table_of_its_relation_is_held` with the two after it.
The second fix has `test_a_stopped_table_is_held_however_many_run_beside_it` and the four after it.
