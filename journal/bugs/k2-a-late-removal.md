# k2: a late removal deleted the next graph of that name

**Who found it.** A tester of the core.

**How it showed.** `graphs --remove` stalled at one catalog member, and succeeded at another. A new graph was stored under the name. Then the stalled request arrived, and the new graph was gone.

**The cause.** The request deleted a prefix, and expected nothing. The other such deletions are of a run's own space, whose name is never used again.

**The fix.** It deletes the parts that it saw, and expects their revisions.

**The test.** `test_a_removal_that_arrives_again_later_spares_the_next_graph_of_that_name` sends every request of a removal again. The tester's relay knew the old request by its size, so it no longer finds one to hold.

**The cost.** A graph of over 100 parts goes in several commits. If the command is killed between them, the rest is refused as incomplete until it is repeated.

**Checked.** Another tester stalled the new request with such a relay, and the graph stayed, four times of four. They found the test as strict, except that it lost no answer. `test_a_removal_that_gets_no_answer_ends_the_old_graph_and_not_the_next` does.
