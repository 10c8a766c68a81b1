# A verdict for each day

**The problem.** The checks pooled all rows since the current run, or divided by the whole window, and went by the days of UTC. So a verdict on a day depended on what came with it.
Outside tests showed a shuffled day that became current two nights later, and a day of `UNKNOWN` that was published. The same rule held a quarter of the sound nights of a short window.

**The choices.**

| Question | Chosen | Not chosen, and why |
|---|---|---|
| What is a new day? | Any 24 hours from the last run's end | Days of UTC split a shop's day, and the run need not know its zone |
| Is the pool still judged? | Yes, beside each day that has a quarter of the usual rows | A small shop needs the pool, and thin days would each be one more chance of a false hold |
| Where does a lost or doubled stretch begin? | Where a sum of +1 for a hit and -9 for a miss is largest, with one basket as one vote | Days at 24 offsets cost 24 passes, and miss an hour |
| What excuses a hub in a short window? | That it is one order | A credit for the hubs that expired lets a broken join follow each sale, and a test holds just that |
| How are swapped ids found? | By undoing the key's hash, and looking it up under the other type | A second hash in each sample changes what the cache stores |
| Two exams of unlike length? | Expect nothing of the part that lies over twice as far ahead | To skip the comparison lets a recall of zero pass |

**What failed.** The first rule for a lost stretch held the erasure of one of five buyers, who had two whole days to themselves. It now asks whether the rows were those of a few nodes that have gone altogether.
The first rule for a crowded day held a late order that fell just past the 24 hours, and eight hours in which one of three countries was awake. The last day may now be six hours longer, and in a part of a day a node that was large already may have every row.

**Measured** with `benchmarks replays`, on Online Retail with a window of three days, before and after:

| Nights held | By the second, from day 40 | By the day, from day 150 |
|---|---|---|
| Sound | 14, then 1 of 53 | 11, then 2 of 53 |
| The newest day joined to one item | 10, then 10 of 10 | 8, then 8 of 10 |
| The newest day shuffled | 4, then 1 of 10 | 3, then 1 of 10 |
| The six other wrecks | 60, then 55 of 60 | 60, then 59 of 60 |

The old rule held 14 and 10 of those sound nights for a hub, whatever else was in them. Each wreck that is no longer held was such a night, as [a second reading](a-second-reading-of-0-7.md#the-wrecks) found.
[The manual](../docs/checks.md#how-often-they-are-right) has the other windows. The old rules were not run on those.
