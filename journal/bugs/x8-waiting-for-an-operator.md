# x8: two members with their own disks waited for an operator

**Who found it.** The outside review of 3bd8dba.

**How it showed.** On three machines with one down, killing another's etcd stopped the catalog until `cluster resume`. So did a power cut that reached the
stores 8 s before the members, if one member never returned.

**The cause.** A disk kept one bit, that a majority of its witnesses had been listening, and could not resume without it.

**The fix.** A disk names its listeners. On three machines, the other member vouches for it if that was the only one listening. With stores, any majority of the
witnesses does, if it includes a listener. That is safe because nothing lasting is committed unless such a majority would know: see
[x7](x7-snapshot-of-a-stopped-machine.md). A supervisor also trusts a disk that still has the count which it wrote last.

**Tests.** `test_two_machines_of_three_outlive_restarts_without_an_operator`, `test_members_that_outlived_the_stores_resume_without_one_of_them`.

**Cost.** That of x7. Three machines still wait if a second one restarts within five seconds of the first one's loss, [which has no fix](x7-snapshot-of-a-stopped-machine.md#what-has-no-fix).

**Open.** So do two that return from a power cut without the third: `test_two_machines_of_three_go_on_unaided_after_a_power_cut` is expected to fail.
They have the same bytes, and hear the same silence, as two of which one is a snapshot that lacks a published run. So any rule that lets them go on loses that run.
Letting one chosen pair go on was tried in code, and did lose it: [x7](x7-snapshot-of-a-stopped-machine.md#what-has-no-fix) has the histories.
