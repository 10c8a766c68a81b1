# o16: folders that were copied in turn could not be restored

**Who found it.** A tester of the operator's tools.

**How it showed.** Each member in turn was stopped, its `catalog` folder copied, and started again. No choice of those folders gave a quorum. `cluster status` advised `cluster resume`, which failed after two minutes.
One restart between the copies was enough, and so was one restored folder beside a sound disk, with the third member lost.

**The cause.** Each rejoin removes the member's old identity, and etcd stops a member that another knows to be removed. Disks were chosen in the order of `cluster.toml`, whether or not they could vote together.

**The fix.** The outline of a log now has its identity, and those whose removal is committed. A disk is *superseded* if another has removed its identity and has all that it has. `cluster status` warns of that.
Nothing else changes until an operator gives `cluster resume`. If the others are a quorum, the superseded members then stop their etcd, and the others are chosen.

**The tests.** `tests/cluster/test_backups.py`. A first version passed its tests and failed the tester's scripts: an etcd that has never had a quorum answers no client, so the member never came to ask whether it should stop. `runs_alone` has that case.

**The cost.** A report has one more number for each rejoin that the catalog has seen, while the member has no quorum. As with any `cluster resume`, whatever only the silent members know is lost.

**What was undone.** Where the later disks lacked one vote, a superseded member started empty under its listed identity, as in [x6](x6-two-voters.md). That restored all of the tester's scenes.
But another tester had the later member crash just then, and a silent one that lagged return. The empty voter elected that one, and a confirmed upload was lost, in 4 trials of 4.
That is worse than a backup which cannot be used. `test_a_restored_member_never_votes_empty_while_a_silent_one_may_return` guards against it.

**What is open.** So most members need a folder from after the last restart: `test_folders_that_were_copied_in_turn_go_on_from_the_last` is expected to fail.
One folder alone is refused, since the other volumes may only be unmounted (`test_a_catalog_can_be_restored_from_one_folder`). `--force-new-cluster` [failed us before](../etcd-membership.md), and was not tried again.
