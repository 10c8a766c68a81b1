# Checking every way to run

The private engine had just given way to one driver on Dask, Ray or a local pool, and a home could be in a bucket. The checker knew only
`cluster up`. Someone who had written none of that code listed the promises of each way to run, and held each to the same rules.

## What is promised

From the five promises, the design, the interface, and `docs/` (promises, runs, bucket, deploying).

| Promise | Folder | Bucket | Dask, Ray | Cluster | Rule |
|---|---|---|---|---|---|
| Atomic publication, and no mixed reads | yes | yes | yes | yes | `atomic_publication`, `monotonic_publication`, `unmixed_reads` |
| One vector a node, the same bits everywhere, the gate | yes | yes | yes | yes | `one_vector_a_node`, `same_bits`, `the_gate` |
| A saved partition is never started again | yes | yes | yes | yes | `saved_partitions_stay_saved` |
| It survives the loss of a machine | no | yes | yes | yes | that rule, and `two_copies` |
| Lost or corrupt scratch costs only time | yes | yes | yes | yes | `runs_finish_unaided` |
| If the client dies | repeat it | repeat it | repeat it | the run goes on | `runs_finish_unaided` |
| Another driver takes over in 30 s, and the first commits nothing | yes | yes | yes | yes | `takeover`, `outcomes_are_final` |
| Workers may die, pause, sicken, and join under any name | | | yes | under their own | `runs_finish_unaided`, `sick_machines_stop_no_run` |
| The scheduler may die or pause | | | Ray ends the driver | yes | `runs_finish_unaided` |
| The bucket may be slow, throttle and drop answers | | yes | yes | | all |
| A reader needs no right to write | | yes | yes | yes | `readers_are_served` |
| A reader keeps its run | yes | if it may write | if it may write | yes | `retention` |
| Cancel, hold, promote, roll back, export | yes | yes | yes | yes | the operators' and the deliveries' rules |
| Nothing is left on the workers, and others' work goes on | | | yes | | none: `tests/engines` |

## How

`tests/faults/modes.py` makes each mode look like a cluster. It stands in for a job system, which repeats a command that was killed, so the
rules see one client. A second driver is recorded as one more client. The rules changed in one place: a reader that has no hold may get an error
once retention is free to take its run, and not before.

A pause at a random moment seldom leaves a request for a partition unread until another machine has saved it. So the fault `oversleep` arranges
that, with signals alone. With the check of permits removed, each of its three strikes started a saved partition again.

## What it found

**A paused driver kept all of Ray's CPUs** (Ray, `--mishaps`, seed 3). The second driver won the election, and then started no task for
over three minutes, until the recorder killed the first. Ray showed no CPU available. It lends a worker to the process that submitted a task, and only
that process gives it back. So other people's work would have starved too. Earlier pauses had passed, presumably since they fell
in steps that use few CPUs. Now each node's actor submits that node's tasks. Tasks of no CPU would have been simpler, but would
not queue beside other people's work. `test_a_paused_driver_keeps_no_cpu_from_a_second` fails without the change.

**The Dask adapter had come to import an unpickler**, against `test_the_package_unpickles_nothing`. It now sends names and texts.

**The planted bug `no-fencing` was missed** after its move to the new driver. The history showed no late commit: a driver that wakes can see that
its run is over before it has anything to write. The bug now also delays that look. The trial and the rule are as they were, and it is caught.

**The recorder was wrong once.** `status` on a home with no run yet says so, and the recorder took that for a failure. It is now the answer "unknown",
which the other rules judge. That was the only violation in the three histories marked \* below.

One more history on Ray is void from its 221st second, when something sent SIGKILL to the recorder's own proxy. We did not find the sender. Process
IDs were being reused within minutes on that machine. Up to then it had nine faults and no violation.

On the cluster with `--mishaps` and seed 2, one client died of SIGBUS before it had submitted its run, so a cancel found no run either. In the
1.5 s that it lived, pip was rewriting SciPy's libraries in its environment, as their times show. We take that for the cause, and did not repeat the seed.

Seed 3 was begun again on the mended Ray adapter, and was stopped for lack of time, after seven faults and before its long pause of a driver.

## Results

The machine's 32 cores had a load of 30 to 90 throughout. The code was changing, so the histories are of several commits.

| Mode | Clients | Seed | Runs | Faults | Longest with no leader | Broken |
|---|---|---|---|---|---|---|
| Folder | plain | 1 | 8 | 2 | 13.5 s | |
| Folder | `--mishaps` | 2 | 27 | 12 | 17.2 s | |
| Bucket | plain | 1 | 8 | 9 | 17.2 s | \* |
| Bucket | `--nightly` | 2 | 9 | 14 | 17.6 s | |
| Dask | plain | 1 | 8 | 2 | 3.1 s | \* |
| Dask | plain | 2 | 8 | 8 | 13.5 s | |
| Dask | one run at a time, chosen faults | 3 | 6 | 10 | 15.9 s | |
| Dask | `--nightly` | 4 | 13 | 20 | 17.5 s | |
| Ray | plain | 1 | 8 | 7 | 13.3 s | \* |
| Ray | `--mishaps` | 3 | 9 | 10 | 16.0 s | `runs_finish_unaided` |
| Ray, mended | one run at a time, three paused drivers | 3 | 3 | 5 | 17.6 s | |
| Cluster | plain | 1 | 33 | 22 | 7.1 s | |
| Cluster | `--mishaps` | 1 | 27 | 20 | 2.7 s | |
| Cluster | `--mishaps` | 2 | 27 | 8 | 3.3 s | see above |
| Cluster | `--nightly` | 1 | 19 | 17 | 3.4 s | |
| Cluster | `--nightly` | 2 | 18 | 15 | 3.5 s | |

These planted bugs were caught: `forgetful`, `no-fencing`, `blames-the-run`, `waits-for-ever`, `one-version` and `wall-clock` on a cluster, and
`no-permits` and `no-bucket-fencing` on Dask.

## What remains

- From reading the code: if a driver is killed after it has published, repeating the command exits 0 at once. The run's scratch, and on Dask our
  plugin and its processes, stay on the workers until the next run.
- Also from reading: a driver that is paused in the middle of a write to SQLite keeps a second one waiting until it wakes.
- A command that starts while the bucket refuses every connection gives up after about 5 s. When Ray's head is replaced, Ray ends the driver with a
  stack trace. Both exit with 1, and repeating the command resumes.
- No history has dead links, stepped clocks or mixed versions on a stock engine, a driver on another machine than its rival, or Ray Client.
  `oversleep` is not in the cluster's decks.

## The check repeated for version 0.3

Checkers who had written none of the code recorded the same twelve histories twice, in all five modes. None was run again to make it pass.

| Commit | Faults | Calls | Rules broken | Planted bugs caught |
|---|---|---|---|---|
| 7faf2d7 | 127 | 81,159 | None of 27 | 2 of 2 |
| 11aee8e | 118 | 76,890 | None | 2 of 2 |

Seven of them ended before they had drawn every kind of fault, so the other five have the missing kinds. No history takes a worker's port: a test does.
Reading the change found what no history did, [a stall with many silent stores](links-and-cores.md#fewer-replies-at-once). After its mend, a cluster's history with 17 faults kept every rule.
If all of 60 stores are silent, a large read still takes 47 minutes to fail, in a simulation. That is older, and is not mended.
