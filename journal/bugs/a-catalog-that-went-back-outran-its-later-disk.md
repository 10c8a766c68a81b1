# A catalog that went back outran its later disk

**Who found it.** `test_a_catalog_that_went_back_with_all_its_witnesses_keeps_a_later_disk[a copy]`, once, in a full run of the tests on a busy machine.

**How it showed.** A member joined the catalog that had gone back, and did not set its later disk aside.

**Cause.** A disk counted as merely old if a witness had a higher head of that member. But a catalog that has gone back gets a higher head too, once it has made more commits than it lost. In the test those were probably the stores' listings of their disks. The failed run's disks were gone, but its log shows that the member joined at its first look, 5 s after the catalog had come back.

**Fix.** Only a disk with the very head that a witness has is replaced without being set aside.

That was not enough. If the member was down while the catalog went back and on, its disk is sound and runs, and so tells the witnesses its very head. In two tries of two it was then found to be off the chain, and was replaced without being kept. So a disk that is condemned for its head is now kept too.
If the two logs had other terms, its etcd never followed the leader, and it waited for ever, since the quorum's head was higher. A member that cannot follow now looks for its mark's head in the quorum's history. Asking its own etcd for that head's revision failed, since an etcd that cannot follow serves no client.

A hash of the ancestors in each head would tell an old disk from a rival, but only while every head since is kept, and etcd compacts them.

**Cost.** A copy that is merely old is now set aside too, and `cluster status` warns until it is deleted. The outside check's scenes with old disks were not run again.

**Test.** The new case `outrun` of that test. Its other cases are unchanged. `test_a_later_disk_is_kept_if_the_catalog_went_back_and_on_without_it` has those two scenes.

**What is left,** by the code. If such a catalog has gone on for so long that its leader sends a whole database, the member takes that for a later one of its own. And one that cannot follow waits for an operator once that history is compacted, after ten minutes. Both are beyond the promises, which allow one member to go back.
