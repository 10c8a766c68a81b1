# The full size

This was written on a branch from 9a4aec29 that was never merged. The commits, tests and changes of code that it names are that branch's.

**The question.** 2.1 B nodes and 40 B edges had run only on [version 0.2](the-real-night.md). Does this version publish a fresh and a continued night of that size, on links of 1 Gbit/s,
while a machine crashes every minute and a zone is cut off? Where do the cores' seconds go? [The rehearsal](rehearsing-the-full-size.md) showed that 250 machines are the fewest whose disks hold it.
The scripts, with a crash and a cut, were first tried on eight machines and 32 M edges.

**Only the fresh night was published. No continued night has finished at this size, and no night under faults.** We had the machines for 58 minutes, and the fresh night took 31 where we had allowed about 20.

All figures are of one run of commit 1aff5678, with `low_disk`. It had 250 virtual machines of four cores and 16 GiB in ten zones, and four more for the catalog and the coordinators.
Their traffic passes through tunnels that use their own cores.

## The fresh night

| | 250 machines | The rehearsal, on 40 |
|---|---|---|
| Edges | 40,086,455,246, of which the hub has 32 M | 6.4 B |
| Vectors | 2,113,262,104, which is the generator's count of nodes | 338 M |
| Seconds | **1,843** | 839 |
| `verify` | Two sound copies of 36,865 blobs and 547 GB, in 57 s | Sound |
| Worst alignment error, of .85 allowed | .088. None of 8,192 partitions needed a second attempt | .18 |
| Own recall | .235 ± .008, and .010 by popularity | .230 |
| Sent by the median machine, GB | 76 | 63 |
| The fullest disk, GB | 17 of 25 | 16.4 |
| The fullest machine's memory, GB | 11.1 | 8.3 |

No task failed, and 704 of 184,397 were raced. The stages overlap: snapshot 18 s, index 519, frame 108, cut 350, pack 357, train 142, stitch 561 and publish 204.
The second graph was generated, at a low priority, during three of the last five minutes, and will have slowed those. `verify` ran beside the second night's start.

| Per cent of 1.8 M slot-seconds | | Per cent of as many core-seconds | |
|---|---|---|---|
| Computing | **13** (aim 55) | Tasks' processes | 22 |
| CPU time in calls to storage | 5 | Stores | 8 |
| Waiting for reads | 22 | Other programs, such as the tunnel | 13 |
| Waiting for puts | 17 | Taken by the host | 10 |
| Waiting for a core, or else | 11 | The kernel | 2 |
| No task, while some were queued | 10 | Idle | 44 |
| No task, at a barrier | 23 | | |

**Our wrong guess** was 1.3 times the rehearsal, which is how version 0.2 had grown. It was 2.2 times, close to [the 2.6 of small machines](where-a-fleets-time-goes.md), so more tasks for each core do not hide the tails.

- **The links were a third used.** 76 GB take one 609 s.
- **Tails are long.** The median task of `parse` took 8 s and the longest 107, in a step of 185. For `number` those were 14, 77 and 88 s. A slow machine was rested 160 times.
- **Machines were unequal.** Among 34 that we looked at, the host took from 2% to 31% of the cores' time.
- **Tasks cost 8.1 µs of CPU time for an edge**, where `plan` assumes 4.2.
- **`write_manifest` took 26 s** on one core, where we had calculated 6.
- **Generating the graph took 3.6 minutes**, though the median machine needed 77 s.

One run cannot tell the costs of more machines from those of more partitions, or of busier hosts. None of these is mended.

## The second night did not finish

Eighteen minutes were left, which was too few for 40 B edges. So we kept every node and the hub, and every eighth of the other edges: 5.04 B.
**That was a mistake.** We expected only that the run would be held. But it rightly found that neither last night's cut nor its vectors suited such a graph, and started again twice, after about 160 and 420 s. From then on it was no continued night.

A machine was killed every minute, 17 in all, and started again 15 s later. One was a member of the catalog. Their disks kept unsynced writes.
A zone of 25 workers and one member was cut off for a minute. The run went on through all that, as far as `pack`, and redid no finished task after its last restart.

**Two more machines then vanished with their disks**, unplanned, seven seconds apart and in different zones. We do not know why: the 32 others that we looked at had 8 GB of memory free.
Six minutes later `read_last_night` began to fail for want of one blob. When we gave up, at 1,045 s, the run was waiting for it, and `status` said so and named one of the two stores.

That blob was very probably of the published run, with both its copies on those two machines. We had no time left to prove that with `verify`, or to try `cluster write-off`.
Two copies do not promise more. But 36,865 blobs lie on 28,125 pairs of machines, so **at this size most such pairs share a blob**. Use `copies = 3` there.

Two things are open:

- A run that has given up continuing still waits for last night's vectors before it trains.
- The leader stepped down five seconds after it had published the fresh night, with no fault, and a standby took over within a second. `verify`, `status`, a submission and a graph's removal had all just begun. Its log gives no reason.

## Removing a stored graph

Each of a graph's 250 parts has a space, each space was swept in turn, and every store asks the catalog before it deletes. That made up to 62,500 reads in 250 rounds, which we estimated at eight minutes and never timed.
Sweeping in parallel would have left as many reads. Now a store gets all the spaces in one request, and asks once. `graphs --remove` took 23 s for 80,000 files, which includes listing another graph of as many.

## The estimate

`plan` had said about 850 s, with two warnings. It now adds 0.56% for each machine beyond 40, which is fitted to this one run and is no prediction.
If the cause is the number of partitions, then its figure for 50 machines is too low, and that for 600 too high.
