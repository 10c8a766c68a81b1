# ju1: a rollback handed the loader erased people

**Who found it.** An outside test, as the privacy team.

**How it showed.** `outputs --latest` named the earlier night's output, which had the shopper.

**Cause.** No output was compared with the list of erased nodes.

**Fix.** An output is `outdated` once a later one has obeyed more erasures. `promote` writes an `[[output]]` again. See [the decision](../outputs-and-erasures.md).

**Cost.** After such a rollback, loaders have nothing until `promote`.

**Test.** `test_a_rollback_offers_no_output_with_those_whom_a_later_one_lacked`.
