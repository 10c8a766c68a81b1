# n3: an escaped quote seemed to close a field of two lines

**Found by** a tester who attacked the recent fixes.

**How it showed.** A review in a column that is not read had Spark's `\"` and then a line break. Its second line had as many commas as a row, and was published as an edge between two invented nodes.

**Cause.** [i6b](i6b-a-quote-in-an-unread-column.md) lets text follow a closing quote there, and took the escaped quote for that one.

**Fix.** Such a line must have the right fields on both readings: with a backslash as a letter, and as an escape.

**Test.** `test_a_field_of_two_lines_is_refused_though_an_escaped_quote_seems_to_close_it`.

**Cost.** A second regular expression for each line that is not sound CSV. A line that is sound CSV is still read as such, even if it ends in `\"`.

**Later,** [more of what has two readings](l4-text-with-two-readings.md) was refused.
