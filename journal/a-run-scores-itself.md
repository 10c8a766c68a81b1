# A run scores itself

**Problem.** Quality could be measured only on graphs that came with truth files. On a user's graph, a night could pass
the gate and the checks on size and drift, and still recommend badly. [docs/scoring.md](../docs/scoring.md) describes what
was built. The figures here were measured with the SGD trainer, in single runs, on a machine that was very busy.

## Choosing the edges

| Option | Why not, or why |
|---|---|
| Sample rows | A repeat, the reverse edge or a purchase after a view gives the answer away. In the market, 3,033 sampled rows are only 2,400 distinct edges. |
| Hash the pair with the run's seed | A changed seed would ask about edges that last night trained on. |
| Hold out an edge if both ends have a degree of two or more | Both of a node's edges may be sampled, or both may join the same pair. |
| **Hash the pair alone, and require each end to have an edge that was not sampled** | One more count travels with each key, and one more bit comes back. It needs no exchange of its own. |

The hard part is the continued night. We first meant to train on an edge once it could no longer be scored, but then every
split would need the record of earlier nights. Instead, what is held out depends on tonight's graph and settings alone, and
one task decides which of those edges are still fair to score. A few edges are then held out for nothing.

The record is a threshold and a list of exceptions. A threshold alone is not enough, because a node's only edge is trained
on, and becomes eligible when the node gains another. We found no way to tell, after a night that trained on everything,
which edges are new. So such a night ends the scores until a fresh run.

**Does it leak?** On 40,000 edges of noise, with a tenth held out, 5% of the edges missing at random and a new seed each night:

| | Fresh | Night 1 | Night 10 | Night 30 | Last night trained on the sample |
|---|---|---|---|---|---|
| Recall, with a standard error of .003 | .022 | .023 | .025 | .025 | .290 |
| By popularity | .039 | .038 | .038 | .038 | .039 |

The last column, made by forging the record, shows that a leak would be seen. Both cases are tests.

## Ranking

A list of the best 20 from every shard would be 20 ids and scores for each question. Recall needs only the target's rank,
so a scorer returns a count that stops at 20. It visits candidates in order of falling bias, and closes a question once 20
have beaten its target, or once no remaining bias is high enough. Both stops are exact. Popularity is ranked by the same
kernel, with queries of zero.

A source's known targets cannot come from training's graph, which merges relations and keeps only a sample of a hub's arcs.
So each split sends the edges of the sampled nodes to the scorers. That is 1% of the bytes of the arcs in the market at
20e6 edges, and 28% on the small, dense blogcatalog.

**Is it right?** We gave the same edges, vectors and biases to an independent script that ranks every node with one matrix
product. Recall and popular recall agreed to all five digits in each of the eleven relations of gowalla, blogcatalog, yelp and
the market at 20e6 edges.

## Cost

`benchmarks/holdout.py` on embedded runs, for the three steps that exist only for the score:

| Graph | Workers | CPU | Wall | Recall | By popularity |
|---|---|---|---|---|---|
| Market, 20e6 edges | 6 | 1.9% | 1.9% | .261 | .069 |
| Market, 300e6 edges | 12 | 1.3% | 1.4% | .233 | .054 |
| 19e6 edges among a million nodes of one type | 6 | 3.8% | 3.4% | .207 | .000 |

By a profile at 20e6 edges, sampling adds about 50 ns an edge to `parse` and `route`, which is another 1.1% of the CPU.
The last row is the dear case, because every node is a candidate for every question. With a sample of 4,096 it took 5.5% of
the CPU, so the default is 3,000. On graphs of under a million edges the steps took 1% to 6% of the CPU.

At production's size, `graphquilt plan` gives the ranking 1.2% of the CPU and 14 s of 1,085. That is arithmetic. Every scorer
reads a part from every split and every shard, so more scorers are not always faster:

| Scorers | 1,024 | **2,048** | 4,096 | 8,192, one a shard |
|---|---|---|---|---|
| Seconds | 18 | **14** | 18 | 26 |
| CPU seconds, of 520,000 | 4,800 | **6,500** | 9,700 | 16,200 |

By arithmetic too, one blob with the questions' vectors would have taken half a minute to leave its two stores. So each
shard reports the ends that it holds, and the scorers read those.

Two things were tried for speed. Decoding only the candidates that are visited took a fifth off the last row's ranking.
Compiling the sampling into single passes gained nothing that we could measure, and was taken out.

## Holding a night

The standard error treats the pair as the unit of sampling, since the questions about one pair tend to have one answer. The
check treats two nights' samples as unrelated, though they share most edges, so it errs towards letting a night through.
In a simulation with unrelated samples, it holds a sound night less than once a year. Comparing the nights edge by edge would
catch smaller falls, but each run would have to keep its answers, and the coordinator would have to read them.
