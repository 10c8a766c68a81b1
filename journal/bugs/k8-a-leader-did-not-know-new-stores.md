# k8: a leader took what lay on new stores for lost

**Who found it.** A tester, who saw the wait.

**How it showed.** Stores were added as the runbook says, and a coordinator that had not been restarted yet took over. One run waited for a copy that was there. Another trained its 24 partitions 265 times in two minutes, and did not end.

**The cause.** A coordinator read `cluster.toml` once, and a blob that none of its stores had was lost to it. By the code, it would also have trained a saved partition again after 15 minutes, or done without a part of the previous run.
It could not have trimmed or swept wrongly: it removes a copy only when it sees two others, and a sweep keeps what the catalog names.

**The fix.** It reads the file again every five seconds, and when it is elected, and adds any new stores and workers. It drops none until it is restarted, so a half-written file does no harm.
This needs the file to be edited everywhere before a new store starts, as the runbook says.

**The test.** `test_a_leader_counts_the_copies_on_a_store_that_was_added_since_it_started`.

**The cost.** A store that is named and not yet started counts as unreachable, as it does for a coordinator that was restarted.
