# lh1 to lh4: gaps in the list of erased nodes on the stores

**Who found them.** An outside test of [that change](../the-erased-list-on-the-stores.md), which caused them.

| Id | How it showed | Cause | Fix |
|---|---|---|---|
| lh1 | After stores were replaced and an old catalog was restored, no run could be opened | That catalog named a segment that had been merged, and so was no longer repaired | `gather` builds the list from the other segments, and takes it only if it has the catalog's digest |
| lh2 | `adopt` passed over a rotten segment in silence | Nothing counted those that could not be read | It says so, also for a gap in the erasures' numbers |
| lh3 | With 100,000 erased ids, a preloaded server's lookups failed in an outage | A long list is read a bucket at a time | A server's worker loads the erasures since its night, at its first request after each change |
| lh4 | After the catalog's disks were lost, `cluster restore` served erased people for 3 s, or for good if it was killed then | The catalog opens before the list is gathered | **Open.** The command only reports success later now |

**Cost.** Each worker of a server holds 24 bytes for each hash that was erased since its night.

**Tests.** `test_a_catalog_that_has_gone_back_to_a_merged_segment_that_is_lost_gets_its_list_again` and `test_starting_over_says_so_if_a_part_of_the_list_is_lost`. Only its finder's script shows lh3.
