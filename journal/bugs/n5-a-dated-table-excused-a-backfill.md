# n5: today's dated table excused a backfill of another

**Found by** a tester who attacked the recent fixes.

**How it showed.** Orders came in a file for each night, beside a dated table of sellers that was kept up to date. Orders of four days before became current, since the graph's newest edge was today's.

**Cause.** The census had one end for all the relations.

**Fix.** It has the ends, the count and a sketch of each of the eight largest dated relations (`Log`). Each is judged as the whole graph is, with the same excuse for wrong dates.
A sound table may lose its newest rows. So a relation counts only if it went on in most of the remembered nights, and it must end before the tenth newest of the current run's edges.

**Test.** `test_todays_dated_table_does_not_excuse_a_backfill_of_another`. `test_one_of_several_tables_may_end_sooner_on_a_sound_night` guards the sound nights.

**Cost.** 4 kB in the census for each of those relations, and one more sort of each split's times. `CODE_VERSION` rose, but the vectors are the same.
A night needs a `promote` if a nightly table loses its ten newest rows and gains none.

**Two tables of one relation** had one end at first. Now the census has a `Log` for each, up to eight in all. Paths change, so a table is matched with the one whose sketch is most like its own.
It is then judged as a relation is, but only if some table must have gone back however they are matched: the ends, in order, are compared one by one, and no table may be missing.
A table that keeps its newest edges and brings others is never stale, whatever their dates.
`test_todays_table_does_not_excuse_a_backfill_of_another_of_the_same_relation` shows it, and `test_the_tables_of_a_relation_may_change_on_a_sound_night` guards the sound nights.
It costs up to 32 kB more in the census. [n12](n12-several-runs-a-day-hid-a-daily-table.md) and [n13](n13-another-table-hid-a-backfill.md) changed both rules.

**Still open.** Two feeds in one table or folder have one end. No check of the rows can mend that without holding a sound night: one feed's last days are gone and the other's are there,
which is just what a night looks like after a burst of bots was erased. Nor can files stand in for tables, since a job may share its rows among them differently on each night.
A backfill may also be missed if its table shares no edges with last night's and is matched with another.
`test_todays_rows_do_not_excuse_a_backfill_of_others_in_the_same_table` is expected to fail.
