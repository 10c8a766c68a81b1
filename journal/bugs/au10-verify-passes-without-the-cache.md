# `verify` passes although a part of the cache is gone (au10, open)

**Found by** [an outside reading of the promises](../settling-the-promises.md): P60, and contradiction 14.

**How it shows.** It prints a note, and exits 0. Only time is lost.

**The cause.** [kn25](kn25-verify-said-nothing-of-a-lost-cache.md) chose that, since no repair could mend it. That is a reason, and no proof: a home could drop such a cache, and fail `verify` until it has.

**The fix.** None was tried.

**The test** is the expected failure `test_verify_fails_if_a_part_of_the_cache_is_gone`.
