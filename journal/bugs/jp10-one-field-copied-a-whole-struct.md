# jp10: a condition on one field copied its whole struct into the home

**Who found it.** An outside test of the inputs.

**How it showed.** `not context.is_bot` left every `context.mail` in the home.

**Cause.** What was read and kept was decided by top columns.

**Fix.** The copy and the reader take the same leaves, from `parquet.parts_tested`. The cache's key has changed for such conditions, so no old copy is handed on.

**Cost.** A struct that is named whole, as in `context is null`, is still copied whole.

**Test.** `test_only_the_fields_that_are_named_are_copied`.
