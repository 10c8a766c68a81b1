# x14: a stalled disk cost a reader its hold

**Who found it.** The outside review of 3bd8dba.

**How it showed.** The syncs of etcd's leader hung. The others elected another, while it went on confirming a reader's renewals. The hold ran out, and
retention deleted the run. `cluster status` called that member ready.

**The cause.** A renewal needs no quorum, and an open reader makes no other call, so it never left that member.

**The fix.** A renewal goes to two members, of which one at least passes it to the real leader. Where a client has only one to ask, it follows the renewal with
a read, which takes a quorum, and moves on if that fails. Reading in every case would have tied the coordinator's short lease to the speed of the disks.
Each member also reads through itself every 5 s, and is not ready after 10 s of failures.

**Tests.** `test_a_renewal_does_not_rest_on_a_member_that_has_stalled`, `test_a_member_through_which_no_read_passes_is_not_ready`.

**Cost.** One more request for each renewal.
