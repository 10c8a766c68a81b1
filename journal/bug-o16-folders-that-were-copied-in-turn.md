# o16: folders that were copied in turn could not be restored

**Who found it.** A tester of the operator's tools.

**How it showed.** Each member in turn was stopped, its `catalog` folder copied, and started again. No choice of those folders gave a quorum. `cluster status` advised `cluster resume`, which failed after two minutes.
One restart between the copies was enough, and so was one restored folder beside a sound disk, with the third member lost.

**The cause.** Each rejoin removes the member's old identity, and etcd stops a member that another knows to be removed. Disks were chosen in the order of `cluster.toml`, whether or not they could vote together.

**The fix.** The outline of a log now has its identity, and those whose removal is committed. A disk is *superseded* if another has removed its identity and has all that it has. `cluster status` warns of that.
Nothing else changes until an operator gives `cluster resume`. Then the superseded members stop their etcd, and the others are chosen.
If those lack just one vote, the first superseded member starts empty under the identity that they list for it, as in [x6](bug-x6-two-voters.md), provided that no other etcd answers.
It records its doubt as a restored copy does, so the disks that were passed over are set aside, and not deleted.

**The tests.** `tests/cluster/test_backups.py`. A first version passed its tests and failed the tester's scripts: an etcd that has never had a quorum answers no client, so the member never came to ask whether it should stop. `runs_alone` has that case.

**The cost.** A report has one more number for each rejoin that the catalog has seen, while the member has no quorum. As with any `cluster resume`, whatever only the silent members know is lost.
If the member that starts empty dies before it has caught up, its folder may already be set aside, and must be put back before another `cluster resume`.

**What is open.** One folder alone is refused, since the other volumes may only be unmounted. `--force-new-cluster` [failed us before](etcd-membership.md), and was not tried again.
Five folders that were copied in turn would need two empty voters. That was not tried: each member decides for itself, and three would be a quorum with no data.
On other hosts a member does not find its address in the list, and so does not start empty. That is known from the code alone, and has no test.
