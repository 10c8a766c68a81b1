# k28: one slow store holds up a night

**Found by** a review of the project's own records. [On 240 machines](../where-a-fleets-time-goes.md#240-machines-again-27) five stores were late some 900 times, and nobody had ruled out a wait of our own.

**What we ran.** Ten nodes of 6ea31494, each in its own network namespace: three catalog members, four stores, and three workers of one slot. Each night was a fresh run of `synth --edges 500000` in 16 partitions, with 222 tasks.
One store had its packets delayed or its process paused. The nights ran in this order, once each, on four shared cores of a very busy machine.

| That store | The night, s | Paused, s | Requests logged as late |
|---|---|---|---|
| Is sound | 19.8, 21.6 | | 0 |
| Has a round trip of 0.05 s | 37.7 | | 0 |
| Is sound | 21.1 | | 0 |
| Has a round trip of 0.4 s | 95.5 | | 2 |
| Is paused for 1 s in every 2 | 45.1 | 22.9 | 0 |
| Is sound | 31.7 | | 0 |
| Is paused for 3 s in every 6 | 36.5 | 18.5 | 15 |
| Is cut off | 40.8 | | 6 |
| Is sound | 28.8 | | 0 |

Every night was published, and `verify` then found two sound copies of everything.

- **Pauses cost about their own length, or less.** Against the sound nights on either side, 22.9 s of short ones cost 13 to 24 s, and 18.5 s of long ones 5 to 8.
- **A delay costs a few round trips for each task.** The two nights lost 340 and 185 round trips, and a slot has 74 tasks. That fits a read and a write on new or kept connections, though we traced no request.
  Eight times the delay cost only four and a half times as much, so we saw no sign of a timeout that it sets off.
- **But a store that is slow, and not quite late, costs more than a dead one.** A request turns to another store only after 2 s (`Timing.late`), and a store that answers sooner is never avoided.
  With 0.4 s, two writes happened to be late. The next three stages then took about twice their usual time, where the others took ten times.

**Fix.** None. We found no wait beyond what the store's delay explains. Going round such a store takes reads that overtake it, which 16b6d4a6 removed, and the same for writes. That is a design for speed, and needs a trial on a fleet.
A cluster this small cannot say why the 240 machines were slower than before, so a regression there is still not ruled out.

**Test.** `test_reads_go_round_a_store_that_is_always_slow_and_never_late`, an expected failure.
