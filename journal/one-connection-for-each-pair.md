# One connection for each pair of machines

**The problem.** Every task process kept a connection to every store, and sent it a request for each input. In production that is 4,800 threads on a store, and 14 requests for each pair
of machines in an exchange. Making those connections cost a pair 50 ms of CPU time, or a machine 30 s, and they are made again every five minutes.

## The roofline

Measured on one core of a busy machine, on loopback.

| For a GB | CPU seconds |
|---|---|
| Plain TCP: sending; receiving | 0.45; 0.24 |
| With TLS, in Python's sockets | 0.85; 1.16 |
| With TLS in memory, and one system call for 256 KB | 0.79; 0.85 |
| A copy; XXH3; SHA-256, which only a put needs | 0.15; 0.05; 0.63 |

So a verified read cannot cost less than about 1.85 s a GB. A gather of 150 rows from each of 14 tables by each of 14 tasks is 3.9 MB, or **7 ms for a pair**.
A machine gets 2.3 GB from 600 stores, which takes a link of 1 Gbit/s 19 s. The link is the limit there, and what counts is the CPU time that tasks lose.

## Options

| Option | Verdict |
|---|---|
| An event loop in the store | It saves the threads, but no connection, handshake or request. A disk that hangs would stop the loop. Not built |
| One process reads and checks for all of a machine's tasks | 115,000 parts an exchange, at 11 to 39 µs each, in one interpreter. Not built |
| Tasks hand their connections to each other | The state of TLS cannot leave its process |
| **A multiplexer that passes whole requests and replies on, unread** | Taken |

Tasks hand all their requests over at once. The multiplexer asks 12 to 64 stores at a time, so the later tasks' requests join those that still wait. There is no timer to tune,
and the slower the link, the more is merged. It judges lateness and finds relays once for the machine. Each task still chooses the copies and checks every part.
The fork server starts it when a task first calls, and again if it has died. A task that hears nothing from it for 5 s reads directly.

## Measured

`python -m benchmarks exchange`, on 32 quiet cores, with one process for each store. Cells are CPU ms for a pair of machines, on both sides. Those for 32 stores are two runs, and for 600 one.

| Each part | Before, 32 stores | After, 32 stores | After, 600 stores |
|---|---|---|---|
| The first exchange, which connects | 48, 53 | 14, 14 | 13 |
| An empty section | 33, 29 | 9, 10 | 6 |
| 8 KB | 38, 39 | 12, 13 | 11 |
| One row | 80, 86 | 14, 15 | 13 |
| 150 rows | 57, 59 | 26, 29 | 23 |
| Requests; connections | 14; 8 | 4.5 to 5.7; 1 | 2.5 to 3.8; 1 |
| Seconds for all of the gather of 150 rows | 0.12, 0.13 | 0.19, 0.19 | 2.7 |

The old code's run with 600 stores ran out of time, nearly all of which goes on starting them. On a busy machine, with 40 stores, it cost only 14, 16, 22 and 29 ms for those four reads.
We take the difference to be a store's eight threads passing the GIL between idle cores.

**What it costs.** One more copy, and one core's worth of TLS for eight tasks: 0.85 GB a second. On links beyond 7 Gbit/s a large gather is therefore slower, as the last row shows.
A small fleet does without it, and so do a machine with one core and a read of a few large blobs. A gather is still three times its roofline. A warm store spends 15 µs on each part of it.

Keeping a request's files open took a section from 11 µs in a single task's request to 5 µs in a batch of seven.

## A store's threads take turns

Eight threads of one store process spent most of their time on passing the GIL. Each now holds a lock while it makes a chunk of sections or rows, and the others wait 5 ms at most, so a disk that hangs stops nobody.
With eight stores and no multiplexer, a store's ms for a pair fell from 32 to 14 for empty sections, 37 to 18 for 8 KB, 50 to 28 for one row and 45 to 35 for 150 rows. Those are medians of three runs.
Python's TLS still passes the GIL for each record that it sends. Encrypting a chunk in memory would end that.

## What failed

| Tried | Measured | Why |
|---|---|---|
| A task's puts go on in three threads while it computes (fe5f8534) | On 5 M edges, with each put slowed to a core's share of 1 Gbit/s, tasks waited 43 s in place of 40. With a bucket's delays they took 34.6 s in place of 35.9. Single runs | Tasks write at their end. The overlap must be with the *next* task, which takes more slots than cores, or a slot that is freed before the puts end |
| Only four large readings have the link at a time, so that those tasks compute while the others read (93d3e3fd) | 9.1 s in place of 9.0, on a link of 150 Mbit/s, with `--computing 1.6`. The link alone needs 6.6 s. Single runs | The first task gets ahead by itself |
| A store wakes for a put only once 128 KB have come (4b8ee0b1) | 3.8 CPU seconds a GB of scratch in place of 3.9 | |

Puts do not go through the multiplexer, since each is large and has one receiver. A task process keeps four connections for them.
