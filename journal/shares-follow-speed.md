# Shares follow speed

One link of 20 Mbit/s among eight made a night of 10 s take 96, and a store that was paused nine tenths of the time made it 41. Neither was ever *late*, so nobody avoided it.
A slow processor was found anew each night, and was then either rested or given a full share. Every output had two copies, even if only its own partition read it.

## Where a partition lives

| Option | Why not |
|---|---|
| A roster with weights, for each run | Every client would need it to find or delete a blob, and a new roster moves nearly every partition |
| Hashing with weights | At 14 partitions a machine, chance is as uneven as the speeds |
| **Fixed holders, in an order that speeds decide** | Chosen |

The ring gives a partition four likely holders, which for scratch and the cache now depend on its number alone. Speeds only reorder them. So a client that knows no speeds still finds and deletes every blob,
and only the slow machines' partitions move, each to one of its other three holders.

- **Shares were first made even at each power of two.** A step of 12 tasks then had 5, 4 and 3, and took a quarter longer. They are now dealt lap by lap.
- **A share is a whole number of tasks for each slot.** The full size has 8,192 partitions on 4,800 slots, so a step is over after two turns. A machine at 0.3 must get nothing, and one at 0.75 half.
- **The layout stays.** The full size has 14 partitions for each of 600 machines, and 300 M edges have 128. On 192 machines with 1.3 B rows there were under three, and 1.3 shards, so there a share is all or nothing.
  More tasks would not pay: every exchange costs 4 to 10 s there, by the number of its requests.
- A machine that holds a waiting task's inputs takes it at once. Any other still waits for half a usual task.

## Measuring

- A machine's speed is its tasks' time over their steps' medians, for the whole night, without its worst partition. Waits for storage count, so that a slow link does, except those for a store that lagged.
- A store *lags* if it takes three times as long for each byte as the others of the same reading. The reader shuns it after a second of that. The driver believes a third of the machines, in two steps.
  Comparing with earlier readings was dropped: every blob that the whole fleet reads at once would make its store look slow.
- **That alone left the first night at 26 s,** since the first step's puts met the slow link before any reading had. So the driver sends up to 16 idle stores a megabyte each as the night begins.
  The same probe ends a rest that was remembered. Without it, a slow link was tried with real tasks every third night, at a cost of 5 s.
- A duplicate that lost a race at first counted against its machine. With one large partition that rested two sound machines.

## One copy

`stashed=True` now works on any step. The plan finds which of its outputs only their own partition reads. A reader that does not get one at once calls the step's function again, so the driver knows nothing of it.

- **Stashing all such outputs, with no word,** was dropped. A stash keeps its step's inputs, and the plan does not know sizes: a few keys would have kept a whole shuffle on the disks.
- **Having the driver make them again** was dropped too. That takes a failed task, an audit and a retry, which are the stalls that [one copy had before](scratch-on-the-workers.md).
- What is made again is packed and unpacked, since packing rounds weights. Only the halo was stashed before, which has none.

The kept arcs need two copies, since losing them means reading the lake again. Their second holder has last night's too, so it patches them itself, in a *twin* of `collect` that nothing waits for.
That trades about 18 bytes an edge for a second `collect`, and for its shuffles, which are fetched twice. Its gain was not measured alone.

A night waited 42 s or more for a silent store that had the last sound copy of a part of the cache. The reader now gives up once that store is late and misses a ping, and the driver once it misses another. The stall was 3 s.

`referee/reclaim.py` gave 1.01 times the tasks after losing a quarter of the workers, 1.01 with notice, and 1.10 after losing all. Inputs that a reader makes again are no tasks, so the CPU says more: 1.12, 1.11 and 1.45.

## What it gained

All these are single runs on a machine that was busy with other work. Eight machines repeated a continued night of 6 M edges, and every night had the same digest.

| Seconds | Before | Readings only | With the probe, on a busier machine |
|---|---|---|---|
| Calm | 9.9 | 11.5 to 13.9 | 17.3, 22.6 |
| One machine off | 18.2 | 11.8 | 17.1, 25.2 |
| Its link at 20 Mbit/s, the first night | 96.3 | 26.2 | 29.5, after the 25.2 |
| ... the next | | 15.3 | 23.2 |
| Its store paused nine tenths of the time | 40.9 | 19.4, 19.6 | 24.8, 24.4, before the 17.1 |

So the slow link costs about 1.17 times the night without that machine, and then 0.92. **The paused store still costs 1.4 to 1.7 times,** where the target is 1.15. It usually passes the second probe, and the driver's own audits still wait for it.

For the fleet's spread, `python -m benchmarks links --edges 2e6 --machines 8 --partitions 32 --mbit 50 --slow 2.3 3.8` ran both versions side by side, at a load of three to four times the cores.
From the snapshot's end, the fresh night took 313 s before and 185 after, and the next 222 and 190, with the same digests. Two tries on a quiet machine were cut off by their time limits, and gave no figures.

That second night showed two faults. **Their fixes were not timed.**

- The slowest machine, being idle, was given a `parse` that had no home, and took 50 s over it. It now counts as having as many tasks as it would be late by.
- Two sound machines got half the others' tasks, probably for holding the few large outputs that everyone read. A store that sends over twice the usual bytes of a reading no longer counts as lagging.

## False alarms on real machines

On 8 equal machines of 2 cores, a calm fresh night called six slow within four minutes, at speeds from 0.03 to 0.48. Nothing undid a verdict before the morning, so the others' disks took 14 GB against 7.
Over the whole trace their speeds were 0.83 to 1.08, and one had 0.68.

| Cause | The rule now |
|---|---|
| **Sound machines have bad minutes.** One really took twice as long for the first three minutes, and another for 15 s. A verdict on them was right, and then stale | A verdict has a term, of 30 s or as long as its proof took, which doubles when it is repeated. It lapses unless all the term's tasks were 1.5 times as slow. A store's lapses when it passes a probe, first after 6 s |
| A pace left out the waits for storage, which were 50 to 95% of a task. So 0.4 s against 0.14 made a machine three times slower, when its tasks took 0.85 s against 0.55 | A task is as late as the lesser of its two ratios, with and without those waits |
| The latest 16 tasks can be a second's worth, and a pause stayed among them | A late task only raises a suspicion. All the tasks that begin after it must be late on the whole, for 3 s and into another step |
| A store was convicted once a third of the machines had each waited for it once, for 0.15 s or more, and any one of them in another step. Steps overlap, so one hiccup could do it. Its speed was that of those answers alone | That now only calls for a probe, which it must fail twice, a second apart. Without a probe, each of that third must have lost over 3 s and a tenth of its time, in two steps, and in tasks that did not overlap |

Replaying the trace's tasks through the old rules gave four verdicts, two of them at the very seconds of the real ones. The new rules give none, and remember only the 0.68.
**The trace has no waits,** so the five verdicts under 0.25 could not be replayed. That they were the stores' is inferred: no replayed pace came near them. `tests/driver/test_speeds.py` has such hiccups, made up.

- **Adding the prompt answers to a store's wait** was dropped on paper. Sixty answers of 10 ms and two hiccups of a second still give a speed of 0.23.
- **Reporting only a store that lags in two of four answers** was built and dropped. A reader shuns a store for 15 s after the first, so a link that had really gone slow would be found that much later.
- **Probes alone** would miss a slow disk, since the bytes are thrown away. Such a store passes, and is convicted again for twice as long each time.
- Busy stores could hide a slow link from a probe in mid-night. So a convicted store must also beat its own failed probe by a third, and come within 0.15 s of the others.
  Without the second condition, a link that was still slow passed its first probe.

Six machines then ran a fresh night of 8 M edges, with one link at 20 Mbit/s and the others free. These are single runs, at a load of five to six times the cores, so **the target of 1.15 was not measured again.**

| The link was slow | Old rules | New rules |
|---|---|---|
| All night, side by side | 316 s. Found after 74 s. Three sound machines were called slow too | 293 s. Found after 69 s, and no other. It was wrongly cleared once, for 8 s |
| For a minute in mid-night | Not run | Found after 4 s, and cleared 10 s after it was mended |

At that load the probe at the night's start missed the link, under both rules.

## The slow link, measured again

Eight machines repeated a continued night of 6 M edges on a831d925, with the scenes in turn and one digest throughout. The machine had 32 cores, and the load is given in brackets.

| Seconds | | | |
|---|---|---|---|
| Calm | 8.4 (25) | 9.4 (18) | 11.9 (25) |
| One machine off | 10.3 (22) | 10.2 (20) | 17.2 (30) |
| Its link at 20 Mbit/s | 11.4 (20) | 11.0 (17) | 12.3 (25) |

The first two pairs give **1.11 and 1.08, which is within the target of 1.15.** The third was spoilt by the load. The link was slow from the night's start each time.

## What stands in the way

- On 192 real machines the last tenth of a step was a fifth of the night, and a slower core explained under a tenth of that. Serving the others took their cores more often.
- A reader still shuns a store for 15 s after one hiccup of a second.
- A link that goes slow in mid-night cost about 14 s before it was probed, because a put turns elsewhere only after 2 s and is no evidence against its store.
- Machines that are faster than the usual get more only by taking waiting tasks.
- The client that stores the snapshot, and exports and tables, know no speeds.
