# Slow and unequal machines

One worker of four that was paused five sixths of the time made a night 4.2 times as long. One with 73% of the slots ran 35% of the tasks. Two calm nights on 240 machines raced 825 times.

`python -m benchmarks uneven`, on 3 M edges and a quiet machine. These are single runs, and the pipeline changed between the two as well.

| | 162af8d | Now |
|---|---|---|
| A calm night; with one slow worker, s | 13.5; 56.1 | 12.0; 14.9 |
| Their ratio | 4.2 | **1.24** |
| The large worker's share of the tasks; that night, s | 34%; 12.6 | **66%**; 7.0 |

## Where a task runs

Task p goes to the worker that has the first copy of its blobs, up to that worker's share by slots. The rest, and those of workers that are away, go to whichever has room.
A call that is next in line at home is moved only after half a median task. A change of the list of workers still gives most partitions another home, and scratch is still shared equally.

## Finding the slow machine

These were measured on 6 M edges and a very busy machine, so only large differences count.

| | Ratio | What happened |
|---|---|---|
| Moves and races alone | 2.7 | Its store delays every other machine's tasks |
| Rest a machine whose tasks take three times the usual | 3.2 | **Two sound machines were rested first,** since they waited for the slow one's store |
| Leave waits for storage out | 2.5 | The right one, but after 21 s, when it already held scratch |
| Also rest a worker whose timers are late | 1.1 | It got no task |

The last sign needs no task, but it sees only pauses of over a tenth of a second, and only on a cluster of our own. A slow processor, or a slow worker on someone else's cluster, is found by its tasks,
and so costs a short night as much as the third row says.

A hub's partition is slow on any machine, so the worst partition does not count. One pause delays eight tasks, so a machine must be slow in two steps.
In a simulation, the slow machine only ever ran its first partition, because the others were moved, and it looked like a hub's. So a machine takes its tasks backwards in every other step.

## Races

On 240 machines the longest sound task took two to three medians, and the limit was two. It is now twice the 90th percentile. The dry run, whose tasks differ little, races nothing on a quiet machine. A real fleet was not measured.

The winner of a race waited up to 5 s for the loser, so that their results could be compared. It still does if the duplicate wins. A duplicate that loses is at least a second behind, and gets a tenth of one.
So fewer results are compared by chance. That brought [an old bug](bugs/d2-a-disputed-result.md) back, and [was undone](checking-zones-and-the-server.md).
