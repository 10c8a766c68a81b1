# qb4: a full disk cost a sound member its vote

**Who found it.** An outside test of a catalog with a full disk.

**How it showed.** Of four members, one's disk was filled. Later another died, and the first was cleared and restarted. Its disk was suspect, so nobody got an answer until `cluster restore`.

**Cause.** etcd ends if it finds no room, and any such end was taken for damage. The member condemned its disk and removed its identity, and then had no room for the new copy.

**Fix.** An etcd that ends while its disk has no room for a new copy, which is the database and 128 MB of log, is only started again. If it is damaged too, it ends again once there is room, and is replaced then.

**Cost.** A damaged member with less room than that is not replaced until room is made, even if its spare slot would have given some. A quota that `statvfs` does not show is still taken for damage.

**Test.** `test_a_member_keeps_its_vote_while_its_disk_has_no_room_for_a_new_copy`. The original case passes.
