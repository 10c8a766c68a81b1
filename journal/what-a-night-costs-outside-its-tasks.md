# What a night costs outside its tasks

**The problem.** On a local cluster, etcd, the gateways and the coordinators held about two cores during a night, and 1.2 while nothing happened. A night of 900,000 rows took 10 s on one machine.
All figures are from a machine with a load of 30 to 100, so CPU times are reliable and wall times are not.

## Polls

Counting calls by their callers showed 230 polls in ten idle seconds: for the queue, the exports, the leader and its pulse. Each was a quorum's read, so it cost three gateways six calls to etcd, and three rounds of Raft.
A waiting command added 25 a second.

Inside `polling()`, a read now asks one member whether the last confirmed answer still holds, with no round of Raft. Any other reply, or none within 0.2 s, leads to a quorum's read, as does an answer that is 2 s old.
The member is drawn each time, so one that is stale hides a change for a poll or two. No period has changed. What a poll finds decides only that there is nothing to do, or leads to a commit that expects it.

| Everything but tasks, stores and the command | Before | After |
|---|---|---|
| CPU seconds of a night of 860,000 rows, alternating on one cluster | 28.0, 24.5, 29.6 | 19.7, 20.9, 18.4 |
| ... its wall seconds | 11.4, 10.5, 15.1 | 11.5, 13.0, 11.2 |
| Cores, on an idle new cluster | 1.17, 1.17 | 0.82, 0.75, 0.70 |

| Not built | Why |
|---|---|
| Longer pauses between polls | A failure, or a new run, would be noticed later |
| A watch in the gateway | It needs a stream from etcd, and a paused gateway would hide a change until a timeout |
| Skipping a read's second call, for the head, while etcd's revision stands | About a third of the remaining calls. But that call is how a member notices that it has gone back |

What is left when idle is Raft's heartbeats through the proxies, the members' marks and the workers' polls. For some seconds after a night, the same processes still hold 1.5 to 1.9 cores. We did not profile that.

## The start

Three tables of constants were computed by a kernel while the plan was imported, which started Numba's compiler and imported SciPy. They are now computed by the same arithmetic in Python, with the same bits.
The command's import of the plan fell from 0.96 CPU s to 0.58, the medians of five. On a cluster the night waits for that. On one machine it does not, since the fork server takes longer.

That machine's night of 860,000 rows in 860 files took 12 s: 4.2 before the first task, 3.6 in one `parse`, 3.9 in the other tasks, and 0.7 after the last.
**It is still about as long.** This is what stands in the way:

| | CPU s | What would gain |
|---|---|---|
| The command's imports, before it starts the fork server | 1.0 | Starting it first would gain about 0.5, but it must be told of the home |
| The fork server's imports, and Numba's start | 1.4 | Nothing that we found |
| Loading 112 kernels | 0.85 | Two fifths of it are Numba's private listing of symbols |
| Reading a small Parquet file | 0.003 each | It is spread over dozens of calls to Arrow. A window cuts both splits of so small a lake, so every night reads them |

**A wrong guess:** garbage collection during imports. Timed by itself, it takes the command 0.26 s and the fork server 0.05, and a higher threshold saved 0.1.

On [192 machines](the-fleets-table.md), the third night spent 6.5 s before its first task and 2.6 after its last, and a barrier took 0.1 to 0.7 s. Each member of the catalog used 1.5 to 2.6 cores, with what its host took.
