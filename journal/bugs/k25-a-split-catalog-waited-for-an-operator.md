# A catalog that was split two against two waited for an operator (k25, K25)

**Found by** the work on [the marks](../a-quorum-of-marks.md), whose test sets the split on real processes.

**How it showed.** A leader that was resumed with its memory led its term a second time. Two members had a confirmed commit and two had not, and nobody got an answer until `cluster restore`.

**The cause.** Raft compares terms and not contents, so the fork never heals. No member is replaced without a quorum of the others.

**The fix.** A member gives that restore itself (`cluster/forks.py`). It adds no rule of safety: the restore makes all its checks, and never accepts a loss.

- It takes proof of a fork, and not a long wait: a linearisable read of one sound member's head contradicts an earlier one of another's. No lag can cause that.
- All members must answer, and be in one epoch. That is checked again once they are halted, so it never follows an operator's restore.
- We had thought that the members could not agree on who restores. They need not: the first that answers tries, and a halted member already refuses a second restore.

The other option was to let the forked member take a copy from the two others. That needs a new rule for replacement, and fails once it has marked a rival head. It was not built.

**The cost.** A new epoch, with the old folders set aside and warned of. A restore that refuses is tried again each minute, and halts the members meanwhile.

**What stays open.** It still takes an operator if as many members have marked each of two rival commits, since the restore cannot tell which was confirmed. So it does if a second disk is condemned too,
which with three members needs only one that was down. Neither wait is proved necessary, and nothing was tried against them.

**The tests** are `test_a_resumed_leader_that_splits_the_members_two_against_two_loses_nothing`, now with no operator, and `tests/cluster/test_forks.py`.
