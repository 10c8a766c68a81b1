# qd7: a large list hid a failed writer

**Who found it.** An outside reading of the server.

**How it showed.** Only in a test, with the limit lowered: a list under the header `id` ended in an error message, and was taken as whole.

**Cause.** Over 64 MB such a list is read as a table, whose check needs several columns.

**Fix.** It is checked as a list, whatever its size.

**Cost.** None.

**Test.** `test_a_failed_writer_shows_in_a_list_that_is_large_enough_to_be_read_as_a_table`.
