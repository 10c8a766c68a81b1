# qd4: one erased person was a lost day

**Who found it.** An outside test of the checks.

**How it showed.** One of five buyers, who alone had two old days, was erased. The night was held.

**Cause.** The fix of ze3 counted each row by itself at such an end, even if its node was gone.

**Fix.** That of [qd1](qd1-a-sixth-store-let-lost-days-pass.md).

**Cost.** None.

**Test.** `test_one_of_five_buyers_may_be_erased_though_two_old_days_were_theirs`.
