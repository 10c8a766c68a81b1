# Faults on real machines

Commit `cf665cf`, tested by someone who wrote none of it. Four clusters ran side by side on virtual machines of one
core and 4 GiB: A, B and C of 37 machines, and D of 36. In each, three machines were catalog and coordinator, and
the rest were store and worker with one slot. The network is tunnelled and uses the machines' own cores, and
processors differ by up to a factor of 2, so compare a cluster only with itself.

A power loss kills a machine's processes without closing their connections, and drops what was not synced. Peers that
send to it then get a reset. The records of task starts were kept on a disk that lost nothing.

## A fifth of the machines crash

The market graph of 299 M edges, 512 partitions, `effort = 25`, `--fresh`. One calm run on each cluster, then one in
which 8 of the 37 machines lost power. Nothing was repeated. Times are seconds into the run.

| | A | B | C |
|---|---|---|---|
| The leading coordinator loses power | 12 (index) | 150 (train) | 418 (stitch) |
| A store loses power and returns empty | 95 (train) | 8 (index) | 51 (pack) |
| Other stores and workers lose power | 39, 140, 185, 268, 310, 419 | 45, 98, 188, 271, 313, 429 | 19, 101, 143, 191, 274, 316 |
| A store and worker is cut off | 228 to 253 | 228 to 253 | 228 to 253 |
| Calm run | 385.4 s | 395.0 s | 383.4 s |
| With faults | 439.1 s | 453.9 s | 432.1 s |
| **Ratio** (at most 1.5) | 1.14 | **1.15** | 1.13 |
| Time lost before, in and after training | 23, 21, 8 s | 5, 47, 5 s | 5, 35, 8 s |
| Takeover (at most 30 s) | 4.6 s | 4.9 s | about 4.5 s |
| Starts of the 512 partitions | 519 | 551 | 518 |
| Of those, after `status` had shown it saved | 0 | 0 | 0 |

Machines were down for 22 to 25 s, but for the last of each run: 21, 19 and 12 s. All six runs have the same digest,
and `verify` found two sound copies of all 1,026 blobs of each faulty run. `status` was read once a second.

The dearest fault is the leader's in training. Workers drop their tasks when they change leader, so B started about 33
partitions more than the others did. That costs at most one leg of training, which `checkpoint_pairs` bounds.

A dead machine usually sends no reset, so A ran once more with each victim cut off before it lost power: 413.6 s, a
ratio of 1.07, the same digest, 516 starts and none of a saved partition. This was a milder test than intended. The
eighth crash came just after the run's end, and the coordinator that crashed was no longer the leader. One store
returned empty. `verify` was twice given up on, after 25 and 70 s, while the client could not reach one or two stores
(it waited 60 s for a silent one, in each of two passes; it now names such a store after 1 s, and gives it 10).
A third call passed in 2 s.

## The checker under load

[The checker](the-checker.md) recorded D with `--no-nemesis --edges 5e5 --seed 1` for 14 minutes: 89 runs, 3,840
opens, 15,688 lookups, 254 exports and 256 calls of `verify`. Faults came one at a time, for 10 to 40 s each.

| Victim | Faults, in order |
|---|---|
| Catalog and coordinator | mute, deaf (twice), paused (three times), power loss (twice), cut off, power loss with an empty disk |
| Store and worker | power loss, mute, deaf, paused, a disk of 20 operations a second, a link of 2 Mbit/s with 400 ms delay and 10% loss, a full disk |
| All 36 | power loss at once. A leader was in office about 6 s after the restart, and nothing acknowledged was lost |

**11 of the 13 rules were kept, and two were broken:** `readers_are_served` and `two_copies`. Nobody got a wrong
answer, and every run ended as it should. Both have one cause. Twice, with etcd's leader deaf and later paused, the
other two members elected nobody until it was back, 25 and 20 s later. Twelve reads and one `verify` failed with
"waiting for a majority of the catalog".

**The cause is not proven.** We think that the link between the two survivors was dead as well, which is more than
one fault:

- Each spell followed a partition of one of those two, healed 8 and 81 s before.
- The test network does leave single links dead after a heal. A bare TCP connection between two other machines still
  timed out 95 s after one, and the network's own monitor listed one of the two survivors as unreachable from dozens of
  machines, minutes after its partition.
- The same member was paused again later with nothing restarted, and no reader noticed.
- To find out, we probed the links between members with bare TCP, and took etcd's leader away seven more times across
  the four clusters, each soon after another member's fault. No probed link stayed dead, and
  a new leader was there within 3 s each time.

Nobody probed the link during the two spells, so the first history stands as a failure. A second one of 5 minutes and
35 runs, made during that search with the three members mute, deaf and paused in turn, kept all 13 rules. The next test
should probe the links from the start.

Not tried here: an old or corrupted disk, clock skew, and a machine that never returns.

## Again, with the contrastive trainer

Commit `7cf4eeb`, run by someone who wrote none of it, on 36 virtual machines of one core and 4 GiB. Three were catalog and
coordinator, and 33 were store and worker. The graph came from `graphquilt synth --edges 300e6` (300.5 M edges, 15.8 M nodes) and
was stored beforehand. Runs had 512 partitions and the default settings, and each worker had compiled its kernels on a tiny graph.
Times are the wall time of `graphquilt run`, called on a catalog machine. These are all the runs, in order.

| Run | Seconds | index | cut | pack | train | stitch | publish | Digest |
|---|---|---|---|---|---|---|---|---|
| Calm, `--fresh` | 166.9 | 31.0 | 25.1 | 19.3 | 23.0 | 53.5 | 12.2 | `71584483c6f6f43a` |
| `--fresh`, 7 machines lose power | 205.2 | 36.9 | 29.0 | 20.6 | 26.0 | 66.9 | 11.0 | the same |
| Continued, on `--night 1` | 116.1 | 30.2 | 18.6 | 23.2 | 21.3 | none | 10.9 | `064cf57572b6e7df` |
| Calm, `--fresh` | 171.2 | 29.3 | 26.4 | 20.0 | 25.4 | 54.3 | 11.5 | as the first |

**The faults cost a factor of 1.23** against the faster calm run, and `verify` found two sound copies of every blob of all four runs.
One machine lost power every 22 s from 12 s into the run, and was restarted 10 s later. The fifth was the leader, and a standby
was elected 4.8 s after. No two machines were off at once, but a restarted worker took another 8 to 22 s to rejoin, so the
next fault sometimes came first.

The faults were milder than those above. No disk came back empty, nobody was cut off, and only the catalog's disks dropped unsynced
writes: the stores' disks kept everything. We did not count task starts or score the vectors.

A calm run takes about 1.8 times the [92 to 98 s](scaling.md) of the older trainer, and the largest difference is the stitch, which
took 18.5 s then. That is no controlled comparison: those were other machines, with 35 workers and the benchmarks' own market
graph. Processors differ by up to a factor of 2, and the network is tunnelled through the machines' own cores.
