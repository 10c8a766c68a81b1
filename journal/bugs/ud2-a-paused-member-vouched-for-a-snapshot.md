# A paused member and an empty one vouched for a snapshot (ud2)

**Found by** an outside test of the fix for [kn15](kn15-an-empty-machine-vouched-for-a-snapshot.md).

**How it showed.** Of three members, C was paused while a run was published. A then came back from a snapshot, B came back empty, and the stores were late. `runs` exited 0 without that run.

**The cause.** A member did without the stores if all members answered and one of them had never restarted. But a member that was paused has never restarted either.

**The fix.** That exception is gone. Beside an empty or old member, the stores must vouch.

A test demanded the exception, and was wrong. In its scene X is down, Y and Z confirm a commit, the stores stop, Z is paused, Y loses its disk, and X and Z return. It required them to go on.
In a second history, X and the stores run while Z is paused, X and Y confirm another commit, and X's disk is then rolled back. X, Y and Z have the same disks and memories in both, so going on loses that commit.
The test no longer demands recovery while the stores are down, which a second reader accepted. It now demands the wait and its reason, and then starts the stores.

The same mistake was in one more place. If A was resumed with its memory, the empty B *heard* its old mark, and that spared it the stores. Real processes then answered, without the commit. Where stores are witnesses of three members, an empty member now hears nothing until it joins.

On three machines, a disk that is known to be old still vouches. Refusing it was tried, and four tests showed that a power cut with one old disk then needs an operator. Believing it is wrong only if two disks have gone back.

**The cost.** With three members, one that is empty or old counts as one that is down, so the catalog waits for its witnesses among the stores.

**The tests** are `test_an_empty_member_and_one_that_was_paused_do_not_vouch_for_a_snapshot`, `test_an_empty_member_does_not_spare_a_resumed_one_the_stores` and those in `tests/cluster/test_vouching.py`.
