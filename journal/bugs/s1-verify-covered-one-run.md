# s1: taking out stores as the runbook says lost a stored graph

**Who found it.** The outside review of 3bd8dba.

**How it showed.** The stores had no room to repair a graph. `verify` passed, there was no warning, and the next store took the last copies.

**The cause.** `verify` read one run, and a repair that failed was only a line in a log.

**The fix.** A plain `verify` also reads all else in the leader's inventory. The leader publishes how many blobs its repair left short, as a warning, a gauge and an alert.

**The test.** `test_a_plain_verify_covers_stored_graphs_and_the_snapshots_of_other_runs`, `test_the_leader_says_how_many_blobs_it_cannot_give_a_second_copy`.

**The cost.** A plain `verify` reads more; `--run` reads as before. The catalog has a new key, `short`.
