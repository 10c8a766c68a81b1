# f7: a member that was far behind never had a quorum after a move

**Who found it.** A tester who tried to break the fix of [o2](o2-members-that-moved-together.md).

**How it showed.** One member was away for some 20,000 entries, which is hours. Then all the hosts changed, and all the members were started. Two served, and the third waited for a quorum until it was restarted.

**The cause.** It needed a whole copy, which etcd sent to its old address. And it corrected its address only through its own etcd, once that had caught up.

**The fix.** It corrects its address through the first member that is up to date, trying its own first. It still changes its entry only if that member lists its identity as a voter.

**The test.** `test_a_member_that_needs_a_whole_copy_gets_it_at_its_new_host`.

**The cost.** While a member has moved and has no quorum, it asks the others too. Such a member still cannot make the quorum for a move: the other two must run.
