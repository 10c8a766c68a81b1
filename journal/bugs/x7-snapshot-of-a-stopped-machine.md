# x7: a disk from a snapshot voted

**Who found it.** The outside review of 3bd8dba.

**How it showed.** On three machines, A's volume was copied while all were off. A and B then published a run, A was rolled back, and A and C formed a quorum
without it. B rejoined, and deleted the last copy. With stores as witnesses, a snapshot from the second before a `promote` undid that in the same way.

**The cause.** C's word was taken, though it had heard nothing since the snapshot: two sets of witnesses could each vouch for a disk, with nobody in common.
Commits did not wait for a heartbeat. A rejoin deleted the old slot.

**The fix** is in `membership/witnesses.py`.

- Before and after a commit of a run's record, its lasting receipts or a stored graph, the client has a majority of the members count once more. Each answers
  when it has the commit, and enough witnesses have that count. Any later quorum includes one of those members, which either has the commit or is found to be old.
- A disk records which witnesses were listening. While a member is silent, another resumes only if its witnesses `can_vouch`. With stores among them, that
  takes a majority of all, and one that was listening. Without, it takes a majority of those that were listening. Two such sets always overlap.
- A rejoin keeps the old slot until the next one. If the catalog went on in doubt, the members that it passed over set theirs aside for good, and `cluster status` says so.

**Tests.** `test_a_snapshot_of_a_stopped_machine_does_not_vote_and_no_last_copy_is_deleted`, `test_a_snapshot_from_just_before_a_commit_is_known_to_be_old`,
`test_nothing_lasting_is_committed_that_too_few_witnesses_would_know_of`, `test_witnesses_that_vouch_for_a_disk_include_one_of_any_that_confirm_a_commit`.

**Cost.** Such a commit takes two more round trips, each with two small synced writes. It needs the members' supervisors and, while a member's machine is down,
two of the three witnessing stores. A member needs room for two copies. Its slot has new files, which version 0.3 ignores and does not need.
Clients of 0.3 do not wait for the witnesses.

## What has no fix

Take three machines with no other witness, all stopped at once, of which A and C return.

1. B is gone for good, and nothing else has happened. A and C should go on.
2. A's disk is a snapshot from that stop. Since then A and B have run and published, while C stayed off. A and C must wait for B.

A and C have the same bytes in both cases, and hear the same silence. So any rule either loses the run in the second, or waits in the first. We wait, until
B returns or someone gives `cluster resume`. A store on a fourth machine tells the two apart.

Nor can two disks go on because they prove that they were in step up to the same last moment. These are the histories that end with such disks:

| The rule | It loses a confirmed commit if | That takes |
|---|---|---|
| Any pair in step goes on | A's snapshot is from a common stop, A and B go on, A is rolled back, and C boots before B | One old disk, and no coincidence |
| Only one chosen pair does, say A and B | B dies, A and C go on, A is rolled back to the moment of B's death, and B boots before C | One old disk, taken within a second or two of that death |
| The same | After a common stop, A and C are given `cluster resume`. A is rolled back to that stop, and B boots before C | One old disk, and no coincidence |

None needs two old disks. In the second, A and C must go on, since they have met a single fault, and nothing that they do reaches B's disk or the snapshot.
The chosen pair was tried in code, with counts that had to match to one heartbeat in both directions. It got through the first history unaided, and in the second it lost a
published run. It would also have helped in only one power cut of three. `test_a_snapshot_from_the_moment_of_anothers_death_does_not_vote_with_that_one` keeps it out.
So a scene that restarts two of three machines after a common stop must give `cluster resume`, as `test_a_snapshot_of_a_stopped_machine_loses_nothing_when_the_late_member_boots` does.

The same choice comes up when C is away, B is then lost, and C returns. Either A may go on with C, or A may restart with B alone, and if both may, a snapshot of A
does the second after the first. We allow the restart: see [x7b](x7b-the-only-listener-is-lost.md). With that, no coincidence lets one old disk vote.

**Open.** `test_two_machines_of_three_go_on_unaided_after_a_power_cut` is expected to fail, for that reason.

A snapshot that includes the machine's memory is [x7d](x7d-a-snapshot-with-memory.md).
