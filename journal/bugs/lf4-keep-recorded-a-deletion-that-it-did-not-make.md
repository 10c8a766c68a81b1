# lf4: `keep` recorded a deletion that it did not make

**Who found it.** An outside test of that day's fixes.

**How it showed.** An output that lacked its `_EXPORT` was called deleted, and left `erase --status`.

**Cause.** With no claim, nothing was removed and nothing was said.

**Fix.** `keep` leaves it, with a warning.

**Cost.** None.

**Test.** `test_an_output_that_has_lost_its_claim_is_not_called_deleted`.
