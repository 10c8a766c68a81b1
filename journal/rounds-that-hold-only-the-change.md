# Rounds that hold only the change

**The problem.** The stitch of a continued night took 0.94 µs a row on the lake of 5 M rows on which it was tuned, and 2.5 on one of 88 M. Training, the stitch and publishing had to go from 20, 218 and 78 CPU seconds to 15, 90 and 45.

## What grew

Single tasks were replayed from a third night of 44 M rows in 64 partitions, which are as large as those of 88 M. Such a partition has 40,000 nodes, and a halo of 220,000 to 280,000 rows.
That explained 1.35 µs. We guessed that memory traffic on 32 busy cores was the rest. **It was mostly the temperature,** which only the times of each step at the full 88 M showed: round 2 took three times as long as round 1.

A fresh night of 44 M rows ends at 0.1195, and the next night asks for 0.109. That is just under the tenth at which all nodes were woken, and at 88 M it is evidently just over. We did not log the wishes there.
The wish is biased: finished vectors lie nearer to their neighbours than those of an early round, for which the formula was tuned. When we forced the change at 44 M, round 2 trained everyone at 0.109, and then asked for 0.118.
So the last round went back to about last night's temperature, and the next night could begin as this one had. Our first fix, to settle the change on the night after a fresh one, only provoked that.

Now a graph must ask for a fifth less before it is cooled, and then goes halfway. The temperature changes at most once in a night, so no such cycle can last, however large the bias grows.
The bias itself remains. A baseline of the finished vectors' wish, kept in the manifest, would end it.

## The choice

Changed nodes are a tenth of a partition, and have a twentieth of its arcs. Strain wakes twice as many, but those are mostly leaves, which one round places.
So the early rounds train only the changed, the forgetting and their bystanders, and gather only those nodes' neighbours. Strain wakes the others in the last round, which gathers the rest of the halo and is the only one to have it all.
No halo is stashed. A row that training alone has changed against the forecast is sent like one that has moved, so `vouch` and its barrier went: ten are left from training to the end.

## Each change by itself

These are ms for one partition, on a machine whose load was twice its cores. They vary by a fifth.

| Change | Before | After |
|---|---|---|
| Early rounds for the change only, and no stashed halo: the gather and three rounds | 790 | 630 |
| Close rows are copied from the map, once `MADV_POPULATE_READ` has brought their pages in: one gather | 60 to 90 | 8 |
| Half the negatives for the last round, and three epochs for four: its softmaxes | 78 | 32 |
| No smoothing for nodes with 64 edges or more | 19 | 16 |
| The turn is a multiple of the identity, plus a rest in bytes: three turns and the check | 50 | 21 |
| A judge's query is rounded to seven bits, so no score is worked out twice | 60 | 41 |
| A seal is a sum of products, and not a chain of hashes | 5, twice | 1, twice |
| The last round publishes the memory, and the next night turns it | 11 more bytes a row | Not timed alone |

## All together

2f57ed43 and this took turns on an idle AMD EPYC of 32 virtual cores, through the command, on nights 3, 4 and 5 of `synth --lake --edges 100e6` with `--window 26d`. **The fix of the temperature came after this run, and was not timed at this size.**

| CPU s | 2f57ed43 | Now | Aim |
|---|---|---|---|
| Train | 23, 22, 20 | 16, 17, 19 | 15 |
| Stitch | 232, 235, 228 | 98, 189, 99 | 90 |
| ... its rounds, on night 3 | 21 for the gather, 23, 68, 120 | 19, 18, 62 | |
| Publish | 80, 81, 83 | 66, 68, 66 | 45 |
| The fresh night's stitch; publishing, once | 305; 79 | 250; 64 | |
| The night's own recall, on 2,200 edges | .2376, .2338, .2377 | .2312, .2338, .2299 | |

Night 4 is one that woke everyone. So did all three of 2f57ed43, which may be why its recall is higher. e68a9a18 has .2315 on night 3. Turning the memory now counts under `pack`, where `read_last_night` has grown by about a second.

## Quality

Tuning used Gowalla's validation split with the seeds 10 to 12, and a lake of 3 M rows with the seed 21. The table has other inputs.
The lake has 2 M rows in 8 partitions and a window of 20 days. Its score is the Recall@20 of the next day's new views, by queries and biases. One night's varies by about .001.

| | e68a9a18 | 2f57ed43 | Now |
|---|---|---|---|
| Lake, seed 31: nights 1, 7 and 30 | .1619, .1597, .1606 | | .1613, .1577, .1598 |
| ... mean of nights 1, 2, 6, 7 and 28 to 30 | .1626 | | .1624 |
| ... the runs' own recall, mean of all 30 | .2457 | | .2421 |
| `benchmarks changes` on Gowalla, seeds 0 to 2: takeovers | .461 | .498 | .495 |
| ... a new market | .0884 | .0881 | .0946 |
| ... growing accounts | .1007 | .0969 | **.0944** |
| ... a spoiled partition | .0531 | .0593 | .0564 |

The lake's seventh night is 1.3% lower, and the mean 0.1%. The runs' own recall, of every relation, is 1.5% lower. This is one seed, before the last change to the temperature's rule.

- **A new market wanted less training alone, not more in the stitch.** In tuning it had .073 with eight epochs alone, .084 with four and .093 with two. Its scattered pieces each find a shape of their own, which the stitch must undo.
- A fourth round gave it as much, from .078 to .091, for a barrier. Starting changed nodes among their neighbours again in round 2 gave .006, and stays. In round 3 as well, it lost .013.
- **Growing accounts are not won back, and are lower still.** More epochs, more negatives, more rows sent, and waking their neighbours in the early rounds each changed nothing. Waking at a strain of 0.06 gave 1.3% in tuning, so the bar is now 0.075.

## What failed

- **Prefetching for the kernel's copy.** The cost of `pwritev` is for each row's call, at about 150 ns, and not its cache miss.
- **Half the negatives in a graph that stands still.** Rings then keep a cosine of .9985 for a week, where .999 is promised, and a smaller step hardly helps. So they are halved only as the share of rewired nodes rises to 0.3.
- **Meeting halfway for all changed nodes** took the market from .078 to .067. Starting nodes with three edges or fewer twice parts new chains.
- **Skipping the turn while it is slight.** It is never slight: 4.5 degrees in one night of the lake.
- Keeping the squares in Jacobi's method gained nothing, and a table of 32-bit slots for `renumber` only 2 ms.

## What stands in the way

- **Publishing is products.** The rivals and the judges are 110 M pairs for a partition. With VNNI a pair costs 0.5 ns at best, and the EPYC above has none. Only fewer questions and judges would halve it, and they are the run's own score and lifts.
- **The last round is spread thinly.** Of 250 ms: 32 in softmaxes, 63 in batches and pulls, 45 to gather and unpack the halo, 33 for the queries, 25 to read, 30 to write, and the rest in smoothing, poses and checks.
  An early round trains for 20 ms of its 70. The rest reads the whole memory and graph, and clears a table for the whole halo.
- **Bytes.** The aim was 35 a row. The two further copies of the vectors, the queries and the memory alone are 52. Every node gets an epoch and is turned, so no row is as it was, and nothing can be shared with last night's run.
- The directory is still written whole, since the cells, and so the rows, are new each night. It takes 4 s.
