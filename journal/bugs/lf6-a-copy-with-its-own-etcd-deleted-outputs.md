# lf6: a copy of a cluster with its own etcd deleted the original's outputs

**Who found it.** An outside test of that day's fixes.

**How it showed.** A rehearsal deleted the original's current output.

**Cause.** Only `cluster restore` changed the owner, and such a cluster is never given that.

**Fix.** Its owner is the etcd's endpoints and prefix. A copy in another network under the same names still shares it.

**Cost.** When the endpoints change, and once at the upgrade, older outputs must be deleted by hand.

**Test.** `test_a_copy_of_someone_elses_etcd_has_another_owner`.
