# Where a fleet's time goes

**The question.** With the same load on each machine, 6f955a3 took 106 s for a fresh night on 30 machines, and 273 s on 240, where tasks computed for 17% of the time.
The driver now sends shares, the catalog is polled less, and a continued night has fewer barriers. On one machine only sleeping tasks can imitate 240 workers,
so it cannot show what real exchanges among 240 stores cost. Is the ratio now near 1.3, and if not, where do the cores' seconds go?
Thirty machines of one core come first, and 240 only if those work.

**The answer is no: the ratio is still 2.6.** These are single runs of `python -m benchmarks fleet`, at about 9f1850b9, on virtual machines of one core. Four more held the catalog.
Processors differ by up to twofold, and traffic passes through tunnels that use the machines' own cores. 6f955a3's figures are from other such machines, on another day.
Each night's files are all new, so the cache saves nothing here.

| Seconds | 30 machines, 64 partitions | 30, with the default of 512 | 240 machines, 512 partitions |
|---|---|---|---|
| A fresh night | 81 (was 106) | 102 | 210 (was 273) |
| The next night | 77 (was 105) | 99 | 181 (was 304) |
| Races in both | | 16 | 150 (was 825) |

| An average core's seconds in the fresh night | 30 machines | 240 |
|---|---|---|
| Computing | 21.3 | 21.0 |
| A task's CPU time in calls to storage | 6.6 | 12.6 |
| Waiting for reads | 3.1 | 21.5 |
| Waiting for puts | 7.4 | 17.7 |
| A task waits for the core, or for something else | 19.6 | 40.7 |
| No task | 19.4 | 89.7 |

Tasks use 16% of the time on 240 machines, and 10% without their calls to storage. The aim is 55%.
A barrier itself now costs 0.1 to 0.3 s, so the time with no task is mostly tails. 512 tasks on 240 cores are three waves, and a step's longest task takes three to five times its median.
The store shares the one core with the task. Two slots a core, and fewer shards than partitions, were not tried.

## Uploads from every machine swamp the catalog

When all 240 machines began `synth store:// --part` within about two minutes, 497 attempts exited 1 with "waiting for earlier commits" or "other commits". Some of the leader's jobs were put off too.
A gateway makes one commit at a time, the gateways race for the head, a commit gives up after 2 s, and an upload does not try again. Nothing was lost, and the parts were stored
once the rest were spread over a minute. This is open. The gateway should put waiting commits into one link, and an upload should wait as a run does.

## Scratch with one copy

Eight steps kept one copy of their scratch, from fb496a90 until 2c44a6da, and so did the nights above. Records of faults then showed two stalls. Readers waited 15 s for a worker that had fallen silent.
And a worker that could call out but not be called was never rested, so the lost scratch was made again on that very machine: a night of 20 s took 89.
All scratch has two copies again. That takes a continued night of `benchmarks chain --edges 10e6` from 170 bytes a row to 207, and a fresh one from 288 to 304.

## The second question

In that trace, a step's last tasks are of two kinds. On a few slow machines the store takes the whole core, and every reader waits for it. And a machine's third task is moved too late.
Only machines of unequal speed, with a store on each, have these tails. What is gained by reading from the quicker copy, by giving the last lap to the quickest machines, and by more slots than cores?
120 machines with 256 partitions have the same 2.13 tasks each, so the designs are compared there. Only the last figure needs 240.
