# le1: a power cut of 600 nodes took two elections

**Who found it.** A test on 200 real machines.

**How it showed.** While the stores were still starting, a standby relieved the new leader as "cut off from the stores". All were ready after 49 s.

**Cause.** Each coordinator looks at the stores every 5 to 10 s. The standby compared its own latest look with an older one of the leader's.

**Fix.** It compares the leader's word with the worst of its own looks of the last 20 s.

**Cost.** If an outage ends for a standby and not for the leader, the leader is relieved 20 s later than before.

**Test.** `test_a_leader_stays_if_a_standby_is_merely_the_first_to_see_the_stores_start`.
