# zc3: a late `biases.tsv` spoiled the next export

**Who found it.** An outside test of the fixes to homes and exports.

**How it showed.** The next export of that place lost the file and its `_SUCCESS`, though its keys had every right.

**Cause.** That name was missing from those whose uploads a claim aborts.

**Fix.** It is among them.

**Cost.** None.

**Test.** `test_a_late_table_of_biases_is_seen_too`.
