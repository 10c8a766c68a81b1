# K50: a night after an erasure read all its input

**Who found it.** It was a known limit of 0.6. A shop that erases someone every day never gained from the cache.

**Cause.** The digest of the list of erased nodes was part of every split's identity.

**Fix.** Three light steps find the kept splits that have a newly erased node, and only those are read again. [The design](../rereading-what-an-erasure-touches.md) has the options and the figures.

Two counts had to change, or the night would have had another census than with `--reread`:

- A row between a newly erased node and one that was erased earlier counted as newly erased, though the last run did not have it. It no longer does.
- A kept split handed on its count of newly erased rows. That was harmless while the next erasure dropped the whole cache, and is now cleared.

**Cost.** A graph without times is now sampled on every night once anything has been erased, and not only on the night after.

**Test.** `tests/runs/test_cache_after_erasures.py`.
