# we1: writing two stores off gave up what a third had had

**Who found it.** An outside test of the fixes to write-offs.

**How it showed.** One holder of a blob lost its disk, and the other started from an older snapshot. A third store, which never had the blob, lost its disk too. The two empty ones were written off, and the night did without the blob, although the later disk could still have been mounted.

**Cause.** Since [op4](op4-a-write-off-could-not-be-repeated.md), a disk answered for its own earlier starts in a write-off's verdict, and any two stores that were written off passed for the holders.

**Fix.** That exception is gone. A blob is given up only if every listed start of every disk lacks it, as elsewhere.

**Cost.** After a power cut that kills two disks, the stores that only restarted must be written off too. `cluster status` names them once the first two are done.

**Tests.** `test_a_write_off_spares_what_a_third_store_had_before_it_went_back`, with two copies and with three. op4's test of a power cut asserted the faulty verdict, on disks that look the same, so it became `test_after_a_power_cut_the_stores_that_only_restarted_are_written_off_too`.

## What is left (sw1)

A third store that goes back with its memory has no new start, so nothing names it. Two rules were weighed, and neither was built:

- Awaiting the stores that the ring prefers is a guess, since a put passes over a store that is late, and the ring changes.
- Demanding a write-off of every store, every time, would teach operators to name them all, and so undo the fix above.

A sound fix needs the holders of each blob in the catalog, with a commit for every repair and trim.
