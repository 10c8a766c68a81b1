# uc9: the loss of one object let 0.4 in again

**Who found it.** An outside test of the [barrier](../keeping-older-releases-out.md).

**How it showed.** Without `catalog/999999999998_0000000000`, an `upload` and an `adopt --delete-unknown` of 0.4 exited 0.

**Cause.** Version 0.4 believes the decoy's checkpoint only if a commit lies beside it. That commit's original would have the name of a restore's fence, so only its copy was written.

**Fix.** It has a second copy, under another parent's name. A home that lacks this gets it with the next write.

**Cost.** One more object in each listing of the log.

**Test.** `test_the_barrier_outlasts_the_loss_of_any_one_object`, with the real releases.
