# Training where the graph changed

**The problem.** On a lake in which 4% of the rows are new, training and the stitch took 462 of a night's 830 CPU seconds, and sent 3.8 *gathers*, or copies of every halo.
Every node was trained in four rounds, and steadying then threw most of that away. Every node with other edges counted as forgetting.

**The choice.** A continued night has three rounds. Only nodes that have changed, are forgetting, or are under *strain* are trained in all of them, and the others get one epoch.
The halo is gathered once, and after that a row is sent only if it has moved. [The formulas](../docs/formulas.md#a-continued-night) have the rules.

The figures are single runs of the steps in one process, on a machine whose load was two to four times its cores. Times are CPU µs a row, for reading last night, training and the stitch.
They vary by a quarter, so only runs that were made side by side are compared. "Before" is e68a9a18. A recall of the lake varies by about .001 between equal runs.

## What it gives

| Scene | Score | Before | Now |
|---|---|---|---|
| Lake of 3 M rows, 8 partitions | µs | 2.7 | 1.1 |
| | Gathers | 3.8 | 1.13 |
| ... night 1, 7 and 30 | Recall | .2411, .2422, .2440 | .2395, **.2378**, .2431 |
| ... night 8 † | Recall | .2427 | .2429 |
| ... five days in one night, twice † | µs; recall | 2.8, 2.7; .2416, .2416 | 1.7, 2.0; .2399, .2417 |
| Gowalla grows, night 1 and 4 | Recall | .1849, .1888 | .1857, .1895 |
| Gowalla's validation split slides with no dates, night 1, 7 and 30 † | Recall | .1905, .1931, .1946 | .1895, .1921, .1953 |
| Online retail, 14 nights; beauty, 12 † | The next days' recall | .1177; .1416 | .1191; .1434 |
| Gowalla, 64 partitions, after ten nights | Recall | .1912 | .1908 |
| Takeovers on Gowalla, three seeds | Fellows | .45 to .48, on other seeds | .462, .509, .514 |
| Accounts erase a fifth of their edges | Share that comes back in a top 20 | .116 | .121 |

† With an earlier bar of 0.15 for waking, a quiet step of 1.2 and four early epochs. Tuning used Gowalla's validation split, and the same lake as above.

**The lake's seventh night is 1.8% lower, where the aim was 1%.** It fitted a bias of 0.138 where e68a9a18 fitted 0.121, and the eighth night is level. Whether that is the cause was not shown. [Other seeds](#other-seeds-a-peak-day-and-a-rewritten-lake) do not have the loss.
**Nodes that change greatly are served a little worse on that night.** In `benchmarks changes`, with one seed, a new market's accounts have a recall of .0429, where they had .0458, and a fresh run gives .0499.
Accounts that gain many edges have .0943, against .0985 and .1008. They now get 10 epochs of the stitch and not 16, which is the likely cause, and was not tested.

## Other seeds, a peak day and a rewritten lake

This is 7b5bbc9e against e68a9a18, through the command with one worker, on lakes of 3 M rows in 8 partitions that had no part in the tuning. The score is the referee's Recall@20 of the next day's new views,
for the 14,000 known shoppers of each lake who have any. The difference is paired by shopper, and its standard error is given. CPU seconds are of all the command's processes, of which about 11 are outside the tasks.

| Night | Seeds | Recall before | Now | Difference | CPU s before | Now |
|---|---|---|---|---|---|---|
| Fresh | 11 to 13 | .1521 | .1524 | +0.2% ± 0.2 | 40 | 40 |
| 1 | 11 to 13 | .1533 | .1527 | −0.4% ± 0.3 | 39 | 32 |
| 7 | 11 to 13 | .1506 | .1506 | 0.0% ± 0.3 | 31 | 25 |
| 8, which erases a few shoppers | 11 to 13 | .1539 | .1534 | −0.3% ± 0.3 | 41 | 35 |
| 12, with five times the traffic, after a fresh night 10 | 14 | .1508 | .1503 | −0.3% ± 0.6 | 38 | 33 |
| 13, with every day rewritten as one file | 14 | .1561 | .1545 | −1.0% ± 0.6 | 32 | 32 |

- **The seventh night's loss does not repeat.** The seeds differ by +.0010, +.0001 and −.0011. A loss of 1.8% would be five standard errors away.
- **A small loss is likely,** since no continued night is above zero. The runs' own recall, which covers every relation with only 2,200 edges, is 0.5% lower over nights 1 to 8, and 1.0% to 1.2% lower on nights 2 to 4.
- **The rewritten lake is level in cost, and its recall is at the limit.** One seed cannot tell that from no loss. Its stitch takes 2.7 s in place of 6.3, and its index 11.6 in place of 7.2.
- Each cost is of one run for each seed, on a machine whose load was two to four times its cores. Like nights differ by a fifth there.

[The floors](../docs/quality.md#the-floors) of gowalla, its few landmarks, gowalla-14, yelp, blogcatalog and the market of 20 M edges were measured again on a fresh night, and no score moved by more than .0014.
The market of seed 41 misses `link` as it did, with .7091. Beauty's forecast has .1441 over twelve nights. The rest were not run.

## Each change by itself

| On a lake of 5 M rows | µs |
|---|---|
| A fresh night's stitch, for scale | 1.9 |
| Awake and quiet nodes, one gather, no steadying, in four rounds | 1.35 |
| Three rounds. The fourth gave .0005 of recall on Gowalla, and nothing for takeovers | About −0.14 |
| One kernel for smoothing, one for cosines, tables that are not cleared, and a faster unpacking that came with them | −0.27 |

On the lake of 3 M, waking every node costs 1.56 against 1.05, so the rest of the gain is from the round, the gathers, the guards of erasure and steadying.
Sending every awake row in both exchanges doubles what is pushed, and changed recall by no more than its noise.

## Strain, in place of a sketch of the edges

The prototype kept a sketch of each node's neighbours, and passed the distances of hot nodes along the arcs. That sees no weights, no spoiled vector, and no change that takes weeks.
A pose costs the same 16 bytes and one pass over the arcs, and sees all of them. Noise cancels in a mean, so woken nodes may wake others without waking everyone.

So no schedule is needed against staleness. On the lake's eighth night, with the bar at 0.15:

| Besides strain | Recall | µs, mean of the nights | Rows pushed, in gathers |
|---|---|---|---|
| Nothing | .2429 | 1.16 | .16 |
| Every node is woken each week | .2424 | 1.22 | .13, and .86 on that night |
| A seventh of them each night | .2428 | 1.18 | .24 |

On the fourteenth night they had .2448, .2456 and .2459, which is within the noise. The temperature stays until the graph asks for one a tenth away, and then all are woken. On the lake and on Gowalla the wish stayed within 3% for 30 nights.

## What failed

- **One epoch does not make a bystander forget.** The trace lies along directions that hardly resist, so a fifth of the erased leaning came back. Training the bystanders hard left .09 of it.
- **But then rings wander.** In an undated market a quarter of the nodes lose an edge each night, nearly all are bystanders, and rings kept a cosine of .86 after a week, where .97 is promised.
  Smaller steps gave .92, taking back the neighbours' mean move .93, and sparing nodes that lie near their neighbours .89. Putting the bystanders back, with a slow epoch, gives .99.
- **Putting them back flatters the tests of erasure**, as steadying did: those subtract the kept products' vectors, which have the trace again. Without steadying, e68a9a18 scores .13 there, and with it .02.
  The share of erased edges that come back in a top 20 is the fairer figure. It is .16 with no work on the bystanders, and .06 on a fresh night.
- **A quiet speed that follows strain steeply feeds itself.** With a factor of 25, rings kept .995 in a graph that stood still. Below a step of about 0.15, eight bits round the epoch away.
- **Three rounds part a new pair**, if the leaf goes only halfway while its centre waits, and new chains if nothing meets halfway in the last round.
- **The extra weight between changed nodes is needed to the end.** With 1 in the last round takeovers fall from .54 to .38, and the lake's seventh night gains .002 of recall.
  Giving it only to nodes with eight edges, or with four changed neighbours, won none of that back.
- Two quiet epochs gave .001 on Gowalla and nothing on the lake. More smoothing gave nothing.

## What stands in the way

The aim was a fifth of the old cost, and this is two fifths. Of 0.94 µs on the lake of 5 M, roughly:

| Softmaxes, steps and their batches | Reading, checking and writing blobs | Training alone, with its gate, besides those | Smoothing, poses, tables and tests |
|---|---|---|---|
| .36 | .33 | .12 | .13 |

One epoch for every node, smoothing, and one read and write of the memory cannot take under about 0.35. Each round unpacks the whole partition and its halo to train a quarter of it,
and the memory is written three times. Going further needs rounds that hold only the awake nodes' arcs, and a memory that is patched in place. A fresh night gains only the kernels.

## A test of the score that measured something else

`test_the_newest_edges_do_not_give_themselves_away` bounded the mean cosine between a query and its held-out target by 0.06. On a continued night it rose from .052 to .083.
But the cosine with any other basket's target rose alike, from .040 to .071. So what a basket gives away is .012 in both versions, and the test now bounds that by the same 0.02.
The rise itself is real. That day adds four edges to every shopper, and the shorter early rounds leave more of a common direction. With five epochs in place of three it is .033.
A second reader found the new bound about 5% looser on leaks. The common direction now has a bound of its own, 0.08, which the old night would have passed with more room.
