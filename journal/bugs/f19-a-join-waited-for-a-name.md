# f19: after a move, a join waited 30 s for a name to resolve

**Who found it.** A tester who tried to break the fixes of f9 and f13.

**How it showed.** A member that started after the others had moved was `ready` after 31 to 40 s, and not 3 s.

**The cause.** f9's fix listed an absent member at a name under `.invalid`, which a joining etcd tries to resolve for 30 s.

**The fix.** It is listed at an address in `100::/64`, whose packets are discarded (RFC 6666).

**The test.** `test_a_member_that_was_left_behind_is_listed_at_no_name_to_resolve`.

**The cost.** None.
