# A plainer driver

The driver had 19 modules, and a night could not be followed through them. The dispatcher called back into the schedule through a protocol of seven
methods, to ask again and again whether a task was still due and ready. The schedule reached storage through a second protocol, whose one implementation
only forwarded. Three loops each repeated a job while machines were down. Commit 06aeb96 has all that.

## What changed

**A task is assigned, and may be withdrawn.** The schedule gives the dispatcher a finished request, and hears the outcome. When an input is lost, it takes
the task back. So the dispatcher no longer asks anything, and exports and repairs are one loop and not a class. The price is that a running task whose
input is lost is now killed, though it may have read that input already. That needs both copies to be lost.

| Gone | Why it could go | What is lost |
|---|---|---|
| Segments | Training no longer has checkpoints | Nothing. Task names lose their last number. `TaskId.segment` stays, or the receipts of 0.2 would overwrite each other |
| Repeating a deletion that a store missed, and a new driver's second freeing | No measurement showed a gain, and retention deletes both | A store that was down keeps that scratch until the run ends |
| Several audits at once | One audit finds all the lost scratch, and a task that it did not help reports again | Corrupt blobs are repaired in turn |
| Caching the list of a stored graph's blobs | The full check that reads it is already held to 1% of a core | Not measured |

Syntax nodes in `driver/`, `engines/` and `runs/` went from 44,045 to 40,500, less two modules that moved in. We had aimed at 4,500 fewer.
Against a stand-in engine, with 600 machines and four steps of 8,192 tasks, a task cost 130 and 142 µs before, and 128 µs after.

We looked at these and kept them: the pages of a step index and repairs shared among workers (by arithmetic only, one store or one leader would otherwise
send gigabytes while the fleet waits); moving queued calls (Ray steals none); and trying again after an unexpected error. We deleted the naming of a task that has run for an hour,
and a review put it back: that is the one wait with no bound.

**Wrong guesses.** Withdrawing the oldest task first let each queued one start in the slot that it gave up, so the newest now go first. And a new driver
looked at every task of every finished step at each turn, which no small test could feel. We found that by reading.

A reviewer who compared the two drivers found two more. We had stopped naming a task that has run for an hour, but that is the one wait with no bound,
so it needs its reason. And a home without storage nodes waited an hour for a lost snapshot, because each look at the blob forgot which machines had
missed it. The tests' clock reads the same twice in a row, and so hid that.

The reviewer also ran 1,612 simulations with up to three times the usual faults, and one showed an older bug. A sick worker failed the run while the only
other one was away for three seconds, because the minute that we wait for a second opinion began at the task's first trouble. It now begins again when a machine goes.

## What a killed driver leaves

Its plugin and its scratch must stay for a while, so that repeating the command resumes.

| Who decides that the driver has gone | Verdict |
|---|---|
| Each worker, after an hour without calls | A worker may be idle or paused for that long under a live driver |
| Each worker, by asking the home or the scheduler | 600 pollers, and the plugin would still be given to workers that join |
| **A plugin on the scheduler, an hour after the driver's client has left** | Chosen. A later driver replaces it, which calls it off |

Only the last was built. It connects to its own scheduler as a client, so under TLS the scheduler needs a client's certificate; we tested it without TLS.
Ray needs nothing for its actors, but a killed driver's scratch still stays on Ray's nodes until the next run. The small `directions-*` blobs are now deleted
by the next driver that uses a scheduler.

## Smaller things

- The relations are first known at the census, so that is when an export's `--relation` is checked. The run fails, since a mistyped flag should not cost a
  night's work. Its ID can be used again.
- A Dask worker's slots now come from `scheduler_info`, and not from the worker's state. **`http_server.stop` stays.** Dask has no setting that keeps its HTTP
  port closed or asks a certificate of it, and we promise that every port demands credentials.
- The tests' zombies were supervisors. `cluster up` detaches them and exits, but a test's process lives on and never waited for them.
- An embedded run swept every kept run again at its end, which took 3.2 s on a bucket at 20 ms a request. It now sweeps those that still have scratch or a snapshot.

## Workers that never came back

At 433d0f2, on a machine with a load of 98, a cluster's only worker was paused for 30 s. After it woke, the run waited for a worker for eight minutes, until we
stopped it. The logs were not kept, and ten more such pauses with the toy pipeline all ended well. Reading Dask's code then showed two ways to wait for ever, and
`tests/cluster/test_rejoining.py` brings about both.

- **A worker that is slow to close.** The scheduler drops a silent worker, which closes when it wakes. If that outlasts our poll of 0.2 s, we returned from `asyncio.run`, which
  cancelled the task that was closing. Another of Dask's tasks then waited for the close to end. With its nursery stopped, the old worker hung in `_cancel_all_tasks`, and its node still
  reported that it was ready. This fits the stall, and explains why it needed load. The process now exits at once.
- **An address that the scheduler still lists**, as when a machine restarts after a power cut before it has been dropped. The scheduler raises "Worker already exists" and never answers.
  A worker now ends if it has not joined within a minute.

A worker that restarted at the same address also inherited its greeting, and was sent calls while it was loading. A plugin now says that it is starting, which drops the old greeting.
We first told workers apart by their folders (5c2f037), but a worker whose folder was changed after it had joined then stayed unknown for good.

One way remains. The plugin is sent only once to a worker that has already joined, over a connection that the scheduler opens. If that fails while the worker's own connection lasts, as behind a firewall
that works one way, the worker stays "still loading" until it restarts.
