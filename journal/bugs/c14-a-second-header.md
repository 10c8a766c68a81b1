# c14: a second header became an edge

**Found by** a tester of the clients and connectors.

**How it showed.** Two files whose lines end in a comma were joined with `cat`. The second header was published as an edge, and every id became a string. The same happened if a column that is not read had another name in it.

**Cause.** Only the last column was searched, where an empty name is null, and every name had to match.

**Fix.** A row is a header if it has the names of all the columns that are read, and no number. If only one is read, it must have every name.

**Test.** `test_a_second_header_is_known_by_the_columns_that_are_read`.

**Cost.** A true row whose ids are the names of their own columns is refused, unless it has a number.

**Found later,** by a tester who tried to break the fix. A header that both renamed and reordered its columns passed, since only one column was searched. All are now: `test_a_second_header_may_both_reorder_and_rename`.
That in turn refused sound rows which had the names only in columns that are not read. One must now be in a column that is: `test_columns_that_are_not_read_may_hold_the_names_of_those_that_are`.
That missed a header whose read columns had all moved, and searched a wide table once for each column. Now any of the header's names in a column that is read makes a row suspect, and the search ends when none is left:
`test_a_second_header_may_move_every_column_that_is_read`, `test_a_wide_table_is_not_searched_for_a_header_once_for_each_column`.
