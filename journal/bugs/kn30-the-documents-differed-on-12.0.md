# kn30: the documents differed on whether `12.0` is `12`

**Who found it.** A reading of the project's own records, then shown on real processes.

**How it showed.** The two became one product, which one paragraph stated and two others denied.

**Cause.** The promise that ids come back as given was older than the rule for text.

**Fix.** The behaviour stays, since pandas and spreadsheets write `12.0` for 12, and two nodes would split a product's history. The documents now agree. `csv_ids = "string"` keeps them apart.

**Cost.** None.

**Test.** `test_an_integer_may_be_spelled_in_any_exact_way`.
