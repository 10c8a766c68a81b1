# x7e: one machine with another cluster's disk stopped the whole catalog

**Who found it.** Someone who was mending or attacking the fixes near it. Who it was is not recorded.

**How it showed.** A witnessing store came back with higher counts on its disk, as a data folder from an older cluster with the same names has. All three members were running, and all killed their etcd and condemned their disks.
Once they came back within 10 s. Another time none had counted again after two minutes.

**The cause.** Since [x7d](x7d-a-snapshot-with-memory.md), a member that hears a count that it never sent takes itself for a snapshot. A count did not say which cluster it was of.

**The fix.** A witness marks each count with a fingerprint of the cluster's CA key, which a renewal keeps. If the mark is missing or another, its answer says so, and the member counts on from there, as 0.3 did.

**The test.** `test_a_witness_with_the_disk_of_another_cluster_stops_no_member`.

**The cost.** One more small file for each member on each witness, which 0.3 ignores, and one more field in an answer. After an upgrade or new keys, a witness exposes a snapshot with memory only once it has heard that member again.
A member that *starts* with no quorum still believes every count, because after new keys its own witnesses have other marks too. Then `cluster resume` goes on.
