# jp9: `price != 0` rounded a CSV's prices

**Who found it.** An outside test of the inputs.

**How it showed.** Every price under 0.50 was left out.

**Cause.** DuckDB converts text to the type of the other side, and keeps quiet about what that loses.

**Fix.** If any value would be rounded, the condition is refused, with the cast to write. `hour = 9` on whole numbers still works. See journal/a-column-has-its-tables-type.md.

**Cost.** Two more casts of such a column.

**Test.** `test_text_is_compared_exactly_or_not_at_all`.
