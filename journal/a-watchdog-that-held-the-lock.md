# A watchdog that held the interpreter's lock

**Problem.** On one machine of 32 cores, 300 M edges took [1.71 times as long as on version 0.2](against-baseline-and-peers.md), with only 1.26 times the CPU.

**Wrong guess: the disk.** Publishing and the export had slowed too. But a home in memory took 127, 125 and 119 s, against 133, 120 and 122 s on the disk.

That comparison gave the clue. A round of the stitch took 15 s whether its tasks needed 7 s of each core or 9. The tasks' own logs showed no straggler, and only about 15 of
32 slots at work. So something served one task at a time, in about 30 ms. `py-spy record --gil` on the driver put over half of its samples in psutil.

The [hang detector](blame-hangs-and-clocks.md) looks at every task that lasts over 0.2 s, and asked for the state of each of its threads. It does so in the thread that
also gives that slot its next task. With few cores, or longer tasks, nobody had noticed.

**The mend** (828d123) asks the main thread first, and the others only if that one is not running. The verdicts are the same. We did not try looking less often, which would have changed them.

| `synth --edges 300e6 --seed 103`, alternately | Wall s | CPU s | The second round of the stitch, s |
|---|---|---|---|
| Before, 11aee8e | 135, 138, 133 | 2,951, 2,805, 2,731 | 15.4, 16.5, 15.2 |
| After | 114, 89, 92 | 2,875, 2,405, 2,478 | 10.7, 6.8, 6.8 |

The medians' ratio is 0.68. The first run after the mend shared its host with others. All six gave one digest, and a Recall@20 of .260.
The README's table and the nights on real machines are from before it. Why the export takes 23 s and no longer 13 is still not known.
