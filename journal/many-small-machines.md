# Many small machines

**Problem.** 4 B edges took 425 s on 600 machines of one core, and 125 s on 60 of four ([the real night](the-real-night.md)). Every task process
holds a connection to every store and sends each a request for each input, so we assumed that the cure was to talk to fewer machines. That guess was wrong.

All figures are single runs on loopback, on a busy machine.

## The arithmetic did not add up

A connection costs 4 ms of CPU here (9 on earlier machines), and a request 0.5 ms, both ends together. Take 35 exchanges a night.

| For each core | 60 x 4 cores, 1,024 tasks | 600 x 1 core, 1,024 tasks | 600 x 8 cores, 8,192 tasks |
|---|---|---|---|
| Connections | 60: 0.2 s | 600: 2.4 s | 600: 2.4 s |
| Requests in an exchange | 256 | 1,024 | 1,024 |
| ... in a night | 4.5 s | 18 s | 18 s |

That explains 16 s of the 300 that were lost.

## A storm explains more

`python -m benchmarks fleet` runs shuffles among stores and task processes that share a few cores. 44 machines on one core put three times as many
connections on it as 600 real machines do, which stands in for their slower handshakes and their tunnels. A shuffle needs 3,350 requests and 1,900 connections.

| 44 machines on one core | First shuffle, s | Its requests | Second, s | Third, s | Blobs of 4 MB, s |
|---|---|---|---|---|---|
| Before (1c355b5) | 29.6 | 9,389 | 7.5 | 2.2 | 4.7 |
| **Late only when all are stuck (e81cbf8)** | 9.8 | 3,343 | 1.6 | 1.4 | 3.3 |
| ... with 16 requests in flight, not 64 | 8.8 | 3,343 | 1.6 | 1.5 | 3.6 |
| ... with small scratch on only 9 stores (2f6e188) | 2.5 | 805 | 0.6 | 0.5 | 9.4 |

When all machines connect at once, ordinary requests take more than 2 s, and so were [late](storage-failover.md). A late request brought a second request,
a probe on a new connection, and two relays with two handshakes each. When the second request won, the first one's connection was closed. All this made more
requests late. The stores' threads, one for each connection, peaked at 7,000. With 96 machines on four cores they ran the machine out of process IDs.

Now the 2 s count only while none of the caller's requests ends and all of them together move less than 2 MB. A paused store is then noticed 2 s after the others have
answered, and no longer 2 s after it was asked. In a read that lasts over 15 s, a dead link can thus fail a request before a relay was sought; the read then turns to the other copy.
Since healthy stores are now seldom late, a penalty is a flat 15 s and no longer doubles.

A crash had a cost of the same kind, which we found by reading and did not time. The thread that probes a silent store borrowed the process's set of connections,
so the next task connected to every store again. Probes now make their own.

Real machines showed another wait, which was older. A blob that is not where it is expected is sought on all stores at once, and the reader then waited for every answer,
even a silent store's: 2 s for each read. With one machine gone, `parse` took 92 s instead of 13. The logs fit that cause, though we did not look at where those blobs lay.
Suspects are now asked only in that last round, and a reader that has what it needs waits for none of them.

Commit e81cbf8 also stopped using `http.server`, which gives the gain of the third shuffle. We kept 64 requests in flight, since fewer gained nothing and would hide less delay.
On a slow link that was [wrong for large replies](links-and-cores.md#fewer-replies-at-once).

## Talking to fewer machines

**A bounded set of holders** makes fewer requests in all, but each holder still gets one from every task, and now with more parts. A step waits for the busiest machine.
That one spent 0.13, 0.04 and 0.03 s on the three shuffles with nine holders, and 0.13 to 0.15, 0.03 to 0.04 and 0.03 s with all 44. The table flatters the idea, because there
idle machines lend their share of the core. And the first large shuffle needs all the connections anyway, as the last column shows. We removed it (d862d76).

These we weighed and did not build:

| Design | Why not |
|---|---|
| Bounding the holders of large scratch too | 128 of 600 links would carry all the bytes, and production is limited by its links. Tasks would no longer read their own outputs from their own disk |
| Two hops over a grid of 25 x 25 | 50 connections a machine, but every byte crosses twice, and the stores get no fewer requests unless the middle hop waits to merge them |
| Striping the second copy by receiver | A reader of a shuffle would ask 25 machines, for no more bytes. But gathers, which are half of the exchanges, would still ask all, and a blob would lie on 26 machines |
| One set of connections for a machine's tasks | Nothing for one core, and at most 2 s on eight |
| Resuming TLS sessions | A process connects to a store once, so there is nothing to resume. The key exchange is the machine's own choice, and we leave it alone |

So a task still has a connection to every machine that holds a part of its input.

## The bytes around a row

At 1 Gbit/s a night's time is its bytes, and a gathered row of 32 bytes came with 4 of index and 4 of checksum.

- A store now returns one sum of the checksums for each block of rows. The reader computes every row's checksum as before, and compares the sums. That costs the store 11 ns a row.
- Indices travel as gaps. The table has bytes for each index, then the nanoseconds to pack and unpack it.

| Rows wanted of a table | zlib on the gaps' bytes | Seven bits at a time, in NumPy |
|---|---|---|
| 1,600 of 100,000 | **1.00**, 31 | 1.13, 3 |
| 1,600 of 200,000 | **1.23**, 40 | 1.37, 6 |
| 250 of 250,000, as in production | **1.70**, 39 | 1.89, 28 |
| All | **0.02**, 15 | 1.00, 2 |

We took zlib, which is fewer bytes and less code. So such a row costs 33 to 34 bytes in place of 40.

## The server's HTTP

[The libraries that we tried](storage-transport.md) were slower or could not tell a reader from a writer. `http.server` has now gone the same way: it parses headers as
an e-mail's, and a request cost the store 0.44 ms with it and 0.23 without. Reading a request line and its headers takes us ten lines, and happens only after mutual TLS.
The client stays on libcurl. A fresh handle for each request would be less code than keeping spare ones, but cost the reader a third to twice as much again.

## What did not get cheaper

Scratch was already not synced. A gigabyte still costs about 7 CPU seconds to put twice, 3.5 to read as sections and 2.4 as rows, and the changes here are within the noise of that.
A profile of `python -m benchmarks storage` is flat: 46% in the kernel, of which a quarter clears new pages, 19% in OpenSSL's ciphers and hashes, and 19% in Python.
