# From 36 machines to 1,000

The market at 300e6 edges with its hub, in 512 partitions, stored in the cluster beforehand. Machines have one core and
4 GiB, and their traffic goes through tunnels that use that core. Processors differ by up to a factor of two. Up to 197,
every worker is also a store.

## What we changed, on a first set of machines

One or two runs each, so small differences mean nothing.

| Commit | Change | 36 workers | 144 workers |
|---|---|---|---|
| about a6b3292 | The baseline | 119 s | |
| | Two tasks a core, to overlap waiting | 116 s | |
| | ... and tasks at the lowest priority | 104 s | |
| a32f2ae | Four-bit stitch, 256 shards, three rounds of votes; two tasks a core | | 57, 50 s |
| 255df2d | Blobs dealt evenly, tasks run beside their blobs, cheaper dispatch; one task a core | | 35, 33 s |

**Wrong guess:** the one machine that we looked at idled for about 40% of the first run, so we thought that they waited on round trips, and gave each two
tasks. Nothing changed. They waited on stores that shared a core with a training task. With tasks niced, the cores were
over 80% busy, and half of that was kernel and tunnel. So we cut bytes: [exchanges.md](exchanges.md).

**Placement.** At 144, steps took two or three times their share. Hashing 256 blobs onto 144 stores gives some store
about 2.5 times the mean, and every reader waits for it. Now a task's number decides its first store, and the schedule
prefers that machine, so one copy of each write and a task's own reads stay off the network. The cost: after the set of
stores changes, older blobs are found only by asking every store. Placement by hash alone is in a32f2ae. That row changed
[dispatch](coordination.md) and the slots too, so we cannot say how the gain divides.

## The result, on a second set of machines

Commit 6dbbdb9, by `benchmarks/scaling.py`; every run is in `benchmarks/scaling.jsonl`. All have the digest
`3ea28617de9d0a10`, as has a run on one Xeon, which scored .903, .932, .821, .592 and .950 (seam_label).

| Workers | Seconds | index | frame | cut | pack | train | stitch | publish | `plan` says |
|---|---|---|---|---|---|---|---|---|---|
| 36 | 98.2, 91.6, **92.7** | 25.5 | 10.3 | 18.7 | 8.3 | 13.2 | 18.5 | 6.4 | 66 |
| 144 | 45.1, 38.2, **38.4**, 36.8 | 8.7 | 8.6 | 6.9 | 3.5 | 5.0 | 7.3 | 2.6 | 31 |
| 197 | 41.7, **36.4** | 7.8 | 7.5 | 6.8 | 3.9 | 5.1 | 8.3 | 2.0 | 29 |

Stages are those of the run in bold, and overlap. A cluster's first run also makes its connections. One of the 36 never
started, so that row is of 35. This set was slower than the first: the same index took 8.5 s at 144, against 7.7.

**Efficiency from 36 to 144 is 60%, and the aim was 70%** (59% counting 35). At 144:

- The slowest task of a step takes about three times the median, and a step has only two to four waves.
- The sketch is serial for 1.6 s, and the frame's training is now as long as the cut that hides it.
- Submitting and starting take about 2 s, and ending about 2 more.

We did not spread the frame's training over machines. It would save a second or two here, and about eight of the eighteen
minutes [projected for production](../docs/production.md), so it is the next thing to build.

## 1,000 machines

256 stores, 737 workers, three catalog members, three coordinators and a client, each on its own machine.

**It gave the same digest, and took 152 s: four times as long as on 144.** The aim was to be faster.

- The test's network failed under so many pairs: about 22 stores were out of reach of many workers for the whole run.
  `pack` and `wire` took 27 and 40 s, and `publish` 23 s more than its tasks, while the run reported blobs with no copy in
  reach. We infer that this was the cause, and did not trace the tasks.
- That is not all. Where nothing stalled, steps were no faster than on 144 (`collect` 2.2 s, `vote-2` 2.5 s), and the
  first wide read took 13 s, we think for handshakes. A task that computes for 0.1 s asks 256 machines for 50 KB each.
  This graph is too small for this fleet, and fewer stores would probably have been better. We had time for one layout.

In a second run we cut the power of four workers, a store and the leader. **The run stalled**: the standby took over, and
the workers could not join it. [The bug](bugs-found-by-fault-tests.md) is ours. With the workers restarted on the fix, the run went
on; we cut the second leader's power too, and all 733 live workers joined the third within 32 s. The run was published
three minutes later, with the same digest.
