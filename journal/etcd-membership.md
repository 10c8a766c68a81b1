# Bringing an etcd member back

**The problem.** Raft is safe only if a voter remembers what it acknowledged. Say A and B hold a write that C
lacks. If A returns with an old disk while B is away, A and C elect a leader and the write is gone. An empty disk
is easy to see. An old one is valid in every way that etcd can check.

## Options

| Option | Verdict |
|---|---|
| Start from the disk, and rejoin only if etcd crashes | Unsafe. It crashes only if the leader is the one that it had before. |
| Count starts, and let the peers remember the count | Misses a copy taken since the last start, which is the usual one. A peer that lags remembers nothing useful. |
| Rejoin as a new member whenever the others have a quorum | **Taken.** The disk is not trusted at all, so corruption needs no detection either. |
| Remove the old identity, then add the new | Leaves two voters for the whole copy. Losing either one's disk then is the end. |
| Add the new identity as a learner first, on a second peer port | **Taken.** The old one is removed once the new has caught up, just before the promotion. |
| `--force-new-cluster` when one disk is left | Tried once: afterwards the three members did not all have the last acknowledged write. Not used. |

With no quorum among the others, as after a power cut, some disk has to be trusted. So a disk carries a seal: the
change time of a witness file, which `cp -a`, tar and the like cannot preserve. A sealed disk resumes. A copy or an empty disk
waits for a quorum. Copies vote only if every member answers and the sealed disks are too few to ever form one.

The first start uses the same path. The first member founds a catalog alone, only when all the others answer that
they are empty too, and they join it as they would after a wipe. There is no flag for "already bootstrapped" that
could be lost.

## Measured

Three members on loopback on a busy machine, from the supervisor's start until the member votes, one run each
(while etcd still had users, see [reader-credentials.md](reader-credentials.md)):

| | |
|---|---|
| First start of all three | 1.6 to 3.9 s |
| Rejoin, a few keys (the etcd part alone) | 0.1 to 0.3 s |
| Rejoin, 120 MB | 1.8, 7.6 and 8.0 s |
| 19 single faults (kill, wipe, restore, corrupt) under a steady writer | 1.0 to 2.6 s for 10, 7.6 to 8.7 s for 9 |
| All three killed at once, 5 times, 3 of them with a disk wiped | 4.7 to 12.7 s |

Over those 24 faults 5,128 writes were acknowledged and none was lost. The longest gap between two was 8.7 s. The
slow group is late by about etcd's request timeout of 7 s. Our guess is that the new member's announcement of itself
arrives inside the snapshot, so that it never sees the answer and asks again. We did not confirm it.

## What has changed since

- A rollback below the file system, such as a VM's snapshot, keeps the seal, so [witnesses](bugs/x7-snapshot-of-a-stopped-machine.md) look for it.
- Corruption does need detection, because a running member serves it and a rejoin copies it: see [x4](bugs/x4-a-flipped-bit-in-one-member.md).
- Between the removal and the promotion there are two voters. Losing one of those is [recovered from](bugs/x6-two-voters.md).
