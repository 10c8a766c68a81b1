# The coordinator at full size

Production has over 100,000 tasks for 1,000 slots, and its usual night must end in six minutes while a machine crashes every
minute, the leader among them. A run of that size is too dear to learn from, so we looked for the limits on one machine.

`python -m benchmarks dispatch` has the real schedule, driver, connections, receipts and step indexes, and workers whose tasks
only sleep and name five blobs. The machine was overloaded throughout (load 23 to 59 on 32 cores), so compare within a row.
The old code took 0.86 ms a task here, and about 0.6 ms in [an earlier entry](coordination.md), with one blob a task. All
figures are single runs. "Before" is 7c47ac2.

| Workers, steps, task | | Before | After |
|---|---|---|---|
| 250 of 4 slots, 25 of 8,192 tasks, 0.1 s | The leader's CPU a task | 0.86 ms | 0.36 ms |
| | Wall time, against an ideal 22.5 s | 196 s | 97 s |
| | The catalog | 194 MB | 72 MB |
| | CPU to resume from all the receipts, with none read ahead | 43 s | 11 s |
| | The longest stall of the event loop | 1.8 s | 1.2 s |
| | The leader's memory | 992 MiB | 1,007 MiB |
| 250 of 4, 4 of 8,192, 1 s | Lost a step | 1.21 s | 0.60 s |
| 600 of 1, 4 of 4,096, 0.4 s | Lost a step | 1.70 s | 0.70 s |
| A step index of 8,192 results | A reader's CPU, for one output of five | 0.22 s | 0.10 s |

We had hoped for a fifth of the cost, and got two fifths. What remains is flat: parsing the outcome, building the request, the
receipt, the step index, the backlog, freeing and the connections each take 5 to 15%.

## Workers are connected to every coordinator

A worker used to be a Dask worker of the leader's scheduler. When the leader changed, it killed its tasks, waited its turn at 50
joins a second, and joined the next. By arithmetic that is 12 s for 600 workers, after the lease and the receipts.

| Option | Verdict |
|---|---|
| Keep Dask's scheduler and workers, and add our own messages to their streams | Not built. The joins would remain, and so would our use of their private methods |
| Dask's communication layer alone, with a connection to each coordinator | Chosen. A change of leader needs no handshake, and no worker reads the catalog |
| Plain asyncio streams | Not built. It would drop Dask from the design for part of the connections' cost |

The cost is that a tree from before a99836f cannot work with one from after it, so the two cannot be mixed during an upgrade.

## Adoption

The new leader names its *work*: the run's space, its start, its code version and a hash of its spec. We first thought that the
space and the start were enough. But a run with no receipts can be given another `previous` without a restart, and attempts that
are still running are exactly the work that has no receipts.

A worker keeps its outcomes for 10 s and offers them all. Acknowledging each commit would send fewer at a takeover, but adds a
message to every task in order to save parsing that the new leader skips anyway.

A result can arrive before those of its inputs, whose worker may be dead. It is held until they are known, so that the catalog
never has a receipt without those of the task's inputs. The simulation now asserts this for every receipt.

We ran two real coordinators, three members of etcd and three stores, with the benchmark's workers, and killed the leader in
the last step but one:

| Fleet, receipts | From the kill until 90% of the slots had a new task | Tasks started twice |
|---|---|---|
| 250 of 4 slots, 190,000; the standby had only parsed the receipts | 12.2 s | None of 204,800 |
| The same, with complete steps taken in whole (chosen) | 7.2 s | None of 204,800 |
| 600 of 1 slot, 116,000 | 7.7 s | None of 131,072 |

Five of those seconds are the lease, and running tasks go on throughout. The old code was not timed on this cluster. We had
expected the parsing to be the whole cost, but four passes over 190,000 objects took as long, since each is a cache miss. In the
second run etcd's file reached 68 MB, against a quota of 8 GiB, and the standby held 845 MiB.

We did not shorten the lease. A standby could take over at once when the leader's port refuses connections, but a firewall can
refuse on behalf of a live leader, which could then start a partition that its successor has saved.

## Queueing ahead

Tasks under half a second are queued on the worker, which saves up their outcomes until its queue is empty. Both versions ran at
the same time, over four steps:

| Workers, task | Lost a step, without and with | CPU a task, without and with |
|---|---|---|
| 250 of 4, 0.1 s | 2.16 s; 1.67 s | 0.37 ms; 0.30 ms |
| 250 of 4, 0.4 s | 1.04 s; 0.66 s | 0.39 ms; 0.37 ms |
| 600 of 1, 0.4 s | 0.97 s; 0.70 s | 0.58 ms; 0.56 ms |

The version without is a0e5aaf. Longer tasks are not queued, since a task that waits behind a long one lengthens its step's tail.
Sending the spec only once was not built, because encoding the whole request is 5% of the leader's time.

## Limits found by reading the code

These figures are arithmetic, and none of the remedies has been timed on a large cluster.

| What would have happened | Now |
|---|---|
| Each task that missed a blob had the leader scan every blob, and each loss scanned every task | Blobs are found by digest, and only outputs that are still needed are looked at |
| A new leader deleted again every blob that had ever been freed: up to a million | Only those of the last 10 s |
| A repair asked all 250 stores about each blob that was freed while it looked: 5 M questions for one step | It asks the likely holders, drops the blobs that have been freed, and only then asks the rest |
| A lost machine's 8 GB or more were copied through the leader, and publication waited for that | Up to 64 workers copy them |
| `verify` hashed everything twice, on 64 stores at a time and one core of each | Once, on all stores, with two requests to each |
| The scrub began within 30 s of publication, on the disks that `verify` needs | It waits for as long as the run took |
| A new leader swept every old run again, sending about 1 GB of names for each | During a run, only runs that still have scratch are swept |
| A full repair parsed the list of a stored graph's files each time | The list is kept until the graph changes |
| On one core, five threads served every job, so a few that waited for a dead store would stop the receipts | There are 64 |

The garbage collector was a fifth of the leader's profile, and now looks at each object once during a run.

Left as it is: the first sweep after a run still sends its list of kept blobs to every store, and a loss that makes every
earlier task due again blocked the loop for 3.8 s at 190,000 tasks. The lease is renewed by a thread, and connections allow 10 s.
