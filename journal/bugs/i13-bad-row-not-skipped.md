# i13: one bad row ended the night in spite of `max_bad_rows`

**Who found it.** The outside review of 3bd8dba.

**How it showed.** `2026-02-30`, or a short line that is not UTF-8.

**Cause.** Text of the right form was cast all at once, and Arrow cannot hand an undecodable line to our handler.

**Fix.** If a cast fails, the distinct values are halved until the bad ones are found. A malformed line that is not UTF-8 is replaced by a legible one. With `--csv-ids int`, `0x10` and numbers beyond int64 are bad rows too.

**Test.** `test_any_bad_row_can_be_skipped`.

**Cost.** Integer ids in text always pass a regular expression.

**Found later.** A time or a weight that is not UTF-8, such as a month's name in Latin-1, still ended the night. It is now a bad row, in the same test. An *id* that is not UTF-8 is still refused, since the whole file then has the wrong encoding.
