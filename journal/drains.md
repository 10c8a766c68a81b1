# Drains

## The problem

Thirty seconds of notice changed nothing. With a quarter of twelve Dask workers taken late in a night, `referee/reclaim.py --notice 30` started 1.62 times the tasks of a calm night at a8b709ea, and parsed the input twice.
Nothing handled SIGTERM, and the plugin's teardown killed the store.

## Options

| | For | Against |
|---|---|---|
| The worker uploads its own folder to the home | Needs no driver | Does nothing on bare machines. It sends every copy that it has, though when a quarter leave, only a quarter of its blobs have no other, and each of those lies on two leavers |
| The worker pushes its folder to peers | Likewise | A file does not say whose task wrote it, so readers would have to ask every store for it |
| **The driver repairs as if the leavers had gone, while they still serve** | One mechanism for every engine, and it can move last copies first | Needs a driver |

Only the third was built. By arithmetic, 50 machines at production's size hold about 48 GB of scratch each. Two minutes of a 1 Gbit/s link carry 15 GB, and the last copies come to 6.

The notice is a file on the worker's disk, since the process that is signalled differs: a supervisor, a worker, a nanny or an actor. The disk then refuses scratch, so that what must be moved stops growing.
The driver talks to the leaver's store, and not through the engine, because Dask forgets a retired worker within milliseconds.

Running tasks are cancelled and not awaited. Dask does that anyway when it retires a worker, and the link is needed for the scratch.

## What the engines do

- A Dask worker with no nanny ends on SIGTERM without closing, so no teardown runs. It needs a handler of ours, which passes the signal on afterwards.
- A nanny kills its worker 8 s after SIGTERM, but first waits for its own plugins. So the worker gives its nanny one.
- Dask would not retire the last of its workers while that held a result of ours. The first version of the test assumed that it would.
- `ray.nodes()` does not show that a node is draining. But a task that is pinned to it fails at once as unschedulable, so each actor submits an empty one twice a second. Ray ends the node a second after our actor.
- Slurm and systemd signal every process of a job, so stores, roles and fork servers now ignore SIGTERM. All of them end with their parents.

## Result

The same command gave 892 tasks on both nights. On a local cluster of eight machines that were stores and workers, two left 2.7 s after SIGTERM in `stitch-1`, and no task was redone.
With 30 M edges and 2 GB of scratch, draining two of five workers in `link` gave 1,510 tasks against 1,508 (`python -m benchmarks spot --edges 30e6 --workers 5 calm drain:0.4:link`).
No drain has run on real machines.

## Two drains that handed nothing over

This and its fixes were on a branch that was never merged. Records of faults showed both. The vectors were right, and only time was lost.

**Every worker had notice, and no new one came for 20 s.** They were released with the last copies, and 31 finished tasks ran again.
Keeping them longer would help only until the notice ends. So the driver now *parks* those copies in the home, in rounds, and releases the workers when none is left.
The first repair that finds a blob lost puts them all back on the new workers. Readers know nothing of it, so a calm night pays nothing.
The bytes pass through the driver, whose speed at that was not measured, and only that driver knows what it has parked.

**The leader died as two workers got notice.** The next asked only the workers that had joined it, and those two never did. They left after 10 s, and 137 tasks ran again.
A new leader now asks every worker of the cluster at once, and a node waits 30 s for that question.
A node that already has no leader when its notice comes still leaves at once.
**This is only a part of the cure.** In a record of three such faults afterwards, the third still sent its run back to `parse`, and 152 tasks ran again.

**Both fixes were taken back** in cb96bb2a, with their two tests: parking (97d32a1a) and the longer wait for a leader (67fab65b). Five tests that use mocks failed with them. Both breaches are open.
That commit also took back a floor of .075 under the usual bias. It had raised gowalla-50's third night from .1868 to .1913, but gave unsold products 2% of the places in `test_unsold`.
