# l4: text with two readings still invented nodes

**Who found it.** Testers of [c9](bug-c9-the-top-of-a-joined-file-became-a-row.md) and [n3](bug-n3-an-escaped-quote-closed-a-field.md), whose fixes had left these cases.

**How it showed.** A joined file's `#From<TAB>To` became an edge among string ids, and any comment did under a header. So did the second line of a review from Spark whose first line ended in `\"`.

**The cause.** Each is also a sound row, and that reading was chosen.

**The fix.** Both are refused.

- With no header, no row may begin with `#`, `%` or a byte order mark. Under a header that holds if the top has comments, or if the rows in the first MiB begin with numbers.
  Any other file with a header is plain CSV, which has no comments, so its hashtags stay rows.
- A field that ends in `\"` is refused if the next quote in the file would close it, on Spark's reading. So `"C:\"` is still read, unless such a quote follows.

**The test.** `test_the_top_of_a_second_file_is_no_row`, `test_a_field_of_two_lines_is_refused_though_each_is_a_sound_row`. One case of `test_a_marked_line_that_has_one_reading_is_read_so` had two readings, and now has quotes.

**The cost.** Hashtags in the first column of such files now need quotes. A block that has `\"` is searched once more.
