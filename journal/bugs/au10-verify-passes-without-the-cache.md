# `verify` passes although a part of the cache is gone (au10)

**Found by** [an outside reading of the promises](../settling-the-promises.md): P60, and contradiction 14.

**How it shows.** It prints a note, and exits 0. Only time is lost.

**The cause.** [kn25](kn25-verify-said-nothing-of-a-lost-cache.md) chose that, since no repair could mend it. That is a reason, and no proof: a home could drop such a cache, and fail `verify` until it has.

**The fix.** `verify` names every part of a cache that has no copy, and fails. A cache whose index is gone too is still only noted, since a backup and a restored cluster look the same. See [what is kept](../what-is-kept.md).

**The test** is `test_verify_fails_if_a_part_of_the_cache_is_gone`.
