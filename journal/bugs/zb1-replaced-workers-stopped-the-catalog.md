# A replaced worker stopped a catalog that had one member down (zb1)

**Found by** an outside test of [the change that made workers witnesses](x7-kn16-only-stores-were-witnesses.md).

**How it showed.** Three members held the stores, beside two workers. C was down, and one worker came back empty after 30 s. A and B never restarted, yet `runs` exited 1.

**The cause.** After 10 s with too few witnesses a member stops its etcd, until its disk is vouched for. An empty worker counted only if both other members had their marks.

**The fix, in part.** An empty coordinator or worker now counts if the witnesses that have kept their marks include one of any set that may hear a mark (`Panel.would_know`). B and one of two workers do. The original case passes.
The model now has workers that lose their disks. It finds no fault if a disk goes back, however many workers are emptied, nor if memory goes back and one of two is. It does not judge a restore in those scenes, whose rule is unchanged.

**The cost.** If both workers are emptied and a member is resumed, one of them may now be over 10 s late, where before both had to be prompt to show [zb3](zb3-an-empty-worker-agrees-with-a-resumed-member.md).

**What stays open.** If most of the witnessing workers are emptied or off, the catalog waits for the third member. Three designs were weighed, and none was built:

- *Let empty workers vouch for a process that never restarted.* A resumed one never restarted either. If it and one that lags meet silent workers, they now stop and stay stopped. They would go on without a commit.
- *Fall back on the listeners, as three machines do.* The evidence is not the same, since A may have committed with C and a worker without its listener B. The model gives a stale answer if B need not hear. If B must, [we5](we5-two-machines-wait-for-an-empty-third.md) returns.
- *Take no workers as witnesses.* Clusters whose workers keep their disks would get x7, kn16 and we5 back, and x7 loses commits where this only waits.

**The tests** are `test_empty_workers_vouch_only_beside_a_witness_that_would_know`, and the expected failure `test_two_members_go_on_once_all_workers_are_replaced`.
