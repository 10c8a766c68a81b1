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

## Dask, at first a millisecond a task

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

## The leader as the wall

On 36 one-core machines the leader's machine spent about 3 ms a task, three times what the benchmark said, and sent
12 KB a task. At that rate 5,500 tasks on 1,000 machines would cost it 16 s of a run that should take 25. The benchmark
has no storage nodes and no etcd, so we also ran a local cluster of 36 stores and 8 workers, with 12 steps of 256 tasks
that sleep 20 ms and put two blobs each. That showed the same 3 ms.

| Trial | Before | After |
|---|---|---|
| Local cluster: the coordinator's CPU a task | 2.8 ms | 1.2, 1.3 and 1.1 ms |
| Local cluster: CPU a task of etcd's busiest member | 0.77 ms | 0.57 and 0.68 ms |
| Benchmark, 512 workers: CPU a task | 1.06 and 0.97 ms | 0.57 and 0.61 ms |
| The same: lost a step | 430 and 432 ms | 222 and 250 ms |
| Benchmark, 1,000 workers, 512 tasks a step: CPU a task | 1.14 ms | 0.67 ms |
| The same: lost a step | 363 ms | 251 ms |

The changes were measured together, so the credit cannot be shared out.

- **No Dask client.** Each attempt is still a Dask task, but is put straight on the scheduler. This leans on methods that
  Dask does not promise to keep, all of them in `engine.py` and `dask_setup.py`.
- **Less round each message.** The stream to a worker has no timer, the loop is uvloop, Dask's extensions are off, garbage
  is collected rarely, and receipts are committed four times a second in place of ten.
- **Nobody is told of a dead worker.** Dask tells every other one. With the timer gone, killing 512 at once kept the
  scheduler from closing within 3 s.
- **Freeing goes in rounds**, paced to 2% of a core and at most 3 s apart. It had been a round for each commit.
- **Repair looks at a sample first.** It asked four nodes about every blob every 3 s, which by our arithmetic was most of
  the bytes sent. It now asks two nodes about 100 blobs, and about all blobs if one is short, or as often as 1% of a core
  allows. By calculation a sample misses a lost store 0.3% of the time among 36, and 67% among 500, so there repair begins
  after about 9 s.
- **Old runs are not swept again during a run.** Each sweep sends its list of kept blobs to every store.
- **Idle workers are kept by free slots.** Placing a threaded task had scanned every worker and every attempt.
- **Warm workers come first.** Rotating through 1,000 workers for steps of 512 would have all of them shake hands with
  every store. This is reasoning, and was not measured.

Tried and dropped: one key for all of a step's receipts in a commit. etcd went from 0.57 and 0.68 ms a task to 0.47, too
little for a new format. Most of what etcd spends seems to be on polls and commits, whatever their size.

Left alone: the worker's 2.3 ms a task, which is spread over the fleet; heartbeats, which Dask holds under 200 a second;
and rosters, which two stores serve while the leader is still sending the step's orders. What remains of the
coordinator's profile is flat, with Dask's transitions and its TLS writes at 13% each and the schedule at 8%.

## A lone task

The frame is one task, and everything waits for it. It takes all the slots of the emptiest worker, so nothing is placed
beside it unless every worker is busy, or there is only one. But it ran a thread for each slot even on one core, a race
gave it one slot of any worker, and with no median to go by it was raced after 30 s. Threads are now capped at the cores,
a race gets a whole machine, and the wait is 30 s divided by the idle workers, and at least 1 s. So a large fleet always
trains the frame twice, and a small one hardly ever.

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
