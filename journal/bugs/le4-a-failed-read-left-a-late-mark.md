# le4: a failed read left a late mark in place

**Who found it.** An outside test left it as a lead. It was then reproduced within one process, not on a cluster.

**How it showed.** A client that may only read the home marked its groups just after a rollback. Its next read of the claim failed. It gave that error, and no word of the rollback.

**Cause.** It looked for a rollback only if marking had succeeded.

**Fix.** It also looks after a failure. If it cannot read the claim then, it says to delete `_SUCCESS`.

**Cost.** Such a client waits for the catalog before it reports a failed mark.

**Test.** `test_a_late_mark_is_taken_back_or_reported_though_its_claim_fails_to_read`
