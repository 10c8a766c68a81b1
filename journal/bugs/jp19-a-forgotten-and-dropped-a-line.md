# jp19: a forgotten `and` dropped the rest of a condition

**Who found it.** An outside test of the inputs.

**How it showed.** Two lines with no `and` were accepted, and the second was ignored.

**Cause.** The text was parsed as an item of a select list, which may have an alias.

**Fix.** It must parse as a WHERE clause, both bare and in brackets. Only one expression does.

**Cost.** None.

**Test.** `test_each_condition_is_parsed_alone`.
