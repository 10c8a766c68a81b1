# A share in one call

On 240 machines a core had no task for half of the night. With production's plan and tasks that only slept, the driver managed 600 tasks a second.

## The benchmark

`python -m benchmarks dry_run` runs version 0.4's fresh night at production's size: 153,104 tasks and 43 barriers, on 600 Dask workers of eight slots.
The catalog, both coordinators and Dask are real, under TLS. Stores are stand-ins that claim every blob, and tasks sleep, each within 20% of its step's time.
They read no step index and ask for no permit. A list schedule with free dispatch takes 101 s.

A ratio of 1.2 leaves 0.45 s for each barrier. Dask spends about a millisecond on a task, so even one task for each machine uses all of that.

## What was tried

All are single runs on one machine of 32 cores, where the workers share 12 to 24 processes.

| | The machine | Seconds | Ratio | CPU s of both coordinators; their schedulers |
|---|---|---|---|---|
| A Dask task for each call | Busy | Over 219 to the end of the cut. **It never ended** | | |
| A Dask task for each share, reports in batches, copies counted in batches | Busy, as above | 164, of which 72 to the end of the cut | 1.62 | 166; 80 |
| Also shares sent while others are prepared, freeing in batches, and a switch interval of 0.5 ms | Quiet | 167 | **1.66** | 192; 68 |
| Also gathering, for up to 2 s, the tasks that become ready one by one | Two such runs at once | 176 | 1.74 | 172; 71 |
| The same, with Python's usual switch interval | The other of those | 165 | 1.64 | 154; 71 |

The first leader died in `train`, when it could not make another curl handle. It had a thread and a set of connections for each partition whose copies it counted.

Only the second row is a clear gain. The short switch interval and the gathering were dropped. With no engine, freeing in batches took the driver's own cost of
resuming from 42 to 20 µs a receipt. Its whole cost is about 120 µs a task.

A new leader starts its first task **11.5 s** after its election, from 46,783 receipts, while 600 workers join it. A real worker must also load the pipeline.

## What is left

- A step of 512 tasks costs about 0.45 s more than its longest task, and one of 4,096 about 1.1 s. The shared processes spend 500 CPU s, so part of that is the benchmark's. We did not find out how much.
- Tasks that follow their own inputs go in tiny shares, and ahead of the steps that others wait for. From `pack` to the end of `train` takes 32 s, and the steps that follow `publish` 10 s. A machine could be sent such tasks with their inputs' tasks.
- The last count of copies takes about 4 s, and deleting scratch a tenth of the driver's time. Both ask four stores about each blob.

## Choices

- **A share is a task of Dask's.** Messages on Dask's own streams would cost less, but are not its public API, and would not queue behind other people's work.
  The task secedes, and the calls run on the worker's threads. A cancellation of part of a share is a task too.
- **An adaptive cluster counts tasks,** and would have shrunk. So the driver holds a task that cannot run for each call of its peak.
- **Only the driver moves calls,** and only to a machine none of whose own calls is unheard of. So a lagging engine is sent nothing twice.
- **What every task reads is fetched once for a machine,** into memory that its processes share. Sending a step index through Dask would put 240 MB a step on one link, by arithmetic. The gain was not measured.
- **A step may have one copy of its scratch.** Its inputs then stay until that scratch is freed. At first a machine that was cut off then held a night up for over two minutes:
  the search for a lost blob waits for a silent store three times, and then for a second worker's word. Such scratch is now remade at the first miss.
- **A second task for each core, to fetch while the first computes, was not built.** Sixteen tasks of 1.8 GB do not fit production's 32 GiB. Where memory allows, `slots` does it.
