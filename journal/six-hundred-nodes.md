# Six hundred nodes on real machines

**The question.** Stand-ins on one machine show that 600 nodes form. They share a kernel and a loopback, and run no task. Do 600 real nodes form within a minute, with one election?
Do they then run a fresh and a continued night while machines crash and the leader dies, with a calm night's digest, and come back from a power cut?

The smallest fleet that answers it has three nodes on each of 200 machines of one core. Six such machines rehearse the scripts first.

## What they showed

The code was that of 2267d22a. Four machines of two cores held the catalog and the coordinators, and the 600 stores and workers lay in ten zones. Traffic passed through tunnels that use the machines' own cores.
The lake was that of `benchmarks fleet`: 315 M rows with UUIDs, 16.4 M nodes and 128 partitions. Each figure is of one run. It all took 78 core-hours.

| | Result | Before |
|---|---|---|
| All start at once, with empty disks | All ready after **52 s**, with one election | Never |
| A fresh night. A machine lost its power about every 9 s, 32 in all, and the leader's once | 325 s | |
| The next night. Likewise for its first 170 s, 16 in all, and the leader's once | 288 s. It read 11 of 342 splits | |
| The leader's death | Its successor drove after about 4 s and 6 s, with one election each | 32 s and two, on 200 nodes |
| All lose their power at once | All ready after **49 s**, but with **two elections** | |
| The second night again, calm | 212 s, and **the same digest** | |
| A reader, through the second night with faults | 1,750 lookups, with no error or changed answer. The median took 48 ms | |
| `verify` | Three sound copies of all 66 GB, in 17 s | |

The second election came as a standby took the leader for cut off from the stores, which were still starting. That was mended afterwards, and shown only in a simulated test. The fresh night was not repeated calm.

**The nights are slow.** 315 M rows on 600 nodes took longer than 1.3 B had on 200 (192 s). The calm night's tasks used 2,000 CPU seconds, which is ten for each core, and the median core was a fifth busy when we looked.
Every gather goes to 600 stores, and 128 partitions leave most slots empty. No table of phases was taken.
