# An export on two cores

Exporting 15.8 M vectors took 45 to 50 s on 32 cores, and used about two of them. We tried our guesses on the run of `synth --edges 60e6`, with
`python -m benchmarks export`, on an idle machine of 32 cores.

| Guess | Trial | Result |
|---|---|---|
| The disk, or the syncs | As many bytes, written plainly and synced; an export to `/dev/shm` | 0.55 s against the export's 7.7 to 8.3; and 7.2 to 8.0 s. Wrong |
| PyArrow holds the GIL while it copies each page to a Python object | A file in memory as its sink | The GIL was held for 0.8 s in place of 2.0, for 1 M nodes with queries. But the export still took 7.5 to 8.2 s |
| Linux crowds the threads: `ps` showed 14 runnable ones on two cores | A core for each thread (997922f2) | Still under three cores busy. Removed |

Stacks of all the threads then showed what a profile of CPU time could not: many were waiting for the lock by which a folder's reads of sections take turns.
A part has hundreds of cells, each of which took two reads, and after each the lock's holder queued for the GIL behind all the others.
So we read a part's nodes at once, and timed the command on 15.8 M vectors:

| | Seconds | CPU seconds |
|---|---|---|
| Unchanged, once | 14.9 | 41 |
| One read for a part (a83268a3), once | 17.4 | 43 |
| That, and the file in memory (06341d5d), three times | 16.6 to 17.2 | 46 to 48 |

Neither gained anything, and both were removed. **The cause is still not known.** Nor is it known why the unchanged code took 15 s here and 45 before: the code
had changed meanwhile, and the machines vary.

Every variant used two to three cores, which points at something that one process shares, such as its page tables or the handing over of the GIL.
The next trial should be a pool of processes. By its CPU time, the export would then take under 2 s, besides their start.

## Processes

A large export on one machine now has a child process for each 600,000 nodes. On the lake of 300 M rows, whose export has 17 GB with its queries, e68e9f4f took 21.4 and 21.3 s,
where 6f955a3 took 35 and 58. It used 1.44 times the CPU time, much of it probably to start the processes. That is 0.8 GB/s, and we did not test whether the disk is now the limit.
