# x4b: reads failed while etcd's leader lost large packets

**Who found it.** Someone who was mending or attacking the fixes near it. Who it was is not recorded.

**How it showed.** For the 39 s until that leader [stood down](p3-a-leader-that-loses-large-packets.md), `open`, `status` and `runs` failed after 13 s each.

**The cause.** Only one member could answer, and since x4 a read takes two.

**The fix.** One answer shows that there is a quorum, so such a read is tried four times. The leader also counts its 20 s from the start of its first failed probes, and not from their end.

**The test.** `test_a_read_that_one_member_has_answered_waits_longer_for_a_second`.

**The cost.** A client that reaches only one member gives up after about 50 s. One that reaches none still does after 10 s.
