# Last night is the frame, and only changes travel

**The problem.** A continued night linked all its landmarks again, took six steps to place the few new ones, trained every settled node alone for 11 epochs at a sixteenth of the speed, and gathered every neighbour four times.

Costs are of `python -m benchmarks chain --edges 10e6`, with 16 partitions. Takeover, market and spoiled are of `python -m benchmarks changes` on gowalla. All are single runs on a busy machine.

## The middle rounds gather only changed rows

The first gather is a step of its own, whose output has one copy, on the disk of the machine that will use it. If that is lost, it is gathered again from the saved partitions.

| | Before | After |
|---|---|---|
| Bytes a row in the first three rounds | 51.6 | 30.4 |
| Takeover | .475 | .465 |
| Online Retail; Beauty, by `forecast.py` | .1172; .1405 | .1165; .1406 |
| Recall of a spoiled partition's accounts, one night later; it is .0557 in a fresh run | .0605 | .0588 |

Writing and reading that copy costs about 0.02 CPU µs a row. Fewer rounds were not tried again: they had scored .36, .15 and .02 on the takeover.

## No links, and settled nodes wait

One step lays out last night's vectors of the landmarks, and waits for no other task. A landmark that is new or displaced is simply no anchor.
The links had also been the gate's evidence. In their place a partition holds out 64 of its own settled nodes, starts them like new ones, and asks whether training brings them back.
That tests the trainer itself, which placing an anchor by its links did not. Sound partitions of gowalla score .11 at most, and every damage in the tests still fails.
By `python -m benchmarks gate --night 1`, the worst sound error is .16 on three real graphs and .45 on the 15 awkward shapes, and a damage passed only where it changed no vector.
A second attempt trains the settled nodes too, since they may be what is wrong.

| With the kept cut | 11 epochs alone | 4 |
|---|---|---|
| Takeover, seeds 0 and 2 | .466, .429 | .463, .427 |
| A new market with 6% of the accounts; it is .177 in a fresh run | .196 | .194 |
| Online Retail; Beauty | | .1183; .1403 |

One night after a partition was noise, its accounts have 93% and 99% of a fresh run's recall, for two partitions. Gathering every row in every round gives 98% and 100%, and cutting anew 99% and 90%.

We expected a new market to suffer without a frame, and had planned a single task to diffuse the new landmarks. It does better than in a fresh run, so that was not built.
The epochs hardly matter, because the stitch begins by moving each touched node to the mean of its neighbours.
A night that cuts anew still links and diffuses, since it needs the links for its seeds.
