# ra4: a successor was no heir once its rows were archived

**Who found it.** An outside test of the fixes to the checks.

**How it showed.** Table v2 took over from v1, and its rows went to an archive after a day. The third night was held for v1's silence.

**Cause.** [qd2's fix](qd2-a-live-table-hid-another-feeds-stop.md) also took away what a live table had inherited before its first move.

**Fix.** The mark is now the day on which it first began, and that day decides for any table that is no archive.

**Cost.** None.

**Test.** `test_a_table_that_has_taken_over_stays_the_heir_once_its_own_rows_are_archived`.
