# l4: text with two readings still invented nodes

**Who found it.** Testers of [c9](c9-the-top-of-a-joined-file-became-a-row.md) and [n3](n3-an-escaped-quote-closed-a-field.md), whose fixes had left these cases.

**How it showed.** A joined file's `#From<TAB>To` became an edge among string ids, and any comment did under a header. So did the second line of a review from Spark whose first line ended in `\"`.

**The cause.** Each is also a sound row, and that reading was chosen.

**The fix.** Both are refused.

- With no header, no row may begin with `#`, `%` or a byte order mark. Under a header that holds if the top has comments, or if the rows in the first MiB begin with numbers.
  Any other file with a header is plain CSV, which has no comments, so its hashtags stay rows.
- A field that ends in `\"` is refused if the next quote in the file would close it, on Spark's reading. So `"C:\"` is still read, unless such a quote follows.

**The test.** `test_the_top_of_a_second_file_is_no_row`, `test_a_field_of_two_lines_is_refused_though_each_is_a_sound_row`. One case of `test_a_marked_line_that_has_one_reading_is_read_so` had two readings, and now has quotes.

**The cost.** Hashtags in the first column of such files now need quotes. A block that has `\"` is searched once more.

## The fix refused sound files

**Who found it.** A tester of the fixes.

**How it showed.** `order,src,dst` was refused if one of many orders such as `#1000` was a plain number, or if one of many numbers was `#N/A`.

**The cause.** One numbered line made a file numbered, and the ids of a marked line were not looked at.

**The fix.** A file is not numbered if more lines begin with a name such as `#1000` than with a number. Under a header with no comment above it, a line that begins with such a name and has integer ids is a row.

**The test.** `test_a_marked_line_that_has_one_reading_is_read_so`.

**The cost.** In such a file a row that was commented out is read, as in 0.3, if its first column is no id. `#N/A` among numbers still needs quotes if the ids are strings: such a line could as well be a comment, and P70 promises to refuse what may be misread.
