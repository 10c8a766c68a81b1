# A machine that lost packets slowed every run fivefold

**Who found it.** The recorded histories, or whoever followed them up.

**How it showed.** Three machines held every role, and the leader lost a fifth of its packets. No run got through in 120 s, which broke the outside check's `runs_get_through_one_fault` on seed 3. The same loss on another machine took 96 s.

**Cause.** Nothing failed, so nobody was blamed. Each of a run's steps waited a second or two for TCP to send something again: to the scheduler, to a task on that machine, or to its store.

**Fix.** `cluster/handicaps.py` reads the kernel's count of segments that were sent again, which busy cores do not raise. We saw 0.1% on sound machines under load, 5 to 19% on the lossy one, and under 5% on its peers but for a moment.
A machine is *lossy* at 6% over six seconds, if that is twice what the standby or the median machine has. A lossy leader is relieved after six more seconds, unless a task has run for a minute, and ever more rarely if that does not help.
A lossy worker or store rests for 30 s at a time, so its store is used last, and `cluster status` names it.

On cores that were five times overbooked, the two faults then took 72 s and 40 s. With the relief alone, the first took 97 s. The same loss on a store that was no worker took 103 s until it was used last, and then 72 s, on cores that were busier still.

**Test.** The last six tests of `tests/cluster/test_relief.py`.

**Cost.** A worker whose own link is congested may be rested too; at most half of them rest. That was not measured on real machines. The leader asks up to eight stores every 2 s that are no workers. Someone else's Dask or Ray, and nodes that share one network are not judged.
