# One way to restore, into a new epoch

**The problem.** A catalog's folder could run wherever it was put, and `cluster resume` let old copies vote. So
each member had to work out from disks whether it had moved or been copied, and whether another had lagged or
been restored. That took a parser of etcd's log, a relay for Raft messages, and notes of eras, restarts and
doubts. Each mended case left a narrower one (`bug-f2`, `f8`, `f9`, `f17`, `f18`, `f20`, `o2`). Two still lost
data, and two stalled:

- A copy that named one member of its original drew that member in.
- A member that a restore had passed over could vote again, in the seconds before that was noted.
- A restore could not always be undone.
- A backup needed most members' folders, with no restart between the copies.

All four have one cause: two histories ran under one etcd cluster ID, and Raft mixes such histories.

## Options

| Option | Verdict |
|---|---|
| Note more on each disk, sooner | Every note lags its log, and a clone has all the notes. This is what we had. |
| Forbid copies in the runbook | That is a warning, and no fix. |
| `etcdctl snapshot save` and `restore` | The right idea, since it makes a new cluster. But Debian packages `etcdctl` apart, it copies one member's database with any rot in it, and it keeps the leader's lease. Not tried. |
| `--force-new-cluster` on the live folder | It keeps the cluster ID, rewrites the only copy, and drops the end of the log. |
| A folder runs only at its own address and in its own epoch. A restore loads keys into a new etcd cluster | **Taken.** No etcd ever starts on a copy, so nothing needs to be told apart. |

What it costs: several members can no longer move without an operator, and a catalog whose every folder was
copied waits for one too. `cluster up` gives the restore by itself, since it can refuse any loss.

## The steps, and why in this order

1. **Halt** a quorum of members. The halt expires, so a command that dies leaves nothing stopped.
2. **Read** each folder, with `--force-new-cluster` on a throwaway copy. That etcd calls the members in its log
   under its old identity, which is the very fault to be removed. So it trusts only its own certificate.
3. **Choose**, and refuse unless no confirmed commit is dropped. The marks are asked for after the halt.
4. **Enter** the epoch on each member, durably, and only if it has not run since it was read. The old epoch now
   has no quorum, so what was read is final.
5. **Load** one founder while no client can reach it. An empty catalog that answered would say that there is no
   current run. The others join as they would after a wipe.

A folder is set aside only once its replacement is whole. So after a crash at any step, the command is repeated.

Keys are loaded in the order of their revisions, because retention and `status` sort by those. Holds keep their
lease IDs, or retention could take a run from under a reader. All other leases end, the leader's among them.

## The epoch is the identity

Stores already demanded the catalog's identity with each change, tasks carried it, and a sweep checked that it
was still the one which had decided. A second header would have had to travel all those ways. So the identity
became `CATALOG-NUMBER-NONCE`, and a store's stamp moves only forward, and only to what its own catalog says.

| When a store asks its catalog | Verdict |
|---|---|
| Before each deletion | 600 reads of the catalog for each sweep. |
| Only when a writer is ahead of it | A store that was down would obey an old catalog that still runs on its former hosts. |
| That, and before its first deletion after a start | Built first. A review found that a store which is paused through a restore never starts again. |
| That, and before it deletes a precious blob if it has not asked for 5 s | Built second. A restore waited as long after the halt. But a store that was paused between that check and its unlinks finished them after the restore. |
| That, and between setting precious files aside and unlinking them | **Taken.** It is the folder's two-step sweep, now written once for sweeps, deletions and trims. It needs no clock, so a restore is 5 s faster. A store with nothing to delete asks nothing. A deletion that was confirmed before the restore counts as done before it: it takes no file that anyone has asked for since. |

Revisions start again in a new etcd cluster. In a test, the leader's key had revisions 8 to 19 before a restore
and 9 after it, so an old leader could have passed its fence. Clients now get revisions with the epoch's number
above them.

## What it cannot show

If every member's disk is gone, nothing proves that a backup is the latest, so that takes `--accept-loss`. A
catalog of 0.4 has no marks, so its upgrade wants three folders of three.

## Measured

Three members on loopback, on a machine with more runnable processes than cores, one run each:

| Catalog | `cluster backup` | `cluster restore`, until every member is ready |
|---|---|---|
| 4 keys | 0.05 s | 7.2 s |
| 20,004 keys in 1,000 commits, 68 MB of random bytes | 5.7 s, and a file of 70 MB | 24.1 s |

The command holds every member's copy in memory, which is the price of comparing them.

This step alone took `cluster/membership/` from 2,500 lines to 1,753. Backup and restore added about 500 beside it.

## Two late faults

- A deletion by prefix had no condition, so a leader that was paused while it erased a run could delete that run's receipts in a restored catalog. It now carries the leader's fence.
- In a copy that still named one member of the original, the others found the original's leader first, and waited for ever to be named by it. They now ask the members that name them first.
- The deletions of scratch receipts, and of those from before a run's restart, were fenced later, in the same way. `cancel` has no term, so the record's revision is its only fence.
