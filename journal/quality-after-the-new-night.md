# Quality after the new night

**The problem.** The night was redesigned, a fresh night's bits changed, and half of the floors had not been run since. Recall over a month rested on one seed of the lake that the stitch was tuned on.

**What we found.** Every floor that e68a9a18 held still holds. The aim of staying within 1% of its recall is missed on Online Retail, and narrowly on the lake's seventh night and Gowalla's thirtieth. A small lake's month costs about 0.6 of the old CPU time, where the aim was 0.45.
Nothing was tuned. The runs are of a831d925, except for the gate's continued night and the last six nights of the lake of seed 23, which ran on 15145030 or just after. The later change to the bias touches only graphs of over 400 M edges, which none of these has.

## The floors

[The manual](../docs/quality.md#the-floors) has them all. The market of seed 41 misses `link` by .0009, as it did. The large markets ran in both versions, on one machine:

| 300 M edges | Version | community | link | fine_link | seam_label |
|---|---|---|---|---|---|
| Seed 0, 512 partitions | e68a9a18 | .9045 | .8391 | .5951 | .9436 |
| | New | .9046 | .8392 | .5963 | .9436 |
| Seed 101, default partitions | e68a9a18 | .8989 | .8390 | .5916 | **.8780** |
| | New | .8983 | .8391 | .5924 | **.8776** |

So seed 101's [two old misses](bugs/k38-missed-floors.md) were gone by e68a9a18, and both versions miss `seam_label` in the default partitions.
Gowalla-50 no longer falls over ten nights: it goes from .1906 to .1923. The referee's takeover gives .517. Over five seeds the lift of unsold products keeps 0.996 of recall, and 0.987 at worst, as before.

## Recall over a month

    month() { python -m benchmarks month --seed 21 "$@"; }    # and 22, and with --python OLD
    month --lake 6e6 --partitions 16 --sources 60000
    month --graph GRAPHS/gowalla --partitions 16
    month --events GRAPHS/events/beauty.parquet --first 62 --partitions 8
    month --events GRAPHS/events/online-retail.parquet --first 250 --ahead 20 --partitions 8

No seed here had a part in the tuning, though the three real graphs did. A cell has seeds 21 and 22.

| | Version | Fresh | Night 1 | Night 7 | Night 30 |
|---|---|---|---|---|---|
| Gowalla | e68a9a18 | .1773, .1772 | .1775, .1783 | .1793, .1796 | .1812, .1820 |
| | New | .1773, .1771 | .1763, .1766 | .1781, .1783 | .1797, .1797 |
| | | 0.0% | −0.8% | −0.7% | **−1.1%** |
| Beauty | e68a9a18 | .1372, .1358 | .1341, .1362 | .1360, .1349 | .1327, .1337 |
| | New | .1367, .1357 | .1357, .1353 | .1370, .1363 | .1352, .1343 |
| | | −0.2% | +0.3% | +0.9% | +1.2% |
| Online Retail | e68a9a18 | .1172, .1205 | .1186, .1218 | .1183, .1191 | .1427, .1461 |
| | New | .1174, .1205 | .1202, .1215 | .1168, .1170 | .1423, .1412 |
| | | +0.1% | +0.5% | **−1.5%** | **−1.8%** |
| The lake, seed 23 | e68a9a18 | .2236 | .2232 | .2275 | .2279 |
| | New | | .2225 | .2248 | .2265 |
| | | | −0.3% | **−1.2%** | −0.6% |

- **The loss on Online Retail is not noise.** Over ten scored nights and both seeds it is 1.3%, and the new version is lower on 16 of those 20. Beauty is 0.3% higher over its twenty.
- **On Gowalla the loss comes with the first continued night,** and hardly grows. Both versions end above their fresh run.
- The lake has only one pair, and its seventh night is low, as it was on the tuned seed. Three were planned, but the old version's months of seeds 21 and 22 ran into the time limit that we had set, twice.
  The new version's have .2319, .2335, .2314 and .2311, .2304, .2328 on nights 1, 7 and 30, after fresh nights of .2324 and .2325.

**Nodes that have just changed lose the most.** In `benchmarks changes`, accounts that gain many edges have .0941 and a new market's .0423, where e68a9a18 had .0985 and .0458.
In `benchmarks springs`, the next night gives the shoppers that a day touched .137 on Online Retail, where the manual had .153 from the old stitch, and a step now beats it with .142.
Those nodes get 10 epochs where they had 16. That is still the likely cause, and still untested. More epochs for the changed nodes alone are what to try first.

## What the month costs

The thirty continued nights of that lake include its peak day, three erasures and three compactions. CPU time is of the whole command, with eight workers on ten cores of an AMD EPYC whose other cores ran the benchmarks above.

| CPU s | Seed | Fresh | Mean of the next 30 | Least, most |
|---|---|---|---|---|
| e68a9a18 | 23 | 71 | 50.7 | 42, 58 |
| New | 21 | 87 | 30.6 | 27, 38 |
| New | 22 | 87 | 30.4 | 27, 37 |

**That is 0.60, and the aim of 0.45 is missed.** It is a rough figure: the seeds differ, there is one old run, and the neighbours' load differed, which may be why the fresh night looks dearer: on another machine it took 48 s, and later nights 33.
A night of a tiny graph takes about 9 s in either version. Without those the ratio would be 0.51, and [at 88 M rows](what-the-new-night-costs.md) a usual night has 0.44.
A night that erases takes 32 to 37 s. The night that forgets, which comes 30 days after the first erasure, lies beyond this month.

## The peers

[The manual](../docs/quality.md#beside-the-peers) has the table. `implicit` and Cleora repeat their recalls of 07b7e65 to four places, and PyTorch-BigGraph and Spark theirs on Gowalla within .001.
Spark was left out on 14 copies, for its 7,000 CPU seconds, and PyTorch-BigGraph's run there was cut off while it was scored. Their earlier .120 and .145 are [on record](against-baseline-and-peers.md#the-peers).
On those copies, in three alternating runs on 16 cores, a fresh night and its export took 15.7, 15.8 and 17.2 s in e68a9a18, and now 15.3, 15.8 and 15.2.

`benchmarks gate --night 1` had been broken since the new night, because no test used its two damages of last night's vectors. It is mended.
