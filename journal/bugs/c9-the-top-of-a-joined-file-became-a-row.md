# c9: the top of a joined file became a row

**Found by** a tester of the clients and connectors, as a lead that a developer followed.

**How it showed.** Two edge lists with no header were joined with `cat`. The second one's `# From<TAB>To` became an edge, and its byte order mark became part of an id. Either made every id of the type a string.

**Cause.** Comments and the mark were known only at the top of a file. Arrow also drops a mark at the start of what it is given, so an id that began with one lost it if its row began a block.

**Fix.** With no header, a line is refused if it begins with a byte order mark, or if the top would take it for a comment. It could be a row too, so it is not dropped.
A hashtag among string ids is still a row, and a comment that makes a bad row is still one. Under a header every line is a row, and its id is kept whole wherever it lies.

**Test.** `test_the_top_of_a_second_file_is_no_row`, `test_a_marked_line_that_has_one_reading_is_read_so`.

**Cost.** A file with no header whose ids begin with `# ` or `% ` now needs quotes or a header. Its blocks are searched once more if they hold such a byte.

**Later,** [more of what has two readings](l4-text-with-two-readings.md) was refused.
