# jp8: a condition dropped a time's zone

**Who found it.** An outside test of the inputs.

**How it showed.** `time >= '2027-01-09T06:00:00-05:00'` cut at 06:00 UTC.

**Cause.** DuckDB converts text to the type of the other side, and keeps quiet about what that loses.

**Fix.** Each such expression is evaluated again with its text read as a table's times are. If a row's answer differs, the condition is refused. See journal/a-column-has-its-tables-type.md.

**Cost.** Those expressions are evaluated twice.

**Test.** `test_a_times_zone_is_never_dropped`, `test_text_is_compared_exactly_or_not_at_all`.
