# What the fixes cost

**The problem.** [The gate](a-gate-that-chooses-its-evidence.md), [steadying](a-quiet-node-stays.md) and [reserved pairs](reserved-pairs.md) all changed the vectors' bits,
and had been scored on small graphs only. Every floor that held at 6f955a3 must still hold. So both commits were run in turn, on an idle AMD EPYC of 32 cores, by someone who wrote none of it.

## Scores

By `python -m benchmarks quality`, `forecast.py` and `takeover.py`. "After" is c54a2b3. With † it also has the gate's test of a continued frame, which changes no sound bit.

| Seeds 0, 1 and 2 | Floor | 6f955a3 | After |
|---|---|---|---|
| gowalla, recall | .188 | .1908, .1896, .1903 | The same |
| ... with one landmark in 200 | .170 | .1851, .1838, .1848 | .1853, .1841, .1846 |
| ... after ten nights | .186 | –, –, .1938 | .1921†, –, .1923 |
| gowalla-14 | .182 | .1882, .1884, .1886 | The same |
| gowalla-50 | .182 | – | .1926†, –, – |
| one-catalogue | .185 | .1880, .1882, .1885 | .1878, .1875, .1888 |
| Words, of 8.5 M edges | | .4638, .4681, .4647 | .4698, .4708, .4697 |
| Fewer words, of 7.1 M | | .5288, .5280, .5238 | .5298, .5273, .5249 |
| yelp, community | .465 | .4745, .4773, .4761 | .4670, .4795, .4685 |
| ... link | .220 | .2232, .2238, .2238 | .2234, .2238, .2245 |
| blogcatalog, community | .305 | .3085, **.3042**, .3114 | .3095, .3102, .3102 |
| ... link | .145 | .1460, .1466, .1466 | .1459, .1471, .1467 |
| Market of 20 M, community | .885 | .8864, .8864, .8865 | .8858, .8864, .8861 |
| ... link | .710 | .7142, .7141, .7138 | .7139, .7144, .7136 |
| ... fine_link | .590 | .5983, .5953, .5924 | .5958, .5941, .5960 |
| Online Retail | .116 | –, .1169, .1173 | .1172, .1195, **.1156** |
| Beauty | .14 | –, –, .1406 | –, .1423, .1403 |
| Takeover on gowalla, the next night | | .469, .457, .440 | .474, .461, .442 |

The words came from other folders than those of the floors, so only the two columns compare. Yelp meets all its floors for weights†.

- **Online Retail misses its floor with seed 2, where it held.** `forecast.py` itself has only seed 0, and the others came from a copy that passes `--seed`. With the .1187 that seed 0 had before, the means are .1176 and .1174.
  Reserved pairs alone gave .1161 with that seed. So the floor lies within the spread of seeds. No constant was tuned to lift one seed, and the floor stays.
- Gowalla gains .0015 less from ten nights, since a node that stays put stops learning.
- **A dash is a run that met my time limit**, or was not started: I ran too many at once. So did gowalla-14 after ten nights, the market of 300 M and the market with weights.
  Gowalla-50 after ten nights was not started. Those four floors are not shown to hold.

## Time

Three runs of each, in turn, on 16 cores, while the other graph ran on the other 16. The market is `python -m benchmarks nightly --edges 20e6 --partitions 32`.
The lake is `synth --lake --edges 20e6`, nights 0 and 1, with the same files for both commits.

| | Seconds, 6f955a3 | After† | CPU seconds, 6f955a3 | After† |
|---|---|---|---|---|
| The market, run and export | 22.4, 21.7, 20.3 | 23.0, 22.7, 21.6 | 187, 185, 181 | 182, 181, 187 |
| The lake, a fresh night | 24.8, 25.5, 23.5 | 23.6, 23.6, 23.8 | 237, 238, 225 | 231, 227, 228 |
| The lake, the next night | 23.1, 24.7, 24.8 | 24.4, 24.9, 25.5 | 206, 231, 233 | 236, 245, 239 |

A fresh night costs as much CPU time as before, though the market took a second longer in each pair. A continued one costs 4% more. That is in `index`, which took 72 to 83 CPU seconds, and had taken 64 to 69.
On the market, the largest process grew from 0.73, 0.74 and 0.89 GB to 1.34, 1.31 and 1.24. The cause was not looked for.

## From e2e021fd to 8f017d58

These are medians of three alternating runs of each commit, on an idle AMD EPYC of 32 cores, with nights 0 and 1 of `synth --edges 20e6`. No fix was timed by itself.
The refresh does more to [forget](bugs/ni1-a-refresh-kept-erased-purchases.md). The cluster has eight workers and four stores on that machine, and the bucket is a local server.

| | Before | After |
|---|---|---|
| A fresh night, CPU s | 163 | 165 |
| A continued night, CPU s | 146 | 162 |
| A refresh, CPU s | 100 | 138 |
| An export to a bucket, s | 4.1 | 4.5 |
| A fresh night on a cluster, s | 21.7 | 22.7 |
| A continued night on a cluster, s | 20.6 | 22.2 |

## From a16345f2 to e7ace954

Likewise, on that cluster, with `synth --edges 10e6`. etcd now [syncs its database at each write](what-a-resumed-member-can-do.md). Each median lies within the earlier commit's range.
A slower disk would show more. Wider tables and the further requests to a bucket were not timed.

| | Before | After |
|---|---|---|
| A fresh night, s | 13.2 | 13.8 |
| A continued night, s | 12.9 | 12.8 |
| One of 200 commits in a row, ms | 45.6 | 45.7 |

## From 6ea31494 to 0981670c

Likewise, in a folder home, with `synth --edges 10e6`. All four took 24.7 s together at both commits. The requests that a bucket gained for `last-commit` were not timed, and nor were the later fixes.

| | Before | After |
|---|---|---|
| A fresh night, s | 11.2 | 11.6 |
| A continued night, s | 10.6 | 10.8 |
| `verify`, s | 1.66 | 1.42 |
| `rollback`, s | 0.83 | 0.87 |
