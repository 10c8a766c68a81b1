# jo4: a rehearsal deleted the outputs of a cluster that had once moved

**Who found it.** An outside test of the operator's tools.

**How it showed.** The rehearsal's nights deleted the original's outputs.

**Cause.** The owner was one fixed sentence, which every restore elsewhere wrote.

**Fix.** A token is drawn after each restore, unless a member's disk is sound, which no copy's is. Only then is the replaced catalog's handed on.

**Cost.** After a restore with no sound disk, older outputs must be deleted by hand.

**Test.** `test_a_clusters_owner_is_handed_on_only_by_a_catalog_that_ran_on_those_disks`.
