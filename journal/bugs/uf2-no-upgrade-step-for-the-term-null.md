# uf2: the upgrade step for an id `null` did not work beside integer ids

**Who found it.** An outside test of the fixes to input.

**How it showed.** A CSV had integer shoppers and the search term `null`. With the advised `csv_ids = "string"` the shoppers became strings, and the night was refused again.

**Cause.** That key covers both columns, which the changelog did not say.

**Fix.** The changelog gives the two steps that work there: quote the term, or skip its rows. Reading one column as integers in spite of the key would be a new guess, so the code is unchanged.

**Cost.** None.

**Test.** `test_the_term_null_beside_integer_ids_is_quoted_or_skipped` takes both steps.
