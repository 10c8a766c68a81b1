# vc7: one lost pointer stopped a home that was restored twice

**Who found it.** An outside test of the operator's tools, at e2e021fd.

**How it showed.** After the advised clean-up, every command said that the first restore "has no catalog", and advised restoring again, which would have dropped every later run.

**Cause.** The pointer's only twin was a fence in the generation that the clean-up deletes.

**Fix.** A restore writes each pointer under two names. If a home has lost all that point to a later catalog, the error names that catalog.

**Cost.** One more empty file for each restore. A home that was restored earlier gets its twins only with its next restore.

**Test.** `test_a_home_that_was_restored_twice_and_tidied_outlasts_any_one_pointer`.
