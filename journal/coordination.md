# Coordination

A run has about 25 barriers, and on a large fleet its tasks last a second or two. So the time between the last task
of one step and the first of the next matters as much as the rate of dispatch. Figures are from one 32-core machine
that was busy with other work (load 17 to 37), and are single runs unless two are given.

## Readers start before the receipt is written

Waiting for the catalog would put a commit on every barrier, and stop the run during each of etcd's elections. It is
not needed: a task's blobs are durable when it reports, and a repeat gives the same ones. Only freeing, the word
"saved" and publication wait for receipts, which are committed in order, in groups. On the market graph at 20e6 edges
the gap between steps was 10 to 30 ms.

## Receipts are never voided

The design deleted the receipt of a task whose scratch was lost. That needs several commits in the right order, and
makes every roster change. We keep the receipt, since the result is still true, and only mark the task as due in
memory. A new coordinator finds the loss again when a task fails to read. Each repeat also checks determinism.

## Each step has its own space

Blobs are named by content, and small graphs make many equal ones. In one space, freeing a step's scratch could delete
the same bytes just as the next step put them. We saw this by reasoning, not in a test.

## Dask, at about a millisecond a task

Each attempt is a Dask task, pinned to a worker with a free slot. `benchmarks/dispatch.py`, ten steps, one task a
worker in each:

| Workers, task | Version | Lost a step | Coordinator's CPU a task |
|---|---|---|---|
| 8, 0.5 s | | 22 ms | |
| 512, 0.5 s | The outcome in a message of its own; each task forgotten singly | 466 ms | 1.35 ms |
| 512, 0.5 s | The outcome inside Dask's notice; forgotten 32 at a time; no pulse for young tasks | 332 and 406 ms | 0.90 and 1.09 ms |
| 1,000, 2 s | The same | 511 ms | 1.42 ms |

The profile is mostly Tornado reading and writing TLS sockets, so the number of messages is what counts. The schedule
is 4% of it. Going round Dask's tasks, with handlers of our own on its streams, was not tried.

## A nursery, and keeping freed memory

Children are forked from one process that has loaded the pipeline. We wrote that process in place of multiprocessing's
fork server, because we wait for it, so that `time` counts every child; because it needs an environment of its own;
and because it must kill busy children when the worker is killed.

A fifth of a run's CPU time was the kernel's. The market graph at 20e6 edges, on 8 cores:

| Allocator | User s | System s | Page faults | Peak MiB a task |
|---|---|---|---|---|
| Defaults | 111 and 102 | 24.7 and 29.5 | 5.6 and 5.3 M | 377 and 373 |
| glibc keeps arrays up to 32 MiB, and 512 MiB free | 104 | 9.6 | 0.82 M | 377 |
| And Arrow uses glibc (chosen) | 99 | 8.4 | 0.79 M | 342 |
| And `glibc.malloc.hugetlb=1` | 96 | 8.6 | 0.20 M | 348 |

The last is within the noise here, and may be worth another look for partitions of production's size.

## Takeover

A standby's scheduler listens before the election, and workers keep their children across it. With the leader killed,
and with it paused, in the middle of a run on five workers, the next task started after 5.4 and 4.9 s, nearly all of it
the lease. Both runs gave the calm run's digest. An idle worker used 0.4% of a core and an idle leader 4%.
