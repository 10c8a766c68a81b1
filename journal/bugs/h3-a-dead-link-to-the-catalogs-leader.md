# h3: no warning of a dead link to the catalog's leader

**Who found it.** The tester who held recorded histories against the list of promises.

**How it showed.** With the link between etcd's leader and a follower cut, `cluster status` said only that the follower waited for a quorum.

**The cause.** The warning needed both members to be ready, and that link makes one of them wait.

**The fix.** It is enough that both say that they cannot reach the other.

**The test.** `test_a_dead_link_is_named_though_it_leaves_a_member_without_a_quorum`.

**The cost.** None.
