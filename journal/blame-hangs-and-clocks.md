# Sick machines, hung tasks and wrong clocks

The schedule had been tested against machines that die. An outside test used machines that stay up and misbehave:

- With one worker of three short of memory, 18 of 18 runs failed. A crashed task went to the idle worker, which was the sick one.
- One worker's stale S3 keys ended a run as "bad input".
- A stopped task process stalled a run for as long as anybody watched.
- An error message of 9 MB could not be written to etcd, so each coordinator crashed in turn.
- Stepping the leader's clock back stalled a run. A worker's clock two hours fast made every stage report 7,800 s.

All of these scenes now end as they should. With the sick worker, three runs at 4e6 edges took 16, 16 and 14 s, and a fourth
with that worker switched off took 15 s, on a busy machine. In `benchmarks/dispatch.py` (128 workers, load above 40) the
coordinator used 0.86, 1.05 and 0.94 ms a task before the change, and 0.96, 0.78 and 1.02 ms after: no difference that we can see.

## Whose fault

We weighed these by reasoning, and built only the last.

| Rule | Why not |
|---|---|
| Fail after a task has failed on three different workers | Sick workers fail fast, so they are the idle ones. Three among 600 would fail the run |
| Fail only after it has failed on every worker | A frame that runs out of memory after ten minutes would be tried 600 times |
| Rest any worker after three failures | An outage of storage, or bad input, would rest the whole fleet |
| Retry only on a worker whose latest task succeeded, even if that means waiting, and fail after four workers | Chosen |

A worker is blamed only by comparison, when others succeed where it did not. The price is that bad input is now read up to four
times before it is reported, and that it takes a minute to report when only one of several workers is up.

**Wrong guess:** that steering retries was enough. A test with seven sick workers and one healthy one still failed the run. The
task was running well on the healthy worker, but was slow enough to be raced, and its racers failed on three idle machines. Now
there is no verdict while an attempt is under way, and a task that has failed on two workers is not raced.

## Hung or long

A time limit is the usual answer, but no number suits both a task of 50 ms and one of an hour, and a multiple of the median would
kill healthy tasks on a starved machine. Heartbeats from inside tasks would have to be threaded through every kernel. So the
worker asks the kernel: a process that uses no processor time and is never runnable is hung. This misses a task that loops for
ever. On a cluster a race replaces such a task, which is why there is now a third attempt and why losers are killed.

The process that forks tasks can hang too, and is watched in the same way.

## Clocks

Replacing our own calls of `time.time` was not enough. Dask's heartbeats and timeouts and Tornado's periodic callbacks read the
wall clock, and Tornado's source says that a step back leaves a gap as long as the step. Neither has a setting for it, so
`dask_setup.py` gives both a clock that starts at the wall time and advances monotonically. That patches two libraries, and a
test checks that the patch still takes hold. SQLite's leases had the same fault.

A new leader cannot measure how long there was none without trusting two wall clocks, so the times of stages leave that gap out.
We kept a run's total as the difference of two dates: it is the number that matters, and leaving waits out would flatter it.

## A paused worker could still start a saved partition

Orders already expired after 2 s, which left two gaps. The first attempt could finish just after a racer's order was sent, so
that the order was still fresh when the partition was saved. And the machine could be paused between the worker's check and the
task's start. The task's own process now makes the check, and a partition's receipt waits until its other orders have expired.
That delays a receipt by 2.5 s at most, and delays no task.

## Two smaller things

The time since the last scrub was in the leader's memory, so leaders that each lasted under four hours never found one overdue.
Each leader now adds its own time to a total in the catalog.

We had written that the failure of 737 workers to join a new leader takes hundreds of machines to show. Its cause does not. With
the leader's loop blocked for 4 s, 64 workers abandon 192 handshakes under the old timeout of 3 s, and none under the present one.
