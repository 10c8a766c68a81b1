# o6d: the warning of copies never ended for a store that was added

**Who found it.** A tester who tried to break the fix of [o6](o6-a-replaced-store-looked-whole.md).

**How it showed.** After stores were added, `cluster status` said that copies may still be lacking on them, until the coordinators were restarted.

**The cause.** The leader [used the new stores](k8-a-leader-did-not-know-new-stores.md), but asked for the marks only of those that it had known at its start.

**The fix.** It reads `cluster.toml` afresh for that too.

**The test.** The end of `test_a_leader_counts_the_copies_on_a_store_that_was_added_since_it_started`.

**The cost.** The leader reads that file once more every 3 s.
