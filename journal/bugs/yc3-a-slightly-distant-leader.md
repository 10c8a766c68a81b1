# yc3: a slightly distant leader of etcd slows every night (open)

**Who found it.** An outside test of the core under faults, at a16345f2.

**How it showed.** With 85 ms of delay each way on that machine, small nights took 117 to 132 s, and 12 s with it on a follower. No answer was wrong.

**Cause.** A leader hands over only beyond a round trip of 0.2 s, and a commit takes about ten.

**Fix.** None. Any limit leaves such a case just under it, and a lower one would have busy machines take turns at leading. Comparing each member's round trips with the others' was not tried.

**Cost.** None.

**Test.** `test_a_leader_that_is_far_slower_to_reach_than_the_others_hands_over`, an expected failure.
