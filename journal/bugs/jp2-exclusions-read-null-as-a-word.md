# jp2: exclusions read `NULL` as a word

**Who found it.** An outside test of the inputs.

**How it showed.** One CSV and one condition served a night and its table. 1,926 of 2,000 places offered a pair that was excluded.

**Cause.** A filter reads its ids as strings, and that setting also decided the nulls of the condition's columns.

**Fix.** `csv_ids` decides only the nulls of the columns that make the graph. A filter's condition always has the usual ones.

**Cost.** Text with a condition and `csv_ids = "string"` is parsed twice.

**Test.** `test_random_conditions.py`, for CSV.
