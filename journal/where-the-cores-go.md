# Where the cores go

A run of 4 B edges on real machines held 17.9 core-µs for each edge, and we could explain only two thirds of that. Receipts
could not tell us more. They give a task's wall time and CPU time, but not what it waited for, nor what else used its core.

## How we trace

Each task process logs every attempt in `task-costs.jsonl`: its CPU time, its time in the kernel's queue for a core, and the
same for its reads and its puts. A sampler on each machine notes what the cores and the processes did, twice a second.
`python -m benchmarks trace` joins the two, prints the tables below, and writes a file for Perfetto.

We first meant to draw the trace from the receipts, as part of `status`. But most receipts are deleted when a run ends,
attempts that lose a race have none, and the catalog would have to hold several more numbers for each of 160,000 tasks.
The price of a log on each machine is that someone must collect it.

## The account

Commit 7c47ac2 with that log added, on `synth --edges 1.07e9 --seed 5 --hub-share 0.01` in 256 partitions, so that tasks have
production's size. There were 16 virtual machines of 4 cores and 16 GiB, all with Zen 5 processors, each a store and a worker.
Their traffic goes through tunnels that use their cores. The run took 204 s, or 12.0 core-µs an edge. Cells are core-seconds,
and the smallest steps are in the totals only.

What the slots did:

| Step | Held | computing | storage calls' CPU | queued for a core | awaiting reads | awaiting puts | other waits | repeats | idle, tasks queued | idle at barrier |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| parse | 676 | 244 | 48 | 112 | 72 | 159 | 2 | 1 | 17 | 22 |
| number | 334 | 121 | 23 | 68 | 13 | 67 | 3 | 0 | 3 | 37 |
| route | 643 | 157 | 61 | 150 | 26 | 198 | 4 | 0 | 19 | 27 |
| collect | 968 | 344 | 57 | 195 | 37 | 144 | 15 | 0 | 3 | 170 |
| link | 97 | 17 | 45 | 13 | 4 | 5 | 0 | 1 | 4 | 8 |
| make_frame | 261 | 6 | 0 | 0 | 0 | 1 | 9 | 14 | 4 | 229 |
| vote-1 | 228 | 80 | 21 | 36 | 21 | 15 | 2 | 0 | 4 | 50 |
| vote-2 | 682 | 148 | 75 | 240 | 73 | 30 | 11 | 0 | 7 | 97 |
| vote-3 | 727 | 196 | 69 | 228 | 88 | 30 | 12 | 4 | 4 | 96 |
| assign | 359 | 60 | 43 | 68 | 18 | 101 | 2 | 0 | 4 | 65 |
| pack | 483 | 116 | 48 | 139 | 44 | 126 | 4 | 0 | 4 | 1 |
| train | 2,099 | 1,424 | 38 | 206 | 12 | 100 | 25 | 0 | 8 | 286 |
| find_neighbours | 180 | 33 | 28 | 54 | 31 | 30 | 1 | 0 | 3 | 0 |
| stitch-1 | 1,490 | 687 | 97 | 296 | 58 | 115 | 26 | 0 | 5 | 206 |
| stitch-2 | 1,318 | 595 | 93 | 274 | 60 | 112 | 24 | 0 | 4 | 157 |
| last_stitch | 1,523 | 645 | 100 | 297 | 69 | 152 | 28 | 0 | 4 | 227 |
| publish | 582 | 49 | 57 | 134 | 29 | 198 | 1 | 2 | 3 | 109 |
| rank_targets | 118 | 38 | 12 | 27 | 14 | 2 | 0 | 0 | 2 | 23 |
| All steps | 12,846 | 4,963 | 921 | 2,540 | 676 | 1,597 | 171 | 22 | 112 | 1,843 |
| Per cent | 100 | 39 | 7 | 20 | 5 | 12 | 1 | 0 | 1 | 14 |

What the cores did. The other programs are the tunnel and the virtual machine's own agent, in about equal parts.

| Step | Held | other programs | control | steal | iowait | idle | kernel | stores | tasks |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| parse | 676 | 82 | 9 | 9 | 5 | 157 | 24 | 98 | 293 |
| number | 334 | 40 | 3 | 9 | 2 | 65 | 11 | 59 | 145 |
| route | 643 | 96 | 9 | 21 | 5 | 131 | 28 | 135 | 218 |
| collect | 967 | 117 | 8 | 40 | 3 | 231 | 36 | 130 | 404 |
| link | 97 | 5 | 2 | 1 | 0 | 21 | 1 | 8 | 59 |
| make_frame | 262 | 4 | 2 | 1 | 0 | 235 | 0 | 3 | 16 |
| vote-1 | 228 | 19 | 3 | 5 | 1 | 65 | 5 | 32 | 99 |
| vote-2 | 682 | 113 | 6 | 52 | 0 | 127 | 26 | 135 | 223 |
| vote-3 | 727 | 111 | 7 | 54 | 1 | 132 | 24 | 133 | 266 |
| assign | 359 | 50 | 4 | 15 | 3 | 104 | 16 | 67 | 101 |
| pack | 483 | 80 | 5 | 23 | 2 | 79 | 20 | 101 | 174 |
| train | 2,098 | 108 | 20 | 39 | 3 | 351 | 35 | 120 | 1,423 |
| find_neighbours | 181 | 26 | 2 | 10 | 0 | 18 | 6 | 32 | 85 |
| stitch-1 | 1,490 | 156 | 13 | 59 | 2 | 284 | 43 | 149 | 784 |
| stitch-2 | 1,318 | 149 | 11 | 55 | 2 | 228 | 40 | 144 | 689 |
| last_stitch | 1,523 | 172 | 13 | 66 | 3 | 316 | 47 | 160 | 746 |
| publish | 582 | 91 | 5 | 27 | 4 | 193 | 27 | 127 | 107 |
| rank_targets | 118 | 6 | 2 | 3 | 0 | 37 | 1 | 22 | 48 |
| All steps | 12,844 | 1,429 | 125 | 489 | 37 | 2,809 | 390 | 1,663 | 5,902 |
| Per cent | 100 | 11 | 1 | 4 | 0 | 22 | 3 | 13 | 46 |

**Nothing is left over.** Tasks use 46% of the cores. The rest, by size:

1. **Idle cores, 22%.** Barriers are 14%: a step has four waves here, and ends with about half a task's length of idling.
   The other 8% are slots that wait for a put or a read.
2. **Moving bytes outside the tasks, 31%**: the stores 13%, the tunnel and the agent 11%, the kernel 3%, and 4% that the host
   took, mostly during the exchanges. With the 7% that tasks spend in storage calls, bytes cost as much as all the computing.
   The planner's rate for transport had been measured on loopback, which has no tunnel.
3. The coordinator, the workers' own processes and etcd together use 1%, and gaps in dispatch are 1%.

**Wrong guess:** we had suspected the disks and the stragglers. Waiting for a disk is 0.3%, and attempts that lost a race are
0.2%. These machines all had the same processor, so a mixed fleet may have more stragglers.

## The allocator

A fifth of the tasks' CPU time was in the kernel. glibc maps each array of over 32 MB afresh and unmaps it when it is freed, so the
kernel zeroes its pages every time. These are single runs, in this order, on the same machines, and all gave the same digest.

| Task processes | Slots | Wall, s | Tasks' CPU, s | Of that in the kernel, in `train` and the stitches | Page faults in those | Idle cores |
|---|---|---|---|---|---|---|
| As they were | 4 | 204 | 5,900 | 662 | 71 M | 22% |
| Huge pages | 6 | 179 | 5,440 | 629 | 3 M | 17% |
| Huge pages, and every array on a heap that is not trimmed | 4 | 168 | 4,750 | 263 | under 0.2 M | 22% |

**Wrong guess:** we blamed the number of faults. Huge pages removed 96% of them and only 5% of the kernel's time, because the cost
is in providing and zeroing the pages. Keeping the heap is what pays, so we chose the last row. Its price is memory: with four task
processes at rest, a machine had 8 GB in use. So a process gives its heap back after 10 s without a task. A receipt's
`peak_rss` now includes what earlier tasks left in the heap. The first row was also the first run on these machines, which
may account for some of its time.

## More slots than cores

We tried that again at commit 845833e, on 16 other machines of the same kind. Four slots took 129 s, six took 129 s, and four again
took 123 s. With six, the cores were still 28% idle, against 30%: the barriers grew, and tasks used 5% more CPU time. The comparison is
not clean, because a healthy machine was [wrongly avoided](slow-machines-and-dead-links.md) in the first two runs. We saw no
gain that would pay for the memory, so a worker still has one slot for each core.

In the run of 123 s, slots spent 31% of their time computing, 20% awaiting puts, 8% awaiting reads and 15% at barriers. So the
largest loss that is left is that a task waits for the remote copy of each output before it goes on.
