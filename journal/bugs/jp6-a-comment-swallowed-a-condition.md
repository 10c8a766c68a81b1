# jp6: a comment in one condition swallowed the other

**Who found it.** An outside test of the inputs.

**How it showed.** `--where "not is_bot -- crawlers"` made a table's own condition vanish.

**Cause.** They were joined on one line, unparsed.

**Fix.** Each must parse alone, and a comment is ended before its bracket.

**Cost.** None.

**Test.** `test_each_condition_is_parsed_alone`.
