# p3: etcd's leader lost large packets, and everything looked healthy

**Who found it.** The outside review of 3bd8dba.

**How it showed.** With a wrong MTU on the member that led, no run moved, and every node was `ready`.

**The cause.** Small heartbeats kept that member the leader, and nobody checked that a commit could pass.

**The fix.** Every 5 s the leader sends an entry of 2 KB through another member, so that large packets must pass in both directions. The entry deletes a key
that is not there, which stores nothing and works in a full catalog. If none has passed for 10 s the member says so, and after 20 s it stops its etcd, and the
others elect one of themselves. etcd's own handover would wait for a member that has the whole log. A member without a quorum does not lead, so an outage starts no restarts.

**Test.** `test_a_leader_through_which_no_commit_passes_says_so_and_stands_down`.

**Cost.** One small commit in 5 s. If every commit takes over 5 s for 20 s, the leader restarts needlessly.

**Commands were slow meanwhile.** Each sweep opens a new client of the catalog, which began with the silent member, so `cancel` took 12 s and not 2. A home's clients now share which members
answered last (`test_a_homes_next_client_does_not_begin_with_a_member_that_is_down`).
