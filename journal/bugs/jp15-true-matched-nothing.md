# jp15: the server's `{"is_new": true}` matched nothing

**Who found it.** An outside test of the inputs, and three others (jc17, jk14, ju7).

**How it showed.** With a boolean partition, or a CSV from pandas, the answer was an empty list.

**Cause.** The request and the table were spelled by two functions.

**Fix.** `matching._key` spells both. A request may have floats. Trailing zeros count only in a column of strings, where 1.10 may be a release.

**Cost.** Two lookups for each value. A night's attribute from a Delta partition is now spelled as a stored one is: `true`, and not `True`.

**Test.** `test_random_conditions.py`, `test_strings_that_differ_only_as_numbers_would_not_stay_apart`.
