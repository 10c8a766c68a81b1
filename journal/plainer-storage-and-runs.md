# Plainer storage, runs and nodes

A review found `runs/`, `storage/`, `home/` and `cluster/` packed, and split over too many files. We read all four for code to delete, and expected to
find much, because the private engine, replacing exports and the formats of 0.1 had just gone. That guess was wrong: those changes had cleaned up after
themselves. The four packages went from 72,015 syntax nodes to 71,255, which is one per cent. No stored byte and no digest changed.

## What went

| What | Why |
|---|---|
| Three implementations of `audit` | It counted sound copies, and `examine` counted sound and corrupt ones. A store now implements only `examine` |
| An engine of the export client's own | Only tests used it. A driver writes its run's export before the client looks |
| Catalogs with no succession, and reports that name no node | Only 0.1 wrote them |
| Eight ways to read a key that may be missing, and three to skip records of a newer version | They are `value_of` and `readable_values` |
| Nine methods of the storage node that forwarded a route, and five of etcd's administration that wrapped one call | One `match`, and one procedure |
| Seven modules | Each held half an idea. The supervisor and its endpoint also imported each other |
| 62 parallel or chained assignments, and every starred argument | One thing happens on a line |
| Imports inside the functions of the supervisor and of a guest's store | They saved a supervisor 10 MB and 0.1 CPU s, and a run 0.08 s, in single measurements |

Some words had two meanings. In storage, a gather's *runs* are now blocks, an HTTP *exchange* is a transfer, a *rotten* copy is corrupt, and a space's *homes* are its roster.
In retention, the spaces that readers hold are *needed*, since a *held* run is something else. A blob's `place` still shares its name with an export's.

## What stayed

| What | Why |
|---|---|
| Tables that stay mapped | [A row costs the store less than half as much](scratch-on-the-workers.md) |
| Reading all of a blob's sections in one call | [An export read its keys in 0.08 s instead of 1.0](export.md) |
| Relays | [Without them, dead links fail a run](slow-machines-and-dead-links.md) |
| Readers of a few blobs choose between both copies | Its gain was never measured alone. But without it, one store would send the frame to every task, and only a large fleet can show what that costs |
| `Home` imports a backend when it is first used | Importing them all doubles the time to import `Home`, from 0.2 to 0.4 CPU s, and adds 34 MB |
| Two retry loops | A submission obeys the run's deadline, tells the user what it waits for, and fails at once on a lost blob. An export does none of these, so a shared loop, or `tenacity`, would need an option for each |

## A second pass over storage

Each kind of store had its own way to read sections, rows and whole blobs. Now the caller makes a *reading*, which knows what it lacks and checks each part,
and a store has one method that completes it. A blob's `place` is now its *affinity*. No stored byte changed.

| What went | Why |
|---|---|
| `SingleCopyBlobs`, `OwnDisk`, `Wanted` and `Copy` | Each was half of an idea that had another name too |
| The hash ring with 256 points a node | Rendezvous hashing is one multiplication and one sort in NumPy, and keeps the same order when a node leaves. Blobs without an affinity that an earlier version wrote are found by asking every store |
| The cache of mapped tables, with its own expiry | It is `functools.lru_cache`, emptied every 5 s |
| Penalties that double | [Healthy stores are now seldom late](many-small-machines.md) |
| Reading all of a blob's sections in one call | Threads take turns instead. A small section costs 10 µs, where it cost 2, and 75 among 32 threads that did not take turns. An export reads three for 256 nodes |
| Nested transactions in etcd | Our members have always allowed 1,024 operations |
| Two requests to each store in a deep audit | Its gain was never measured alone |
| Telling the driver which deletions were missed | Retention sweeps those copies |

## A second pass over the nodes, the home and the commands

We aimed at 3,500 of the 36,634 syntax nodes in `cluster/`, `home/`, `cli/` and the modules beside them, and got about 2,200. That is net of the mends for
[a taken port and a slow start](a-stock-engine.md#a-history-that-lost-a-port). Nearly all that is left is a documented command, or answers a recorded fault.

| What went | Why |
|---|---|
| Passing a role's state to its supervisor as Prometheus gauges, in text that was then parsed | The role sends the object, four times a second. A report used to wait up to 0.4 s for each busy role |
| Finding ranges in host names, to keep `cluster.toml` short | `cluster init` writes the ranges as they were typed, and lists the names where ranges overlap |
| A thread on every node that removed the founding token | Only a member's token is ever used, and members remove theirs. The witnesses refuse a copy |
| Starting a local cluster in two phases | Compiling has a lock |
| Five conversions of a validation error | They are `validated` |
| Ten modules | The commands are now grouped as `--help` shows them. `embedded.py` is in `driver/`, since it drives every run that has no cluster of ours |

| What stayed | Why |
|---|---|
| Both the seal and the witnesses | The seal misses a volume's snapshot, and the witnesses miss a copy from the last second |
| `cluster status` reads the leader from the catalog | Asking the coordinators would be shorter, but a deposed one may not know it, and the checker relies on this |
| The standard library's HTTP server in the supervisor | A framework would run the gateway's slow calls in a bounded pool, where readers could starve the heartbeats. We did not build it |
| `nursery.py` in `cluster/` | It belongs with the engines, but outside scripts find task processes by its name |
