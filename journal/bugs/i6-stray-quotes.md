# i6: text that is not sound CSV changed or merged ids

**Who found it.** The outside review of 3bd8dba.

**How it showed.** `"27\" monitor"` came back as `27\ monitor"`, two search terms of a TSV became one, and a file that was cut inside a quote was accepted.

**Cause.** Arrow's parser is lenient.

**Fix.** Each line of a block that has a quote must match the grammar of CSV, whatever `max_bad_rows` says, since a wrong dialect is no bad row. A header that appears again is now found when it is quoted or reordered too.

**Test.** `test_a_stray_quote_is_refused`, `test_sound_quotes_are_read`, `test_a_header_that_appears_again_in_another_form_is_refused`.

**Cost.** One regular expression over such blocks. A TSV without quoting, in which an id begins with a quote, must be rewritten.
