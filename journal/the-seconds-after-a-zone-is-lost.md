# The seconds after a zone is lost

This was written on a branch from 9a4aec29 that was never merged. The commits, tests and changes of code that it names are that branch's.

**The problem.** In [seed 10 of the outside check](checking-zones-and-the-server.md), no new run got through the loss of a zone in 120 s. The machine was starved, so nobody knew how much of that was our own waiting.

## Where the time goes

The same record at 9a4aec29, at a load of 25 to 46 on 32 virtual cores, broke no rule. Its slowest fault was the one that had failed:

| Seconds | From the loss of the leader's zone |
|---|---|
| 5.1 | The lease runs out, and a standby is elected |
| 9.4 | The workers restart, and the earlier night is finished and exported |
| 6.2 | A `run` starts and submits, which takes about 3.5 s with no fault |
| 8.5 | It runs, and is cancelled. `cancel` takes 5.4 s |
| 3.7 | The cancelled run's command is repeated |
| 8.5 | A run with bad input, of which 5.7 s is its submission |
| 6.0 | The run that counts is submitted |
| 4.9 | It runs, and is published |

So the fleet was slowed only once, but each new command waited 2 s or more to find the silent stores again. Its first read of the catalog also costs 0.6 s, which stays.

## The change

The leader lists the stores that it cannot reach, under the key `silent`. `run` and `cancel` read that in the background, and treat those stores as if they had just been late. The usual probes clear a stale entry.

The first version (8f874cc1) listed only storage nodes. A trace of `cancel` under a paused zone showed it still waiting for a worker's store, so those are listed too (ba9d0e72). In the next trace neither command had a late request.

## It is not enough under load

| Seconds until a new run got through | 9a4aec29, load 25 to 46 | 8f874cc1 | Its load |
|---|---|---|---|
| The leader's zone is lost | 54 | 63 | About 60 |
| ... is paused | 32 | 43 | About 70 |
| ... is cut off | 29 | 106 | 100 to 180 |
| The zone of etcd's leader is cut off | 20 | 77 | About 200 |
| ... is lost | 21 | 77 | About 190 |
| The leader's zone loses power | 30 | **135: broken** | About 180 |

The loads differ, so the table does not measure the change. The second record also ended before two faults and any upload, which broke `enough_evidence`.

In its last fault a standby led after 5.3 s. But two earlier nights were queued, and took 34 and 35 s. The run that counts was submitted in the next 11 s, and took 49 s beside a table.
Just before, a night took 33 to 48 s from its command's start, with or without a lost zone. Three of them do not fit in 120 s. **The record stands as a failure.**

Two costs of ours are left in it:

- The table's tasks still had six late requests to the lost stores, a minute and a half after the loss. The cause is not known.
- Each worker's process restarts when the leader changes, and loads Dask and the pipeline again.
