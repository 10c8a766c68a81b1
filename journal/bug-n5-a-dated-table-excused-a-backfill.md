# n5: today's dated table excused a backfill of another

**Found by** a tester who attacked the recent fixes.

**How it showed.** Orders came in a file for each night, beside a dated table of sellers that was kept up to date. Orders of four days before became current, since the graph's newest edge was today's.

**Cause.** The census had one end for all the relations.

**Fix.** It has the ends, the count and a sketch of each of the eight largest dated relations (`Log`). Each is judged as the whole graph is, with the same excuse for wrong dates.
A sound table may lose its newest rows. So a relation counts only if it went on in most of the remembered nights, and it must end before the tenth newest of the current run's edges.

**Test.** `test_todays_dated_table_does_not_excuse_a_backfill_of_another`. `test_one_of_several_tables_may_end_sooner_on_a_sound_night` guards the sound nights.

**Cost.** 4 kB in the census for each of those relations, and one more sort of each split's times. `CODE_VERSION` rose, but the vectors are the same.
A night needs a `promote` if a nightly table loses its ten newest rows and gains none.

**Still open.** Two tables of one relation have one end. Nothing names a table from night to night, since its path may change, and no other way was tried.
`test_todays_table_does_not_excuse_a_backfill_of_another_of_the_same_relation` is expected to fail.
