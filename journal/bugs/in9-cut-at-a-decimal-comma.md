# in9: `K17;A1027;12,90` was cut at the comma

**Who found it.** An outside test of the input connectors.

**How it showed.** A CSV with no header was published with 1,902 nodes, none of them the input's.

**Cause.** The first mark of a fixed list won. Only a bar beside a space counted as doubtful. `K17;red shoes` in a `.txt` was likewise cut at the space.

**Fix.** Text with no header is refused if its first line has a second possible delimiter outside quotes, and the message names `csv_delimiter`. A header settles it, since its names must match. A space within a time or after a comma raises no doubt. We did not choose by counting fields: both readings of this file have an even count.

Respelling a sample in the ways that people save files showed one more: `ann, bob` gave the node ` bob`. That is refused in the same way.

**Cost.** Such text needs `csv_delimiter`, even where the old choice was right.

**Test.** `test_text_with_no_header_and_two_possible_delimiters_is_refused`, `test_a_mark_that_cannot_be_the_delimiter_raises_no_doubt`, `test_a_space_after_each_comma_is_no_part_of_an_id_until_that_is_said`.
