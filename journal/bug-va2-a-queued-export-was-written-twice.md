# A queued export was written twice (va2)

**Found by** an outside test of a cluster.

**How it showed.** An export waited behind a table, so its client wrote it. It was deleted, and the leader then wrote it again.

**The cause.** The leader went down a list that it had read before the table.

**The fix.** It reads each record again when its turn comes.

**The test** is `test_the_leader_passes_over_an_export_that_ended_while_it_wrote_another`.
