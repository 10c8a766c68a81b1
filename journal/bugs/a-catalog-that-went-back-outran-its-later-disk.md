# A catalog that went back outran its later disk

**Who found it.** `test_a_catalog_that_went_back_with_all_its_witnesses_keeps_a_later_disk[a copy]`, once, in a full run of the tests on a busy machine.

**How it showed.** A member joined the catalog that had gone back, and did not set its later disk aside.

**Cause.** A disk counted as merely old if a witness had a higher head of that member. But a catalog that has gone back gets a higher head too, once it has made more commits than it lost. In the test those were probably the stores' listings of their disks. The failed run's disks were gone, but its log shows that the member joined at its first look, 5 s after the catalog had come back.

**Fix.** Only a disk with the very head that a witness has is replaced without being set aside.

A hash of the ancestors in each head would tell an old disk from a rival, but only while every head since is kept, and etcd compacts them.

**Cost.** A copy that is merely old is now set aside too, and `cluster status` warns until it is deleted. The outside check's scenes with old disks were not run again.

**Test.** The new case `outrun` of that test. Its other cases are unchanged.
