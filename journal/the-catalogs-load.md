# The catalog's load

**The problem.** On 240 machines, etcd and its proxies used 1,460 CPU seconds in 1,000 s, though a night makes few commits.

**The cause** was the workers' polls for the leader, which reach their limit of 200 a second at 40 workers. Each was a linearisable read, so it cost a round of Raft's messages,
and each of those passed a proxy. `python -m benchmarks catalog` shows the same load with 40 threads.

| Per cent of a core, for all four members | Gateways | Proxies | etcd |
|---|---|---|---|
| Before, with one worker | 47 | 17 | 60 |
| Before, with a fleet's polls | 128 | 53 | 156 |
| After, with one worker | 30 | 13 | 49 |
| After, with a fleet's polls | 52 | 18 | 61 |

A commit fell from 65 ms to 39, and a read from 13.6 to 8.7. These are single runs on a busy machine, and the changes were measured together:

- A gateway answers a poll from a read that is at most 0.2 s old. A worker already took it only for a hint.
- Other callers of one key share a read that began after they came. Those are the tasks that ask for their permits, and the stores that confirm a sweep.
- A gateway reaches its own etcd without the proxy, and sends a reply in one packet.
- Small requests use `http.client`. [httpx takes four times as long](storage-transport.md).
- etcd runs Go on two threads.

| Not built | Why |
|---|---|
| A watch, or a long poll, in place of the polls | A paused gateway would hide a change of leader until a timeout. The polls are already limited |
| The key and the head in one transaction | A full etcd refuses any transaction |
| Merging commits in the gateway | Revisions order runs and fence leaders, so two commits must not share one |

What is left with one worker is the coordinators' own polling, which no fleet changes. A commit stays far above etcd's own 5 ms, since it is five rounds, and three of them sync.

Times follow the machine's load: those above had a load average of 17 to 26, and at 130 a commit still took 94 ms.
An idle worker fell from 4.1% of a core to 1.4%, since Dask's own monitors and our metrics now run less often. An idle store stayed at 1.5%.

The leader lists the disks of a hundred stores in one commit, so 600 restarts cost 12 commits and not 1,200. A disk that is new still lists itself, with one commit.

## A stall that the faster calls showed

A member came back with a disk that was later than a catalog which had gone back with all its witnesses. Its etcd usually ends then, and the member is replaced.
But if the two logs have the wrong lengths, it neither ends nor follows the leader, and never opens its port. A member without a quorum now asks the others for their head,
and is replaced if that lacks its own mark's. Its disk is set aside, as before.
