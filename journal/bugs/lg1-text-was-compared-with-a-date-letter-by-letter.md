# lg1: text with a zone was compared with a bare date letter by letter

**Who found it.** An outside test of the fix of jp8.

**How it showed.** `time >= '2027-01-06'` kept 2,019 rows for 3,009, and so did one column against another.

**Cause.** Text was tested against text only beside a literal with a clock.

**Fix.** It is beside any date, and wherever two columns are put in order. Numbers in text are tested likewise, so `qty > '5'` is refused if it would misplace a 10.

**Cost.** Those comparisons are evaluated again with casts.

**Test.** `test_text_is_compared_exactly_or_not_at_all`.
