# Puts in the background

## The problem

On 60 machines of 4 cores, 4 B edges took 128 s. The trace showed that the cores were idle for 33% of that time, and that
slots spent 20% of it awaiting puts and 10% awaiting reads. A task packed, sealed and sent its two to seven outputs one after another,
so its core rested during each transfer, and its link rested while the next output was packed.

## The choice

A blob's ref is known once it is sealed, so nothing in a task needs to wait for the copies. `BackgroundPuts` seals a blob in the task's
thread, and stores it in one of four others. The executor waits for every put before it reports, and a put that fails still fails the task.
The put itself is unchanged, so its copies, syncs and crash points are as they were.

- **Memory.** The task waits while more than 128 MiB is unconfirmed. A larger blob is therefore put as before.
- **Reading one's own blob.** A read first waits for the puts of the blobs that it names.
- **Slow machines.** Four puts that wait for one second would have reported four seconds. Each moment now counts once, so a slow store
  is charged for the time that remains when the others have finished. That includes time in which the task had other work to do.
- **The trace.** "Awaiting puts" is still the time for which the task's own thread was held. The CPU time of the other threads is logged
  as `background`, and is not counted as computing.

## What was measured

One client packed and put four outputs of 18 MB, each to its own disk and to one store, over a loopback device limited to 2 Gbit/s.
These are medians of seven alternating runs. The machine was overloaded, and its kernel could not add latency, so they show only the direction.

| | One after another | In the background |
|---|---|---|
| Scratch, wall seconds | 0.87 | 0.54 |
| Scratch, client's CPU seconds | 0.28 | 0.25 |
| Precious, wall seconds | 0.77 | 0.53 |
| Precious, client's CPU seconds | 0.26 | 0.27 |

## What was not built

- **Reading inputs at once.** One read already asks all its stores at once. Only four steps take two shuffles. Columns are read only if they
  are used, and a gather needs row numbers that the task must first compute.
- **Writing the local copy during the transfer.** The time of the local copy is what tells a put that its remote copy is late. The local
  copy of one output now overlaps the transfer of another anyway.
- **Starting the next task during the last put.** A process would have to answer for two attempts, and could no longer be killed to abort
  one. More slots than cores have the same effect, and six slots on four cores had shown no gain.

## On real machines

It gained nothing that one run can show. On 60 machines of 4 cores, 4 B edges took 124.5 s with it, and 122.0 and 128.5 s without. The next night took 44.1 s,
against 41.3 and 42.4. The tunnels' bandwidth is probably the limit there. It stays for now, because it did gain on a link with spare capacity, and the full-size run was made with it.

## Removed

A gain that real machines could not show pays for no mechanism, so commit 5580de3 removed it. We did not time the removal.

## Brought back, for machines of one core

On 200 machines of one core, no other slot fills a wait. In a calm night of fc58339e a machine's tasks waited 14 s for puts, which took 4 s of their CPU time. Even a small put took about 100 ms, and a task makes up to eight.
So `BackgroundPuts` is back, for tasks on workers that have stores. It differs in three ways.

- **Any read waits for all the puts,** and the oldest set of connections is lent first. Or a read would meet its connections in use, and shake hands with every store again.
- **It has three threads, and holds 64 MiB at most.**
- **The threads' CPU time counts as the task's time in storage,** in the trace and in the driver's judgement of a machine.

One client on one core put five blobs, two of them synced, each to its own disk and to a store on another core. These are medians of seven alternating runs, on a machine whose disk was very busy.

| Each blob | One after another: wall, CPU ms | In the background |
|---|---|---|
| 50 KB | 178, 16 | 92, 16 |
| 8 MB | 787, 112 | 537, 111 |

The cores of the 200 machines were idle for puts for 7% of the night, which bounds the gain. It was not timed by itself on real machines. A task process may now keep three connections to a store that it writes to.

On a local cluster of four workers, whose shared cores were all busy, it gains nothing. Fresh nights of 500,000 edges took 7.8, 8.9, 7.8 and 9.6 s with it, and 7.7, 8.8 and 8.2 without, in turn. A task took about 4 ms more CPU time.
