# i6b: a stray quote in a column that is not read had the file refused

**Who found it.** A reviewer of the fix for [i6](i6-stray-quotes.md), which caused it.

**How it showed.** A file with a title such as `"air max" shoes` beside its ids was refused with exit code 2, though the quote changed no id. Version 0.3 had no such check.

**Cause.** Every field of a line had to be sound CSV.

**Fix.** A line that is not gets a second look. In a column that is not read, text may follow the closing quote, as Arrow allows. The line must then have exactly the header's number of fields,
and those that are read must be soundly quoted or have no quote at all. So a quote that stays open, or a field that spills into the next, is still refused, whatever `max_bad_rows` says.

**Test.** `test_a_stray_quote_does_no_harm_in_a_column_that_is_not_read` and `test_it_is_refused_there_too_if_it_could_move_another_field`.

**Cost.** One regular expression in Python for each such line.
