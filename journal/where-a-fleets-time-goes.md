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

These are single fresh nights of 800 M edges, from the first task to the last, each after a restart of the workers. All gave the same digest. **No design gained anything, and none is left.**

| Design | Seconds | Why |
|---|---|---|
| As before | **120** | Cores are busy for about 62 |
| A queued task moves as soon as a machine is idle, and reads prefer the quicker copy and overtake a store that lags (8fea54ab) | 135 | The driver's news is a moment old. So it moved tasks that had just begun, which killed their processes, and a new one has a cold heap and no connections. Reads waited 8.1 s, and had waited 8.2 |
| ... with two slots for a core | 142 | About 6 s of it were permits, as below |
| ... with three, and one multiplexer, so that a machine fetches its whole share at once | 150 | Nothing is left in a queue to move, so each step waits for the slowest machine's whole share |
| As before, with four machines at a third of their speed | 133 | They are soon rested, and their stores avoided |
| ... with those reads, and a race for a step's last tasks at its 90th percentile (ac632110) | 136 | 69 races in place of 26. Reads waited 9.0 s in place of 9.8 |

Commit 16b6d4a6 removed them. A step's median task ends after half of the step, and its 90th percentile after five sixths. With two tasks a machine, and machines that differ by half, no dealing can end together.
Smaller tasks would, but their requests grow with their square. Even with no idle second, 240 machines would need 106 s, of which 54 go to the tunnels, the kernel and the host. So neither 1.3 nor 55% can be reached on these machines.

**A wrong guess.** `link` and `first_vote` spent up to 2 s of CPU time in one call to storage, and we took that for the renewal of 240 connections. It was Numba, compiling the rows' checksums in each new process. The fork server now loads them.

**Not built.** The frame's small steps take 6 s here, and no continued night has them. A dry run on 300 workers showed no wait that chaining tasks on the worker would save, and its profile was flat.

## Permits

Each task that trains asks a quorum of the catalog whether it may, on new connections. That cost every gateway 5 ms a task. With 240 tasks at once, `train` took 8.4 s where its work took 2.5, and the full size has a thousand at once.
From 32 workers on, a task asks one member, which still asks a majority of etcd, and callers share that read. Only a refusal goes to the quorum. That broke a promise, and [was taken back](bugs/kn14-one-member-permitted-a-saved-partition.md).
A permit that holds for some seconds would need no read at all, but the driver would have to hold back receipts for as long.

## 240 machines again: 2.7

These are single fresh nights at e68e9f4f. The 30 were some of the 240. `train` took twice the CPU time that it had on the first cluster, and some of these processors lacked AVX-512.
We ran no older commit there, so the seconds cannot be compared with those above.

| | 30 machines | 240 |
|---|---|---|
| The night, s | 154 | 409 |
| A core's seconds of computing; in calls to storage | 31; 9 | 39; 16 |
| ... waiting for reads; with no task | 7; 55 | 53; 210 |

Tasks used 14% of the cores' time on 240. Five stores were late some 900 times, and single tasks of over 20 s ended five steps. The 120 machines had shown no such tails,
so the reads that overtake a slow store were removed without meeting the case that they were built for. They deserve another trial on a fleet like this one.

On stock Dask, one worker in four at a sixth of the speed now costs a night 1.21 times its length, since every engine reports how late a worker's timers are. That is one run of `benchmarks uneven --edges 5e6 --stock-dask`, on a busy machine.
