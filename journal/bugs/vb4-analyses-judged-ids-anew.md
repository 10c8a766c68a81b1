# vb4: `compare` and `explain` dropped rows whose ids the run has

**Who found it.** An outside test of the clients.

**How it showed.** The run's products were strings, but the CSV alone looked like integers, so `0990` was a bad row, and was skipped in silence.

**Cause.** They did not know the run's kinds of id, and reported no skipped rows.

**Fix.** They keep the run's strings by the rule of a continued night, and warn of skipped rows.

**Cost.** None.

**Test.** `test_text_is_read_with_the_kind_of_ids_that_the_runs_have`.
