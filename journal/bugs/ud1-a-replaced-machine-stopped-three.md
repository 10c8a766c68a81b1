# Three machines stopped if one was replaced while another was down (ud1)

**Found by** an outside test of the fix for [kn15](kn15-an-empty-machine-vouched-for-a-snapshot.md).

**How it showed.** C was down, an upload was confirmed, B was replaced by an empty machine, and C returned. A never stopped and nothing had gone back, yet only `cluster restore --accept-loss` went on.

**The cause.** The empty B had no mark of C, so it could not vouch for it.

**The fix.** Believing A because it has run on would be [ud2](ud2-a-paused-member-vouched-for-a-snapshot.md) again: B and C may have gone on without it. But A can know that they have not.
Once B's disk names A as its only listener, B shows nothing unless A has heard of it, and it gains no other listener until A has heard of that. Any quorum has A or B. So if A's head is that of such a mark of B's, A has every confirmed commit, and answers for B.

B says so in a header, since a longer mark would be refused by older members during an upgrade. A keeps that only in memory: once it has restarted, it may be a snapshot itself.
A witness that has failed to hear of a commit now stops being a listener at once, and not after three seconds. Safety never depended on when listeners change.

**The cost.** None. The catalog still waits if B is lost before it has noticed that C is down, or in the middle of a commit, or if A restarts too.

**The tests** are `test_one_of_three_machines_is_replaced_while_another_is_down` and `test_a_member_answers_for_a_lost_one_only_if_it_was_its_only_listener_to_the_end`.
