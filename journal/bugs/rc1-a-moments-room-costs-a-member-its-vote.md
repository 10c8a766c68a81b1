# rc1: a moment's room costs a member its vote (open)

**Who found it.** An outside test of the fixes to clusters.

**How it showed.** One of four members had a full disk, which had room for a second just after its etcd ended. Another died, and nobody got an answer until `cluster restore`, which lost nothing.

**Cause.** The fix of qb4 measures the room when etcd is next started. And a member condemns its disk before it has a new copy.

**Fix.** None was built. To keep the old copy's vote until the new one is whole changes the protocol of joining.

**Cost.** None.

**Test.** `test_a_member_keeps_its_vote_though_its_full_disk_has_room_for_a_moment`, an expected failure.
