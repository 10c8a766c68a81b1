# x7: a disk from a snapshot voted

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

Nor could one chosen pair, say A and B, be allowed to go on. Their disks after a common stop are the same as if B alone had died, just as A's snapshot was taken.
In that case A and C, a sound quorum that has met a single fault, have gone on and published. So a scene that restarts two of three machines after a common stop
must give `cluster resume`, as `test_a_snapshot_of_a_stopped_machine_loses_nothing_when_the_late_member_boots` does.

The same choice comes up when C is cut off, B is then lost, and C returns. We wait there too: see [x7b](bug-x7b-the-only-listener-is-lost.md).

**Open.** `test_two_machines_of_three_go_on_unaided_after_a_power_cut` is expected to fail, for that reason.

**Open.** A snapshot that includes the machine's memory is still not seen, since every check is made before etcd starts. Its etcd and a lagging member's form a quorum, and a confirmed commit is gone:
`test_a_member_that_is_resumed_with_its_memory_forms_no_quorum_with_one_that_lags` is expected to fail. It starts etcd from the copied disk, and takes no real snapshot of memory.
No fix was tried. The supervisor could only notice after its etcd had been free to vote, so every client would have to ask the witnesses before it believed a read.
