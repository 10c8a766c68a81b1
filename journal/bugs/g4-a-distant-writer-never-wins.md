# g4: a distant cancel, rollback or reader never won a commit

**Who found it.** The outside review of 3bd8dba.

**How it showed.** At a round trip of 0.3 s, all three hung beside a driver that committed several times a second: 268 lost races in 90 s.

**Cause.** A commit needs two round trips in which nobody else commits, and the loop had no limit.

**Fix.** A writer that is outrun takes a ticket, which every listing shows, and the others stand back in order (`storage/tickets.py`). A dead writer's ticket is removed after the seconds that it asks for. A renewal stands back for a fifth of its lease at most, and a commit gives up after 100 lost races. The same scene then lost 3.

**Test.** `test_a_distant_writer_gets_its_turn_though_a_near_one_never_rests` and `test_the_ticket_of_a_dead_writer_is_waited_for_only_once`.

**Cost.** Nothing without contention. With it, a commit costs three more requests, and near writers wait for the distant one. Version 0.3 ignores tickets, and so does not stand back.
