# ya3: a null at the end of a list froze the server's stock

**Who found it.** An outside test of the clients, at a16345f2.

**How it showed.** A list that ended in `\N`, `null` or `NaN` was not taken, so sold-out products were offered.

**Cause.** Any last word but `NULL` counted as a failed writer's.

**Fix.** The input's own spellings of null do not, nor does a comment or a count of rows.

**Cost.** None.

**Test.** `test_a_null_or_a_count_at_the_end_of_a_list_is_no_failure`.
