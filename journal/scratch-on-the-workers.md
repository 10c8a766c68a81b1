# Scratch on the workers

**Problem.** Every blob went over TLS to two storage nodes, was hashed three times and synced twice, and came back over TLS, even
when the task that read it had the same number as the one that wrote it. A trace on 16 real machines put moving bytes
at 38% of all core time, which was as much as all the computing.

All figures are single runs.

## Where a copy goes

We first meant to have a task write to whichever machine it ran on, and to pass hints of the locations to the readers. But a hint must
stay out of a result's identity, must survive a new leader, and goes stale at every repair. So we kept placement a function of the
blob's reference, and changed the function. Task number `p` has a *home*, worker `p mod workers`, which holds the first copy of
what it writes. The dispatcher sends the task there, and the task then uses the disk directly.

A task that another worker steals still writes to its home. That costs one more copy over the network, but it keeps the disks even,
and the next step finds its input at home. On a local cluster about 5% of tasks were stolen.

Scratch is marked by the end of its space's name, so neither references nor the protocol changed. It is not synced, and the store does not hash it again.
A step that keeps any output writes all its outputs as precious blobs, because a table is written before the step says which output it is.

## One copy or two

Twelve real machines of 4 cores, each a store and a worker, on a tunnelled network; `synth --edges 4e8`, fresh. Commit 9b3db0c has
the switch, which was measured on top of f9be0e3. Every run that finished gave the same digest.

| Scratch | No faults, s | Two crashes, s | One machine lost, s | Peak on one machine, GB |
|---|---|---|---|---|
| Before: two synced copies, over TLS | 85 | | | 2.2 |
| **Two copies, one of them local** | **70, 71** | **76** | **80** | 2.3 |
| One local copy | 59 | 121 | over 220 | 1.6 |
| One copy of `parse`'s outputs, two of the rest | 72 | | | |

The crashes came after 22 and 55 s. Each machine was back 10 s later, with the scratch of its last half minute cut to nothing,
which is how we imitated a power cut. The lost machine was cut off after 40 s and did not return.

One copy is 16% faster when nothing fails, which is more than we had guessed. But a step's inputs are freed when it ends, and
each task of a shuffle reads from every task before it. So one lost blob takes the whole fleet back to `parse`. With a crash every minute,
a run that needs several minutes might never end. Keeping all inputs instead would take more disk than the second copy does. A slow machine
can also be read around only if its blobs have another copy. **We keep two.**

The mixture gives one copy to the outputs whose inputs are still held. We tried it on `parse`, whose input is the snapshot.
It gained nothing that we could measure, so we did not try it under faults.

The lost machine showed two faults in recovery, which make the figures for one copy worse than they need be. An audit waited 75 s for a
silent node, and it covered only the blobs that a task had missed so far, so losses were found one after another. The same would happen when both copies
are lost. Now an audit waits 15 s for scratch, and one loss makes the coordinator look for all the scratch (3e7f427). We did not measure one copy again.

## Bytes

`python -m benchmarks traffic --partitions 128`, with ten workers and four separate stores, in bytes for each edge over loopback.
The steps shrank in the same commits, so this is not the effect of placement alone. Copying the input to the stores is included.

| 80 M edges | 5e38b48 | 3e7f427 | b32243c, with smaller rows in the stitch |
|---|---|---|---|
| The market, fresh | 446 | 295 | **244** |
| `synth`, fresh | 481 | 303 | |
| `synth`, the next night | 454 | 114 | |

On the market, all processes took 6.2 µs an edge at 5e38b48 and 5.2 at b32243c, on a busy machine. Requests rose from 23,000 to 38,000,
since readers now ask 10 workers in place of 4 stores.

## The cost of a part

`python -m benchmarks exchange` reads one part from each of 8,192 blobs on 32 stores. Cells are µs of CPU time in the reader + the store. The machine
was overloaded, which about doubles them.

| Part | Before | After (f9be0e3) |
|---|---|---|
| An empty section | 10 + 18 | 12 + 19 |
| A section of 8 KB | 27 + 36 | 28 + 30 |
| One row | 22 + 43 | 13 + 18 |
| 150 rows of 132 bytes | 63 + 96 | 54 + 63 |

- A store keeps a table mapped until nobody has read it for a few seconds, and checks the file's inode and size at each read. We had
  [decided against that](storage-transport.md) when gathers were dense. At production's size they are sparse, so a new map faults on nearly every row.
- A gather is planned on whole arrays, and the socket is corked so that TLS records share packets.
- The readers of a large exchange ask only for the first copies, so that the second copies need not stay in the page cache. We did not measure this or the cork alone.

**Sections did not get cheaper.** We expected the JSON listing to be the cost, but writing and validating an item take 1.1 µs, and the
store's four system calls take 8. So we kept the protocol, which older readers also speak. By arithmetic, 67 M parts at 30 µs are 0.4% of a full-size
run's core time. For that reason we did not build binary listings, delta-coded row indices or merging by machine.

**A connection's 10 ms is mostly its key exchange.** The OpenSSL of these machines is configured to prefer P-384, and with P-256 or X25519 a
handshake took 2.3 ms. That preference is the operator's to set, so we do not override it. Resuming a session would still need a key exchange,
and a process connects to each store only once, so stores now send no session tickets, which saves 1 ms.
