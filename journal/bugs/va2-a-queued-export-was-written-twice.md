# A queued export was written twice (va2)

**Found by** an outside test of a cluster.

**How it showed.** An export waited behind a table, so its client wrote it. It was deleted, and the leader then wrote it again.

**The cause.** The leader went down a list that it had read before the table.

**The fix.** It reads the records again after each export. It also takes vectors before tables, since each new leader begins a table anew, which could have kept a night's export waiting for good (K30).

**The tests** are `test_the_leader_passes_over_an_export_that_ended_while_it_wrote_another` and `test_a_new_leader_writes_vectors_before_it_begins_a_table_again`.
