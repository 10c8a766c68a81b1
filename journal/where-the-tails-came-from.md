# Where the tails came from

**The problem.** In a calm night on 200 machines of one core, a core had no task for 26% of the time, and the tails added up to 43 s. We guessed at slow barriers, at permits, and at false verdicts of slowness.
The traces of five nights of fc58339e showed other causes. **None of the changes below has been timed alone on real machines.** Their figures are from those traces, or from a model.

The model ran the real `Schedule` on the continued night's plan, with 199 machines of one slot and a clock that jumps. A task took its step's median from the traces, times its machine's pace, times noise.
Paces were drawn to match the fleet's, with two machines at 4.5. A task away from home took a tenth and a second longer. It gave 188 s where the fleet took 176. Each figure is the mean of three to five seeds, which differ by 10 s.

## Races cost more than they saved

The winner of a race waits up to 5 s for the loser, [so that their results are compared](bugs/d2-a-disputed-result.md). A task was raced at twice the 90th percentile of its step, and a single task after 1 s.
The longest of 512 sound tasks usually passes that mark. It then ends first, and the whole fleet waits for a duplicate that has only just begun. Those waits were about 22 s of the fresh night, 30 s of the second and 12 s of the third.
The table had charged them to the *next* phase, as time with no task. That explains its 62% in `stitch-2`, as far as we can tell without that night's trace.

| Option | Verdict |
|---|---|
| Go on at once, and compare late | Not built. A wrong first result would then reach a receipt, and perhaps a saved partition |
| Wait less for a duplicate that loses | [Tried before](checking-zones-and-the-server.md), and it published a wrong result |
| **Race at twice the third longest task, up to the 99th percentile, and never before 5 s** | Chosen. In the model 45 races became about 5, and a night with none is 8.5 s shorter |

It costs a task whose process alone has stopped up to 4 s more. A quiet machine is still raced at once, and one that has just stalled after 1 s.

## The idle machines were the slow ones

In two calm nights, the last ten tasks of each large step had mostly been moved from their homes. Most moves helped. But a slow machine has a small share, so it is the first to be idle, and it took whatever waited.
`last_stitch` ended on its homes after 27 s, and after 38 s on a machine that was 3.4 times as slow as the usual one. Over half of the last tasks ran on a machine that was 1.4 times as slow or more.

Each machine now has an expected pace, from all its tasks of the night and with no threshold. The fastest idle machine takes from the queue that would end last, and only if it would finish sooner.
That counts the age of the task that runs there, a quarter more for working away from the data, and the taker's slowness twice, since a faster machine will soon be idle. Single tasks go to the fastest machine.

| The model, s | With last night's speeds | With none |
|---|---|---|
| Before | 185 | 195 |
| The fastest takes first, by the lengths of the queues alone | 182 | 198 |
| ... and waits for nothing | 188 | |
| **... and only if it would finish sooner** | **166** | **184** |

The last row also has two small rules. A slow machine's partition goes to the later of two equal holders, since a step's last lap leaves out the end of the roster.
And a verdict no longer lapses while the machine's whole night has been three times as slow. Two such machines were convicted and cleared a dozen times in two nights, and each trial held up a step for up to 20 s.

**A wrong guess: that the verdicts were false.** Most were of machines that took 1.5 times as long all night, in a bad minute. On the fleet a night without shares took 247 s against 224, and one with tasks at the usual priority 234.
Nor did a rest cost stashes: at most 4 of 5,000 tasks used as much CPU time as a remake would. Letting the size of its outputs tell a slow machine from a large partition changed no remembered speed in a replay, and was dropped.

## The order of a queue

A machine took its calls in the order in which they came. So `train` ran before `introduce`, although two steps wait for that. A call now has a rank, which is the length of the longest chain of steps that wait for it.
Work that can wait then fills the tails of the rest. The model gained 6 s. A follower still jumps the queue while more than three waves of its source are left, which mixes sending with computing on a machine of many slots.

A worker held every report for 0.2 s, so the driver moved tasks that had just begun, and killed their processes. The first report after a calm moment now goes at once. In the model, 130 such kills became 30.

**Not built: training before all of last night is read,** with the receipts held back. It gained 2 s in one run of the model and nothing in another, since the machines that are late with `pack` have the most to train too.
A barrier itself took 0.1 to 0.4 s, so nothing was done about that, nor about permits.

## A lost rack

The lookout pinged 32 of the busy machines at random, so it found a rack of 20 a few at a time. It confirmed them among as many controls, and judged nobody if one of those was in the rack too.
It now also pings the zone of a quiet machine, and confirms among all that it has pinged. With made-up pings, the rounds that wait for silent machines fell from 38 to 4, and each takes 0.6 s or more.
**No real rack was cut to test this,** and it cannot explain all 47 s. A call that is queued keeps the list of stores to avoid that it was sent with, so each process still finds the silent ones by itself.

## The two ends

| Seconds, in the third night, under a profiler | |
|---|---|
| The command's imports | 1.4 |
| Its 40 or so calls to the catalog, five of them commits | 3 |
| The snapshot of 1,900 files | 1.7 |
| The driver counts the cache's copies, probes the stores, and calls the catalog 20 times | 2.9 |
| After the last task: the race of `write_manifest`, and counting the copies | 6 |
| The cache's index, and the publication with its 17 reads | 2.3 |
| The command counts the copies again, and ends | 1.4 |

Counting copies asked the stores in two rounds, each of which waited for the slowest, and ranked all stores for each blob twice. It is now one round, from the table of likely holders. The cache's lists are written side by side.
A quarter of the leader's samples were handshakes, with which it asked every store for its start. During a run it now asks 32 at each look. So a store that comes back with an empty disk may be found by the spot check first.

A probe beside the count was dropped, since our own load could convict a store. Pydantic's deferred building gained nothing, and no collection of garbage during imports would gain 0.3 s.

## What stands in the way

- **The ends miss their target of 5 s by far.** A call to the catalog takes 30 to 100 ms there, and the ends make about 80 in a row. Each is a check of its own, and the catalog cannot read several keys at once.
- In the benchmark a night follows the last at once, so its start meets that one's sweeps and repairs in the leader's process.
- With two or three tasks a machine, a step lasts for about four of its median tasks, whatever the dealing. In the model, slots are busy for 97 s of 163.
- A far slower machine that has had no task is believed to be a quarter faster on the next night, and is tried again.
