# A refresh is a night without most of its arcs

**The problem.** `--incremental` was a second pipeline of 800 lines, with its own cut, its own training and three steps that placed what that training could not see.
It had no exchange, so it scored .05 on the referee's takeover, where a night scored .475. It also published the new signatures, so the next night took those accounts for unchanged, and scored .28.

Scores are of `python -m benchmarks changes` on gowalla in 16 partitions. CPU times are of `synth --lake` with 10 M rows, on a busy machine.

## The design

A partition owns all its nodes, as on a night, but only the stale ones have arcs. Every step from `pack` on is then the night's. Training alone leaves settled nodes where they were,
so the saved partitions hold last night's vectors, and the first gather needs no other source.

The other option gave a partition only its stale nodes. It would write fewer rows in each round, but it needs a second table of last night's vectors, a second kind of address, and its own publishing. It was not built.
The price is that a refresh saves 64 bytes for every node, and writes as many in each early round.

## Takeovers

| The four rounds, seed 0 unless stated | Takeover |
|---|---|
| A night | .463 |
| The night's phases, among the changed nodes | .270 |
| ... with twice the epochs; nine times the negatives; batches of 128; every touched node in every round | .276; .285; .270; .271 |
| ... with arcs between changed nodes weighing 2.6 times as much in the middle rounds; 6.3 times | .358; .394 |
| ... 2.25 times, and a last round at under half the learning rate | .454 |
| Only that gentler last round, seed 2, where a night has .430 | .227 |
| **Twice, the gentler last round, and two epochs a round** | **.479**, and .441 with seed 2 |

We guessed that exchanging rows would be enough, and then that the few moving nodes shared poor negatives. Both were wrong. On a night, an account's old neighbours follow it part of the way, and in a refresh they hold it back.
The extra weight stands in for that. The last round has the true weights, and must be short, or it undoes the rest.

## Ordinary change

With `forecast.py` on Online Retail, where each of eight days is a refresh:

| Seeds 0 and 1 | Recall | ... of new items |
|---|---|---|
| Full nights | .1176 | .089 |
| The old refresh | .1169, .1183 | .108, .110 |
| The first round blends every touched node into its neighbours, as on a night | .1150, .1142 | .082, .078 |
| ... with four epochs a round; or without the extra weight | .1163, .1157; .1151 | .086, .080; .086 |
| **It blends only the changed ones** | .1174, .1165 | .098, .091 |

The old refresh was better than a night at new items, and we did not find out why. Blending less leaves the takeover at .477 and .443. It costs the benchmark's `growth`, which ranks by cosine alone:
.097, against .109 with the blend and .103 on a night. We went by the real log.
After 23 refreshes of a lake of 2 M rows, with the blend, the run's own recall was .222, and that of a night on the same rows .225.

## The next night

A refresh publishes a *baseline* for each node that has been rewired since the last full night: its signature and degree on that night. Later runs compare with both.
The night after a takeover then scores .490 and .460 with seeds 0 and 2, where it had scored .282 and .256. With the edges spread over six refreshes it scores .493 and .462, where it had scored .235 and .221.

## What the old tests found

- With touched nodes moving only in the last round, a node kept a trace of an erased edge: .351 against a twin's .286. They now take part in the first round too.
- A new chain of 20 nodes is scattered over the partitions, and neighbours swapped places in every round, down to a cosine of .15. Taking back half of each such move mends it.
  Doing so for all changed nodes cost a new market 7% of its recall (.194 to .181), so only nodes with up to three arcs do it (.187). A night had the same flaw, and has the same cure.
- With 84 touched nodes in four clumps, a shuffle scored .81 by luck, and passed. The last round of a refresh now has half the threshold for its witnesses.

## Cost

An hour's rows touch 2.3% of the nodes, which have 7% of the arcs, and change 0.3%. Training and the stitch then take 0.24 CPU µs a row of the whole graph. Under a twentieth of that is the epochs.
The rest is paid for each partition: reading and writing its tables, drawing negatives, and the gate.

At bb42f9aa, on a busier machine, a whole refresh took 2.1 µs a row, of which those steps took 0.28. A night took 2.9, and had taken 7.3 at 162af8d. So the aim of 0.06 of that old night is missed fivefold.
Most of a refresh is passes over all the kept arcs and all the nodes, before and after training. A smaller graph for the middle rounds would save about 4% by arithmetic, and was not built.
