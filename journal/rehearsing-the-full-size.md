# Rehearsing the full size

**The question.** 40 B edges on 250 machines are 160 M edges for each, and each has 32 GiB of disk and 16 of memory. A count of the live blobs of 20 M edges says that a continued night
needs 22 to 29 GB there, with two copies. That count knows nothing of how bytes grow with the graph, of how late scratch is deleted, or of how unevenly it lies.
Our one machine has no room for such a run. Does it fit? Eight machines with the same load on each are the fewest that can have four zones.

All figures are single runs of `python -m benchmarks fleet`, on virtual machines of four cores whose traffic passes through tunnels. Their stores had 25 GB.

## The halo

The count showed that a continued night's halo was 30 of the 72 bytes an edge at its peak, and it had two copies like all scratch.

| Option | Verdict |
|---|---|
| One copy, which the driver makes again if it is lost | That had [stalled two runs](where-a-fleets-time-goes.md#scratch-with-one-copy), and its code is now gone |
| No halo: every round gathers it | Three more gathers, each an eighth of the night's bytes |
| **Stash it on the task's own disk. A reader that misses it gathers it again** (130f2522) | The driver knows nothing of its loss, nothing is sent, and a disk that is short of room does without |

Last night's vectors would suit that too, but [no step after training may need the last run](bugs/d12-a-late-loss-of-last-night.md).

## Eight machines: it did not fit

| 1.28 B edges, fast links | Seconds | Disk, GB | Memory, GB | Sent, GB |
|---|---|---|---|---|
| Fresh | 395 | 14.9 | 6.4 | 49 |
| The next, with 3% of its files new | 364 | **24.7, which was full** | 11.4 | 45 |

That night was published, but stashed almost nothing. Two caches took 7.7 GB. And the first night after a fresh one moves every cached arc, so its index took 132 s where reading everything had taken 134.

So `low_disk` keeps no cache. We weighed giving the cache up by itself when disks fill. That needs a report from every store, and a decision that outlasts a change of leader, for a case that `plan` can foresee.

## Forty machines

**The second question.** Below 32 stores, tasks use neither the multiplexer nor one member's permits, and below 6 B rows the splits are smaller. None of these has run on real machines,
and nor has the loss of a zone. Do three nights work with them at 1 Gbit/s, and how do the bytes grow? Forty machines are the fewest that have all of them.

| 6.4 B edges, 338 M vectors, ten zones, `low_disk`, at cf52d299 | Seconds | Disk, GB | Memory, GB | Sent, GB | Worst alignment | Own recall |
|---|---|---|---|---|---|---|
| Fresh | 839 | 16.4 | 8.3 | 63 | .18 | .230 |
| The next, with 12 crashes, and a zone cut off for a minute | 796 | 20.5, and 23.1 with the halo | 10.6 | 53 | .54 | .231 |

`verify` then found two sound copies of every blob, in 22 s. The crashes killed every process, but lost no unsynced write. No calm night was run to compare digests with.

- **Checkpoints kept the raw arcs through the first night's stitch**, at 4.4 GB, because `set_aside` reads them and comes after `pack`. `low_disk` now keeps none, and the second night ran so.
- **The halo left only 1.9 GB**, which a zone's loss would have taken. A disk must now keep room for 32 such blobs, and not 24. That was not run.
- **Five minutes are out of reach.** 53 GB take a link 424 s. With the cache, about a third less would be sent.
- **The links are 60% used, and a slot spends 36% of its time on puts.** A put has one receiver, so at any moment some links have several and others none. A larger window for new connections took 10 MB from about 0.3 s to 0.25, within the noise.

## What grows with 8,192 partitions

On 20 M edges in 1,024 partitions, with no network, a task that reads or writes a shuffle took 10 to 100 ms, and each pair of tasks cost up to 300 bytes a step. At the full size that makes
about 45 s for each core and under 2 bytes an edge, by arithmetic. The slowest single task, `write_manifest`, would take about 6 s. A shard has 9.8 M rows there and had 6.3 M here, so expect up to 13 GB of memory.

One wall showed on [120 machines](where-a-fleets-time-goes.md#permits): the catalog could not permit a thousand tasks at once.
