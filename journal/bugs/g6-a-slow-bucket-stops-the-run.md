# g6: a slow bucket stopped a run for ever, and its deadline did not end it

**Who found it.** The outside review of 3bd8dba.

**How it showed.** With every request answered after 2.5 s, the only driver lost its turn again and again, and ran no task in 420 s.

**Cause.** Each request first timed out at 2 s. A renewal queued behind every other call, and did not fit in the lease of 15 s. Only a leader counted time, and the loop had no bound.

**Fix.** The first timeout follows the last three answers. A renewal goes before the process's other calls. A lease lasts as long as 24 reads, if that is more than 15 s. A command counts the time in which it has no turn towards its own deadline, and gives up after an hour of lost turns with no finished task.

**Test.** `test_the_first_timeout_follows_a_store_that_has_become_slow`, `test_a_renewal_goes_before_the_requests_that_are_waiting`, `test_in_a_slow_home_the_leader_takes_a_longer_lease`, `test_a_deadline_passes_though_nobody_can_lead` and `test_a_command_that_keeps_losing_its_turn_gives_up`.

**Cost.** Where a read takes over 0.6 s, a dead driver is replaced later, by up to ten minutes. A campaign makes one more read.

**The late end.** At 2.5 s a request, a command with a deadline of 60 s still took about six minutes to end. Nobody looked at the time while it took its turn and read the run's receipts,
and it then did all its usual clearing up: 54 requests in a row. A thread now fails the run as the deadline passes, and the command then only gives up its turn, its hold and its name.
The scene now ends in under three minutes, its start included. A later run does the retention, before it begins if failed runs have piled up.
`test_in_a_slow_bucket_a_command_ends_within_a_minute_of_its_deadline`, `test_a_deadline_passes_while_the_command_is_busy_with_something_slow` and
`test_nights_that_all_miss_their_deadlines_do_not_pile_up` show it. A turn costs up to five more requests. A snapshot that is under way is still finished, so that the run can be resumed.
