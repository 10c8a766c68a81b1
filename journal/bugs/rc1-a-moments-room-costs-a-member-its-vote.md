# rc1: a moment's room costs a member its vote

**Who found it.** An outside test of the fixes to clusters.

**How it showed.** One of four members had a full disk, which had room for a second just after its etcd ended. Another died, and nobody got an answer until `cluster restore`, which lost nothing.

**Cause.** The fix of qb4 measures the room when etcd is next started. And a member condemns its disk before it has a new copy.

**Fix.** An etcd that ends while there is room is just started again, as it would be after a power cut. Only a second such end within ten minutes is taken for damage. To keep the old copy's vote until the new one is whole would change the protocol of joining, and was not built.

**Cost.** A damaged member is replaced one start later. A disk that twice in ten minutes has room within a second of such an end still costs the vote.

**Test.** `test_a_member_keeps_its_vote_though_its_full_disk_has_room_for_a_moment`.
