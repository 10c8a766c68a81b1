# The real night

**Problem.** Production's size, 2.1 B nodes and 40 B edges, had only ever been projected. This entry has every large run up to then, and the other entries have the changes
that they measure. All graphs are `synth --seed 5 --hub-share 0.01`, so the hub has 40 M edges at a tenth of the size and 400 M at full size. They were generated straight into storage.
The machines were virtual, with 4 GiB a core and AMD Zen 5 processors on those that we checked, and their network runs through tunnels that use the machines' own cores. Every time is taken from outside, around `graphquilt run`.

## A tenth: 4 B edges on 60 machines of 4 cores

These ran on the same machines, in this order. One more run, between the second and the third, was [an experiment with the bias](the-bias-in-a-huge-graph.md).

| Code | Fresh, s | The next night, s | Own recall |
|---|---|---|---|
| fa603ca, with a bolder brief night | 128.5 | 42.4 | .082, .074 |
| 5e38b48 | 191.1 | 134.5 | |
| The same as the first, with the bias mended | 122.0 | 41.3 | .222, .219 |
| 5e38b48 | 195.7 | 139.6 | |
| 8904ba4, which also puts in the background | 124.5 | 44.1 | The same digests as the third |
| **New median over old mean** | **0.64** (aim 0.65) | **0.31** (aim 0.4) | |

The fresh night meets its aim with nothing to spare: its worst run is 0.67 of the old code's best. An outside test had measured 299 s for the same old code on other machines, so only runs that alternate can be compared.

## Full size: 250 machines of 4 cores

Commit f861424, with three more machines for the catalog and the coordinators. Each row is a single run.

| | Seconds | `verify` | Aim | Own recall |
|---|---|---|---|---|
| Fresh | **394** | 5.6 s | 720, verified | .229 ± .008 |
| The next night, with three crashes | **165** | 5.5 s | 360 | .224 ± .008 |

- Both published 2,113,262,537 vectors, which is the generator's count of nodes. At 300 M edges the score was .234 ± .008, a few commits earlier and with the same trainer and bias.
- A machine lost power at 20 s and another at 120 s, and the leader was killed at 70 s. Each came back 15 s later. The stores were on a disk that keeps unsynced writes through
  such a loss, so torn scratch was not tested here. There was no calm run of that night with which to compare the digest.
- No machine's disk grew by more than 14 GB, both inputs and both runs included. At least 2.8 GiB of each machine's memory stayed available.
- The fresh night's stages took: index 103 s, frame 25, cut 54, pack 56 (partly beside training), train 43, stitch 108 and publish 22.
- A third of the cores were idle. Slots spent 22% of their time computing, 18% awaiting puts, 13% awaiting reads and 18% at barriers. So moving data is still the larger cost.

## A tenth on 600 machines of one core: missed

The aim was 0.6 of the time on 60 machines of 4 cores, which is about 75 s. One run of commit f861424 took **425 s**, of which 403 passed before it was published, and gave the same digest as on 60 machines.
It has been tried only once.

- The tasks used about 24,000 CPU seconds, against 11,000 on 60 machines. The steps that do little but talk grew most: `number` from 460 to 1,810, and `address` from 70 to 310.
- Every task sends a request to every machine, each process holds a TLS connection to each, and here one core must also run the store and the tunnel.
- Even the frame's tiny steps took 2 to 3 s each, against 0.3, and the single task `choose_questions` took 8 s.
- Half of the cores were idle, and slots spent only 6% of their time computing. The leader gave way four times to a standby that reached more storage nodes.
  The logs also show 2,200 raced tasks, and a machine was avoided 59 times. Those rules were tuned on 60 machines, and seem to misfire here.
- The test network is known to delay the first packet to a peer above 256 machines, and by the end one machine had lost most of its links. We have not told that apart from our own costs.

The next things to try are calmer rules for giving way and for avoiding machines, fewer storage nodes than workers, so that a task has fewer machines to talk to, and merging parts by machine.

## A slow link

With one of 60 four-core machines held to 10 Mbit/s, 300 M edges took 22.7 and 24.6 s, against 16.5 s. That is 1.4 and 1.5 times, and the aim is 1.3. The cost is a fixed 6 to 8 s for noticing the
machine, which each run pays anew. On one-core machines, where the run takes 60 s, it was 1.08 times.

## The export

The largest export that one S3 server's disk could take was 31.7 M vectors, or 17.2 GB in float32. From 13 machines of 4 slots to SeaweedFS it took **43 s**, in one run.
That is 0.74 M vectors a second, against the 0.23 M that an outside test measured for one client of commit 5e38b48. The fleet used only 62 CPU seconds, so the single server was probably the limit.

An earlier try, from 60 machines to a server with 16 GiB, failed. The server buffered the 240 uploads and ran out of memory.
The export kept retrying and was never marked complete, as it should. But it has no limit on uploads at once, which a small server needs.
