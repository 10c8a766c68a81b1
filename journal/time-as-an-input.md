# Time as an input

**Problem.** Asked what customers buy next, we scored .085 on a real purchase log, where ALS with recent sales scores .116, and we
never offered a new product. The run's own score there was .26. A prototype, outside the pipeline, had reached .114.

We tuned on earlier days than `benchmarks/referee/forecast.py` is scored on: seven fresh runs of Online Retail from day 150 to 230, with
20 days ahead, and three of Beauty from day 60 to 72, with 6. Figures are Recall@20. Differences under .002 mean little.

## The formulas

| | Retail | Its new items | Beauty |
|---|---|---|---|
| No time | .112 | .000 | .126 |
| The bias from sales that halve in 5 days | .141 | .083 | .132 |
| ... and the query plus the unit mean of the latest items, as in the prototype | .131 | .080 | .134 |
| ... **or plus their plain mean, and scaled back to unit length** (commit 96096fc) | .142 | .086 | .141 |
| The same with a half-life of 2 days; of 15 | .142; .137 | .173; .016 | .131; .143 |
| A power of the age in place of a half-life, at best | .142 | .078 | .141 |
| A mixture of two half-lives, at best | .142 | .088 | .141 |
| Sales divided by the time on offer, 10 days | .147 | .236 | .141 |
| **The same, but for a product's first sale** | **.146** | **.202** | **.144** |

- A longer query weakens the bias, which cost the prototype .01 on Retail. Hence the unit length.
- No half-life suited both logs: Retail wanted 2 or 3 days, and Beauty 15. **We took that for a difference in how fast fashions
  change, and it was mostly the new products.** A short half-life is a crude way to make up for their having had only days in which to sell. Once
  that is corrected directly, anything from 7 to 14 days suits both. The first sale only starts the clock, so it is not scaled up, and
  neither is the long tail of products that have sold once.
- The query hardly cares for its half-life, from 2 to 7 days. Retail needs its 32 latest edges (8 lose .004), and 64 gain nothing.
- The temperature that is fitted to degrees is too low for recent sales. At .1, .125, .15 and .18, Retail scores .141, .146, .146 and .144,
  and Beauty .144, .146, .145 and .140. So dated relations get 1.35 times the fit. That is a tuned constant; fitting it would make the
  second exam's grid two-dimensional. It became 1.15 when the usual temperature rose from .1 to .12.

On the days that `forecast.py` is scored on, we looked after each change, and tuned on none of them:

| | Retail | Its new items | Beauty |
|---|---|---|---|
| Before, as reported to us | .085 | .000 | .115 |
| The first version | .1146 | .036 | .1432 |
| With new products judged by their rate | .1150 | .125 | .1439 |
| **With the 1.35, and the trainer that finds its own temperature** | **.1169** | **.096** | **.1434** |
| Recent best sellers | .064 | | .029 |

So on Retail we are level with ALS that knows recent sales (.116), and no better.

## The half-life

Each run tries eight, on a third of its newest test edges. On the two logs those are about 35 and 140 edges a night. When a lead
of 1.5 standard errors was enough, it strayed to 3 days for four nights on each, which cost Beauty .002. With 2.5 it never left the
default. It does on planted logs whose fashions last four days, or for ever, which is a test. So it guards graphs with another pace, and
gained nothing on ours. We also tried the likelihood of all the newest edges under each decayed popularity, which needs no vectors and has
far more data. It chose 5 to 25 days, which is again the default.

## The score on the newest edges

| Option | Why not, or why |
|---|---|
| Score last night's run on tonight's new edges | It is the true forecast, but a fresh run gets no score, and tonight's ranking cannot be fitted. |
| A random sample of the newest edges | The rest of the basket is in the query, and the day's sales are in the bias. |
| The same sources every night, over a long window | It needs a second record of what was trained on, and those customers are always served worse. |
| **All that a few nodes did since last night, ranked as of then** | No earlier night can have seen those edges, and other nodes are drawn each night. |

| Mean of 15 and of 13 nights, at commit 96096fc | Random sample | Newest edges | Truly, the next day | The next 20 or 6 days | ... with nothing held out |
|---|---|---|---|---|---|
| Retail | .251 | .138 | .152 | .137 | .137 |
| Beauty | .188 | .171 | .162 | .143 | .143 |

So the new score is about right, and holding the edges out costs nothing that we can measure. The check that holds a night still uses the random
sample, because that asks about the same edges every night, and one night's newest score on Retail was anywhere from .03 to .33.

## On the fleet

Splits count each node's edges by relation and age, in eight steps to the octave, so a hub sends a few hundred rows from each. They also send
each source's 32 latest edges. Weights are whole 256ths, so sums have no order. A shard gathers its sources' latest targets in four bits, from
a scratch copy. Computing queries in the reader would have needed no table, but an export would then gather single rows from the bucket.

A graph without times has none of these steps or blobs. With times, `synth` at 20 M edges spent 25 CPU s in them, on top of about 55. That
is more than we meant, and most of it is plain NumPy over two rows an edge. It has not been run above that size. An embedded run and one on a
local cluster gave the same digest.
