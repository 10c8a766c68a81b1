# x7d: a member that was resumed with its memory voted

**Who found it.** Someone who was mending or attacking the fixes near it. Who it was is not recorded.

**How it showed.** C was away, A and B confirmed a commit, B was lost, and A went back to a snapshot of its running machine. A and C formed a quorum without the commit,
however much later C came.

**The cause.** Every check was made before etcd started. C's etcd ran and waited for anyone. And A took on the higher count that its witnesses answered with, so that its
old disk even looked current afterwards.

**The fix.** A's etcd cannot be kept from running, so it must find nobody.

- A running member whose witness answers with a count that it has never sent kills its etcd, confirms nothing more, and condemns its disk. That takes one heartbeat.
  A count is repeated until it is answered, so that an old copy cannot count past a witness that it could not reach at first.
- While a member is silent, another starts its etcd only if a majority have sound disks that no witness knows to be behind. One that has had no quorum for 10 s
  stops its etcd on the same condition.
- A supervisor trusts the count that it wrote itself only if one of its listeners answers.

**Tests.** `tests/cluster/test_memory_snapshots.py`. A paused node is the snapshot, and a copy of it on other ports lives the life that is undone. No hypervisor was used.

**The cost.** A member that is cut off from most others for over 10 s rejoins afterwards, as after a restart, which takes a few seconds. A report has one more field.
On three machines alone, if one is lost while another stays away for 10 s more, the two that are left no longer serve even reads until the lost one is back, or `cluster resume` is given.
The member that stayed up sees exactly what a resumed snapshot of it would see. The fix also caused [x7e](x7e-a-witness-from-another-cluster.md).

**Open.** The lagging member's etcd may still be running: if it lost its quorum, or woke from a pause, at most some 15 s before A is resumed. The two then have a quorum until
A's next heartbeat is answered. Nothing lasting is confirmed in that second, but an election in it can make their log win over B's.
Checking each connection between members does not close that: see below.

On three machines alone there may be no witness to answer: C is paused, A's snapshot is taken before its next heartbeat, and later both wake without B. Their memories and disks are then the same as if
they had been paused while B died, and a resumed machine's clocks need not jump. `test_a_member_that_wakes_together_with_one_that_lags_is_found_out_by_no_witness` shows that, and is expected to fail.

**What was tried, and what cannot work.** The second case has no fix. Any rule acts alike in its two histories, so it either loses the commit, or never lets two members go on
when the third dies, which is the single fault that the catalog is there to outlast. The first case has no such proof, since a store does know. The three checks above narrowed it,
and a fourth was built and dropped.

**A check in the door.** The door of the peer port asked its supervisor before it passed anything on. That asked the witnesses for their reports, and refused if any member's count was behind.
The scene was that of the expected failure, with three stores as witnesses: A leads, A and C are paused, a copy of A commits with B, B is killed, and both wake. C was then asked for the commit.
In the later tries A stopped its etcd a second late, as if its next heartbeat were that far off. The machine was very busy, and the tries are few.

| Check | C answered without the commit | The same, with A a second late | A commit, median of 10 |
|---|---|---|---|
| None | 2 of 3 | 2 of 7 | 7 to 10 ms |
| Of each new connection, by the first majority of witnesses to answer | 0 of 3 | 3 of 5 | 5 to 12 ms |
| The same, by all that answer within 1.5 s | | No try came to an end | 9 ms |
| Of each piece of data, by the first majority | No try came to an end | | 87 ms, and 205 ms with one member paused |

The likely reasons that it cannot be made sound:

- A door sees only the calls that come in. A's etcd calls out past its own door, and one such call carries Raft both ways. So C's door must find A out.
- C's door passes encrypted bytes, and does not know who calls. It needs A's count, so it must either wait for every member, the dead one too, or pass a caller whose report is late.
- A connection that is already open is not checked. Checking every piece instead puts a round of the witnesses before each Raft heartbeat, and stops the catalog when they are slow.
- A check that lasts for some time is no check, since the clock of a resumed machine need not jump.

With A a second late, several tries with and without the check also left the catalog stalled after B's return. In the one whose logs we followed, C led, and no commit passed through it. We take it that B's and C's logs had forked.
What is left is a door that ends TLS and reads Raft's messages, or a change to etcd.
