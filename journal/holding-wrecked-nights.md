# Holding wrecked nights, and never the good ones after them

## The problem

An outside test of 2985486 turned every product id into 0, as a broken join does. The night became current, and its recall *rose* from
.302 to .535, so the two sound nights after it were held. Permuted product ids passed too, and so did a night on which nine tenths of the rows
repeated the rest. The checks counted listed nodes and rows, which no such wreck changes, and drift was one mean over all types.

## What each wreck shows

| Wreck | What we tried | Verdict |
|---|---|---|
| Every target is 0 | Count the nodes that have edges, by type and relation | Kept. It misses a relation within one type, where the sources still count |
| Some targets are 0 | Hold a rise of .05 in the recall of best sellers (4910152) | Removed. With a fifth of the targets at 0 it held one graph in five. The rise was .03 to .04 on the three real graphs, since recall is a mean over sources, and a small graph has too few questions |
| | Add up the edges that each node has beyond 1% of its relation's | Kept. It is exact, sums over shards, and is known before training. A tenth of the targets at 0 gives .08 to .10 on all five. We did not use the largest degree, because a real hub would hide a new one |
| Repeated rows | Count distinct edges among the 50,000 rows with the lowest hashes | Kept, at 13 ns an edge. The held-out sample is a seventeenth of that size at best, and can be turned off |
| Permuted ids | Drift by type | Kept. The mean over all types was only .32 on the market and .40 on yelp |

Our first drift by type took in every node. With 6,000 products that nobody bought, listed beside a market of 100,000 edges, permuted ids
passed: the worst type drifted by .42. Over the nodes that have edges, the products drift by .83.

## Both sides

`python -m benchmarks holds GRAPH`, with nights that train every node, once each. Each night replaces 1% of the nodes and 1.5% of the
edges. The figure is the drift of the worst type, and bold nights were held.

| Night | yelp | gowalla | blogcatalog | Market, 1 M edges | Market, 20,000 |
|---|---|---|---|---|---|
| Sound | .15 | .02 | .05 | .04 | .04 |
| Sound, after ten missed nights | .21 | .09 | .17 | .16 | .13 |
| Every target is 0 | **.55** | **1.00** | **1.09** | **.48** | **.59** |
| A tenth of the targets are 0 | **.13** | **.04** | **.08** | **.06** | **.07** |
| Targets permuted | **.66** | **.99** | **.98** | **.87** | **.74** |
| Nine tenths repeat the rest | **.72** | **.64** | **.67** | **.63** | **.59** |
| Three tenths repeat the rest | **.26** | **.13** | **.21** | **.17** | **.17** |
| Every row twice | **.26** | **.05** | **.08** | **.08** | **.08** |

Chains of sound nights, of which none was held. The logs are real purchases, a day at a time, and we ran these by hand.

| Chain | Nights judged | Worst drift (.5 holds) | Largest gain of hubs (.05) | Largest fall in distinct rows (.2) |
|---|---|---|---|---|
| Online Retail, all history | 29 | .04 | .001 | .003 |
| ... its first month, in which it grows eightfold | 29 | .14 | .008 | .009 |
| ... the last 28 days | 29 | .06 | .006 | .006 |
| ... the last 7 days, about 8,000 rows | 29 | .14 | .032 | .009 |
| ... those, with every customer and item listed | 29 | .23 | | |
| Amazon Beauty, all history and the last 28 days | 38 | .07 | .000 | .002 |
| yelp in 16 partitions | 10 | .22 | | |
| Markets of 1,000 to 10,000 edges | 90 | .07 | | |

The narrowest margin is that of the hubs in a week's window. A flash sale that gives one product a twentieth of a window's edges will be
held, and needs `promote`. Ids that are permuted among well under half of a type's nodes will pass.

## The night after

A wreck can still become current: by `promote`, by `--fresh`, or because it only adds. So the catalog keeps the facts of the last eight
current runs under keys of their own. Retention keeps three runs by default, which a long weekend would use up.

- Passing beside *any* earlier night is too weak, because the checks look one way. Half of a graph that has tripled would pass beside
  its small past. So two nights are alike only if neither would be held beside the other.
- That cannot excuse drift, since permuted ids leave every count as it was. Each census therefore has a MinHash of the edges, of 256 bytes, and drift is
  excused only if tonight shares more edges with the earlier night than with the current one. We thought of excusing drift whenever the
  current run had been promoted, but the night after a planned change of ids would then go unchecked.

We promoted each of the 30 wrecks above, and the sound night after it passed every time. On gowalla its recall was .184 to .194, against .191 before the wreck.
Its vectors had drifted by up to 1.1 from the wreck's, which is why `rollback` remains the better cure. The price is that a deliberate
addition which goes missing within seven runs is not held: the data cannot tell that from the end of a flood of junk.

## A failed run's leftovers

A failed run kept its scratch until newer runs pushed it out. If it had filled the disks, no newer run could be recorded. We now free its scratch and
its snapshot when another run is submitted or queued. Waiting until a store is full would save more work, but needs every store to report
that, and the loss is small: resuming needs the unchanged input anyway, and scratch can be remade. Only scratch spaces and the snapshot's are
swept, so no race with a resuming client can cost a saved partition. On a local cluster, a run of 1 M edges resumed in 8 s and trained nothing again.

A reserve that blobs may not use keeps the catalog writable. It did not help when another program filled the disk, because SQLite in WAL mode
must create a file even to read. A rollback journal would not, but a paused reader would then block every writer. So the catalog keeps
a spare megabyte, and deletes it when it finds the disk full.
