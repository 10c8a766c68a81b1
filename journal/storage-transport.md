# How bytes move between workers and storage nodes

We expect a run on 300 M edges to put about 50 GB and read about 120 GB, much of it in sections of 10-30 KB.
Every byte passes through TLS, so the processor's cost for each byte and each part decides.

All figures are single runs on loopback, on a 32-core machine that was also doing other work.

## The node: several processes, with a thread for each connection

The design named aiohttp. A minimal aiohttp server that only sent 8 MiB from memory under TLS took 2.6 CPU
seconds a GB (and 0.9 to receive and discard), on one core. That caps a node near 0.4 GB/s before it reads a
file, so we built on blocking sockets.

We guessed that threads would be enough, since reading, hashing and encrypting all release the GIL. That was
wrong. A small section takes four system calls, and the threads spent their time passing the GIL around: six
clients got less in total than one. Forking eight processes that share the listening socket cured it.

Three nodes; 4 MB blobs; 16 KB sections, 256 to a call; gathers of 384,000 rows of 256 bytes from 256 tables.
Each cell is GB/s, then the nodes' CPU seconds a GB (for both copies, in a put).

| Node | Clients | put_sections | read_sections | gather_rows |
|---|---|---|---|---|
| One process | 1 | 0.16, 6.3 | 0.55, 1.9 | 0.90, 1.1 |
| One process | 6 | 0.47, 11.4 | 0.41, 5.9 | 2.29, 1.9 |
| Eight processes | 6 | 0.75, 4.7 | 3.39, 2.0 | 3.54, 1.3 |
| Eight processes | 12 | 0.88, 5.2 | 4.86, 2.3 | 4.38, 1.7 |

With six clients, the clients took 2.9, 1.5 and 1.6 CPU seconds a GB. Gathering one row took 0.2 ms. Puts
stopped scaling long before the processors were busy, presumably at the one disk that synced both copies.
`python -m benchmarks.storage CLIENTS` repeats the eight-process rows; on the machine under heavy load it gave
0.74, 3.01 and 1.85 GB/s.

A table is mapped for one read and then unmapped. We did not try a cache of maps: gathers were already the
cheapest reads, and a kept map pins a deleted file and raises SIGBUS if the file is cut short.

## Our first client: non-blocking sockets in the caller's thread

| Client, reading 8 MB replies | CPU seconds a GB | An empty request |
|---|---|---|
| httpx | 2.6-2.8 | 640-720 µs |
| `http.client` | 1.2-1.3 | 140-170 µs |
| Ours, which also splits the reply into parts | 1.3-1.4 | 120-170 µs |

`http.client` is as cheap as ours, but it blocks. A call that reaches 600 nodes would need a pool of threads,
which pass the GIL at every 16 KB TLS record, and a way to interrupt a thread that waits on a paused node. With
one `poll` loop, abandoning a request is closing its socket. The price is 150 lines that speak only our node's
HTTP. The catalog's requests are few and small, so it uses httpx.

Reading 20,000 small sections first took 24 µs of the client's processor for each. Remembering each blob's
place on the ring brought that to 7 µs.

## Libraries again: libcurl replaces our client

We had never tried libcurl, whose multi interface also runs many requests in the caller's thread. Commit 122affc has `python -m benchmarks transports`, which swaps
in stand-ins that handle no faults. These are single runs on three cores of a very busy machine, where two runs of one program differ by a third.
Bytes are from `storage --clients 3`, and a request is from `exchange --stores 32`.

| Client | CPU seconds a GB: put_table | read_sections | gather_rows | A request, µs |
|---|---|---|---|---|
| Ours, three runs | 2.2 to 2.7 | 1.2 to 1.7 | 1.1 to 1.3 | 50 to 81 |
| **pycurl, as built**, two runs | 3.2, 3.5 | 1.1, 0.9 | 0.9, 0.9 | 63, 100 |
| aiohttp | 5.3 | 1.6 | 2.4 | 240 |
| `http.client` in 64 threads | 2.6 | 1.9 | 2.4 | 350 |

The stand-ins gather a whole reply before they split it, which may explain their 2.4. The client was measured before it learnt to send a blob without copying it.
On a local cluster of three stores and four workers, 5 M edges took 14.6 s and 68 CPU seconds with our client, and 15.3 s and 70 with libcurl. Those are the means of eight
alternating runs each, which ranged from 11.8 to 17.6 s, and all had one digest. So libcurl may cost a few per cent.

We took it (commit 49917b3), because we no longer parse HTTP, drive a TLS handshake or speak to a relay, and a new connection takes less than half the CPU time.
It saves less code than we had hoped, about 400 syntax nodes with the simpler node. pycurl's own `select` stops at 1,024 descriptors, so a small `poll` loop is still ours.
With 1,500 connections open, a request took 95 µs.

Two costs remain. A large section arrives in pieces and is joined, so it briefly needs twice its size. And the client cannot cork its socket, which we have
**not measured on a real network**.

## The server stays

| Server, with pycurl as the client | CPU seconds a GB: put_table | read_sections | gather_rows | A request, µs |
|---|---|---|---|---|
| **Ours, on `http.server`** | 6.5 | 2.6 | 1.3 | 310 |
| gunicorn, with threads | 9.2 | 2.5 | 1.0 | 780 |
| Granian | 5.1 | 1.9 | 0.9 | 360 |

A production task asks 600 stores for each input, so gunicorn's cost for a request rules it out. Granian is as cheap as ours, or cheaper. But we found no way for it to tell the application
the client's certificate, which is how a reader is told from a writer, or to hand over a connection for a relay. The standard library already parses our requests,
so we only simplified what writes the replies.
