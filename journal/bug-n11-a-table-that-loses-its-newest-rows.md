# n11: sound nights are held when a table loses its newest rows (open)

**Who found it.** The tester of the fixes for n5 and n9.

**How it shows.** A live table begins to keep 30 days in place of 7, so its archive ends sooner. Or a sale ends, in a home with under three full nights, in a table that has a row dated 1970. That night and the next exit 3.

**The cause.** `stale_tables` never asks whether the table's newest edges are still in the relation's other tables. That is new with n5's fix, which stays because it mends a wrong answer.
And `_lacks_a_stretch` takes a log's span from its very oldest row, so over 56 years any loss passes for a missing stretch.

**What was tried.** Nothing yet.

**The tests.** `test_rows_may_move_from_an_archive_to_the_live_table` and `test_a_sale_may_end_on_the_second_night_though_one_row_is_dated_1970` are expected to fail.
