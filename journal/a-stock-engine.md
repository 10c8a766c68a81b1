# One driver on a stock engine

At commit 2985486 we used only Dask's connections, under a scheduler, a worker protocol and a second scheduler for exports that were
all our own. No company would deploy that. A thin driver on stock Dask had been measured at 1.04 times its time, so we deleted it.
Commit a3c3ed3 is the change, and 083ece3 the last commit with the old engine.

## What is ours

An engine has four methods: `machines`, `submit`, `cancel` and `close`. It is given every ready task at once, with a hint of the machine that
holds the task's blobs. The driver keeps what the promises need: receipts, fencing, retries, races, repair and remaking. Exports and repairs go through
the same dispatcher as a run's tasks. Three choices were not obvious.

**Results travel as events, and are not gathered.** Dask's client merges concurrent gathers into a few batches, and a batch waits for its slowest
worker. So a worker that is paused just after finishing a task would hold up the others' results, for five minutes with Dask's defaults. We saw this by reading
the client, and did not measure it. Events also say when and where a call started, which racing needs. The price is that the scheduler's bounded log of
events keeps our last thousand reports. Ray has no such channel that works through Ray Client, so there each look asks the nodes what they are running.

**A task asks before it trains.** The old engine kept a saved partition from being started again by letting requests expire. That cannot work when an
engine queues them. Now the driver posts the unsaved partitions, and takes each off the list before writing its receipt.

| Where the list could be | Why not |
|---|---|
| In the catalog, for every home | A task process would replay the bucket's log: tens of requests for each of 4,800 processes. SQLite cannot be shared over a network |
| A marker blob for each saved partition | Retention deletes it, and a worker that wakes later finds none. The list must say what is allowed, and not what is forbidden |
| On Dask's scheduler | A replaced leader's scheduler would still say yes |
| One object, overwritten | A delayed put by a replaced driver would bring an old list back |
| **etcd on our cluster; elsewhere files named by fence and number, of which the last counts** | Two requests a partition |

**Calls are pinned while any machine is unfit.** Dask moves queued calls to idle workers, and a worker that is sick, paused or of another version always looks idle.

## What went, and what had to stay

Adoption, queueing ahead, reading ahead by standbys, giving way, the choice among code versions, reports of waiting for stores, and background puts are gone.
A new leader now starts again the tasks that were running. A leader that cannot reach the stores is named, but stays. A slow machine is found only by losing races.

- **Stepping down for a version stays, in 15 lines.** The checker upgrades the standby and then kills the leader. The new leader has no worker of its version, so
  without this no run gets through until someone upgrades the workers. It steps down if most workers have a standby's version.
- **Relays stay**, for the dead-links rule. [A bucket as the home](a-bucket-as-the-home.md) has the evidence.
- **The clock.** Dask times its heartbeats and batches by `time.time`, and the checker steps that by 30 days. We used to patch Dask's modules, which tied us to
  one month's release. Now the processes that `graphquilt node` starts replace `time.time` before importing Dask. Someone else's Dask gets no such help.

## On real machines

The graph is `synth --edges 4e9 --seed 23 --hub-share 0.01`, on 60 workers of 4 cores and three machines for the catalog and the coordinators.
Times are of the whole command. Every run that finished is shown.

| Commit | Seconds | Ratio | At most |
|---|---|---|---|
| 083ece3, our own engine | 202.6, 195.7 | | |
| 6c5a4f1 with the mend of 4db4267, on stock Dask, alternating with it | 217.3, 202.6 | 1.05 | 1.15 |
| c205b6b, which adds the new trainer, the index and the last gate | 258.1 | | |
| ... with two power losses, a worker paused for 40 s, and the scheduler killed | 306.1 | 1.19 | 1.35 |

The first four runs have one digest, and the last two another. A third pair was lost when we restarted the nodes under it by mistake. Of the 56 s that
c205b6b adds, 32 are the stitch's, which has a fourth round, and 14 are for publishing. **Rare targets are found less often there**: see [the bias](fitting-the-bias.md).

A bucket was timed against our storage nodes on 300 M edges, alternately, at c205b6b. All eight runs have one digest.

| SeaweedFS, with one copy | Workers | Bucket, s | Our storage nodes, s | Ratio, at most 1.3 |
|---|---|---|---|---|
| On one machine of 4 cores | 12 | 128.4, 137.8 | 83.0, 78.6 | **1.65** |
| A gateway and a volume on each worker | 11 | 113.4, 116.5 | 89.5, 97.5 | 1.23 |

With the store on one machine, publishing took 37 s instead of 10. Spread out, it took 17. The second row flatters the bucket a little: a worker
had been lost, and our storage nodes had its copies to repair. A run on a bucket also spends 16 to 20 s outside its stages, against 6. See [below](#a-slow-start-on-a-bucket).

On one quiet machine, `benchmarks nightly --edges 20e6 --seed 41 --partitions 32 --cores 8` took 17.6, 16.4 and 18.6 s at 2985486, and 25.2, 27.3 and 25.4 s at 3e593df,
with 1.45 times the CPU. Five of the eight added seconds are the stitch's. Both commits miss the floor of .710 for `link` on that seed, with .709 and .705.

## What went wrong

- **On real machines the first run never started.** A worker described by a host name gives its address as `tls://m19:7406`, and the scheduler lists it
  by number. No greeting matched a worker, and every test had used 127.0.0.1. Our first guess, the contact address, was wrong too, and cost a second run. The scheduler
  adds its own name for the worker to each event, and we now use that.
- **Two drivers gave wrong receipts.** A replaced driver's queued calls ran under its successor's plugin and reported with the same call numbers. A
  [review](tests-after-the-new-engine.md) found this, and no fault test had. Calls now carry their driver's token.
- Idle slots were first given to races, while other tasks still stood in a busy machine's queue. Queued calls now go first.
- A fleet of 600 was tried only against a stand-in for the engine. There the search for stragglers took 0.42 s a look, and now takes 0.011.

## A slow start on a bucket

We guessed at the bucket's requests, but a timeline showed something else. Our own nodes have the pipeline loaded before a run comes. On someone else's
cluster the command loaded it, took the snapshot and won the election, and only then did the workers begin to load it. A new run now takes its turn
first, if nobody has it, so that all load at once. The price is that a second command on that home waits during the first one's snapshot too.

Seconds until the driver begins, in four alternating nights on one machine, with a core for the command, two workers, and 20 ms added to each request:

| | | | | |
|---|---|---|---|---|
| One after the other | 5.0 | 6.0 | 6.6 | 7.4 |
| At once | 4.3 | 4.3 | 3.9 | 4.3 |

This was not timed on real machines. What remains is one loading of the pipeline, and retention, which a cluster of ours does after the command has
returned. It makes about 26 requests for each kept run, one after another: 1.2 s on the first of those nights, and 3.2 s on the fourth.

"Waiting for a coordinator" had two causes. It was the wording for a run whose workers were still loading. And the display read the run and then the queue,
so a run that ended in between seemed not to have been taken up.

## What is left behind

A driver that is killed leaves its plugin and its scratch on Dask's workers, so that repeating the command finds them. The next run on that home removes
them, or [the scheduler does after an hour](a-plainer-driver.md#what-a-killed-driver-leaves). A worker that is paused when a run ends keeps its scratch until it exits.

## A history that lost a port

At 80e63ff, `record --mishaps --seed 2 --minutes 7 --edges 5e5 --partitions 8` broke `runs_finish_unaided`, with no wrong answer. While every node was down,
something took port 14227 from a worker, and kept it for seven minutes. `cluster up` said only that the worker waited for "a coordinator to join".

**The holder was a SeaweedFS of the test suite**, which had just been started beside the history. SeaweedFS leaves a socket file named for each of its ports.
The outage began at 08:37:03, `seaweedfs-filer-14227.sock` was made at 08:37:08.8, and the worker first failed at 08:37:28.8. The histories' own servers had
started two minutes earlier. We had also suspected Ray, whose workers take ports from the same range, and it was innocent.

Any program could have done the same, so we changed the system:

| | Now | Why not more |
|---|---|---|
| Dask's worker | Takes its usual port if that is free, and otherwise any | The scheduler calls workers to install our plugin, and a firewall may admit only the usual port. If the spare one is blocked, the worker says which port was taken |
| A store, a scheduler, etcd | Is not started, `cluster status` names the port, and it starts once that is free | Stores and etcd are found by `cluster.toml`, by readers and relays too. A coordinator without a scheduler must not be elected |
| A local cluster | Takes ports from 20000 to 29999 and from 61000 | A loopback address for each cluster would need no counter, but outside scripts expect 127.0.0.1 |
| The tests' servers | Take their ports from the same counter | |

The search found two worse faults by reading. A store counted as ready if *anything* listened on its port. And a coordinator whose scheduler could not listen
could win the election, and would then have driven nothing. `tests/cluster/test_ports.py` occupies each kind of port.
