# f3: a second cluster with the same stores made members condemn sound disks

**Who found it.** A tester who tried to break the fix of [x7f](x7f-two-clusters-with-the-same-witnesses.md).

**How it showed.** After a power cut that one member did not survive, the other two took their disks for old copies, and formed no quorum. A second cluster, with the same keys and names, listed the same stores.

**The cause.** A witness had one count for each name, which the other cluster kept raising. A member that starts believed it.

**The fix.** A witness also keeps a count for each catalog, and a disk is judged by that of its own. If there is none, or the highest count named no catalog, the one count serves as before.

**The tests.** `test_a_second_cluster_with_the_same_witnesses_condemns_no_disk_at_a_start` and `test_a_count_that_names_no_catalog_counts_for_all`.

**The cost.** A witness syncs two small writes for each heartbeat, not one. A report has two more fields, which 0.3 ignores.
