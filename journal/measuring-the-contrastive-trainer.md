# Measuring the contrastive trainer from outside

## The problem

[The new trainer](the-contrastive-trainer.md) was tuned and scored within one process. We wanted to know whether the commands that a user
runs give the same scores, whether weights still help once they are tempered, and whether training the partitions now earns its cost. Under the
old trainer it had added almost nothing on real graphs. Everything here ran on commit 768d5c0.

## The floors

`python -m benchmarks quality` uses only `run`, `export` and the referee's scripts. `own_recall` is the run's own score, on its own sample of edges.

| Case | recall | ndcg | own_recall |
| --- | --- | --- | --- |
| gowalla, seed 0 | .1866 | .1567 | .2013 |
| gowalla, seed 1 | .1864 | .1577 | .1974 |
| gowalla, seed 2 | .1855 | .1562 | .1959 |
| gowalla-few-landmarks, seed 0 | .1722 | .1429 | .1764 |
| gowalla-few-landmarks, seed 1 | .1712 | .1421 | .1687 |
| gowalla-few-landmarks, seed 2 | .1721 | .1430 | .1873 |
| gowalla-ten-nights, seed 0 | .1915 | .1615 | .2023 |
| gowalla-ten-nights, seed 1 | .1915 | .1614 | .2009 |
| gowalla-ten-nights, seed 2 | .1908 | .1610 | .2016 |

| Case | community | department | link | fine_link | seam_link | seam_label | own_recall |
| --- | --- | --- | --- | --- | --- | --- | --- |
| blogcatalog, seed 0 | .3095 |  | .1471 | .6983 | .1091 | .6006 | .2092 |
| blogcatalog, seed 1 | .3108 |  | .1494 | .7049 | .1067 | .5998 | .2149 |
| blogcatalog, seed 2 | .3085 |  | .1462 | .7008 | .1077 | .6032 | .2084 |
| market, seed 0 | .8858 | .9316 | .7149 | .6012 | .4403 | .9128 | .2852 |
| market, seed 1 | .8855 | .9316 | .7155 | .5986 | .4485 | .9152 | .2881 |
| market, seed 2 | .8855 | .9314 | .7145 | .5994 | .4451 | .9200 | .2850 |
| yelp, seed 0 | .4712 |  | .2244 | .7223 | .1827 | .6578 | .4060 |
| yelp, seed 1 | .4773 |  | .2231 | .7192 | .1801 | .6572 | .4200 |
| yelp, seed 2 | .4649 |  | .2234 | .7170 | .1848 | .6658 | .4089 |
| large-market, seed 0 | .8966 | .9280 | .8410 | .5935 | .6355 | .9461 | .2662 |

The scores agree with those that were taken in one process. Seed 0 meets every floor. Seed 2 misses yelp's `community` by .0001.
A continued night of gowalla took 7.7 to 9.5 CPU seconds, against 13.6 for the fresh one.

The large market ran once, with the same commands typed by hand, since it was started before the benchmark was written. It took 2,224 CPU seconds, of
which training alone took 470 and the stitch 967. Its alignment errors ran from .26 to .41, and no partition was retrained. Its own recall
of .266 rests on 2,337 edges, and is .364 within partitions and .166 across them. Popularity alone scores .054.

| Gowalla with another setting | Recall | NDCG | Recall with one landmark in 200 |
| --- | --- | --- | --- |
| `stitches = 4`, seeds 0, 1 and 2 | .1882, .1870, .1871 | .1578, .1581, .1577 | .1759, at seed 0 |
| `effort = 3`, seed 0 | .1870 | .1574 | .1755 |

So four exchanges match SimpleX's published .187, and pass it clearly with only one seed of three. ALS from `implicit` 0.7.3 scored .1630 and
.1359 in 20 CPU seconds, and ranking by popularity scored .0416 and .0317.

## Weights

We needed weights that carry signal. The obvious way is to favour the edges within a community, but that would write the labels into
the input and then score the vectors on them. So we make half of the edges false, by swapping their targets, and let the weight be a noisy
sign of which edges are true. That needs no labels, and keeps every degree.

| Case | community | department | link | fine_link | seam_link | seam_label | own_recall |
| --- | --- | --- | --- | --- | --- | --- | --- |
| market, no weights | .8858 | .9316 | .7149 | .6012 | .4403 | .9128 | .2852 |
| market, random weights | .8774 | .9270 | .7110 | .5961 | .4408 | .9068 | .2785 |
| market, random weights, taken literally | .7125 | .7930 | .6116 | .5328 | .4268 | .7243 | .2286 |
| market, half false, no weights | .7302 | .7538 | .6354 | .5429 | .3975 | .6839 | .1509 |
| market, half false, mild weights | .7638 | .8044 | .6565 | .5556 | .4065 | .7227 | .1494 |
| market, half false, mild weights, taken literally | .7629 | .8145 | .6582 | .5577 | .4095 | .7344 | .1513 |
| market, half false, heavy-tailed weights | .7626 | .8060 | .6566 | .5557 | .4088 | .7231 | .1536 |
| market, half false, heavy-tailed weights, taken literally | .6746 | .7429 | .6007 | .5322 | .4102 | .6655 | .1437 |
| yelp, no weights | .4712 |  | .2244 | .7223 | .1827 | .6578 | .4060 |
| yelp, random weights | .4632 |  | .2202 | .7101 | .1802 | .6518 | .4008 |
| yelp, random weights, taken literally | .2743 |  | .1231 | .5872 | .1040 | .5624 | .3321 |
| yelp, half false, no weights | .2056 |  | .0994 | .5502 | .0933 | .5364 | .2297 |
| yelp, half false, mild weights | .2496 |  | .1163 | .5771 | .1073 | .5536 | .2511 |
| yelp, half false, mild weights, taken literally | .2700 |  | .1243 | .5827 | .1164 | .5604 | .2459 |
| yelp, half false, heavy-tailed weights | .2683 |  | .1181 | .5846 | .1085 | .5517 | .2437 |
| yelp, half false, heavy-tailed weights, taken literally | .2268 |  | .1052 | .5654 | .0980 | .5558 | .2376 |

Tempering has a price, which shows with mild weights on yelp: `community` is .250, against .270 if they are taken literally. Their standard
deviation of 0.5 is already above the limit of 0.35. On the market the weights that carry signal help `community` and `link`, but not the run's own
recall, whose held-out edges are half false too. The heavy-tailed weights, once tempered, are nearly the same as the mild ones, so they
score about the same. We did not try weights that are heavy-tailed and exact, for which `"literal"` should win.

## Ablations

Dropping the training alone also saves time, so that comparison by itself would flatter it. We therefore added two controls that spend the time on the
stitch instead: a fourth exchange, and ten steps a round. We had also expected "random start, no rotation" to collapse. On gowalla it loses only .002,
because the stitch trains the partitions into one space. So we added that pair without a stitch, where the seam scores do fall to chance.

Each row is one run with seed 0, and the gate's threshold was lifted so that nothing was retrained. The machine had up to three times as many busy
processes as cores, so the CPU seconds are rough: on yelp, the default and "no rotation" do the same work, and took 2.8 and 3.3.
The variants without training alone still pay for the start and the gate.

Gowalla, in 64 partitions:

| Variant | recall | ndcg | training_cpu | all_cpu |
| --- | --- | --- | --- | --- |
| default | .1866 | .1567 | 9.2 | 14.9 |
| no bias | .1068 | .0731 |  |  |
| no training alone | .1766 | .1479 | 7.2 | 12.8 |
| no training alone, 4 exchanges | .1809 | .1514 | 8.6 | 14.2 |
| no training alone, 10 steps a round | .1829 | .1537 | 8.4 | 13.9 |
| no training alone, 1 step a round | .1646 | .1375 | 6.8 | 12.8 |
| no stitch | .1520 | .1240 | 5.1 | 10.4 |
| 1 exchange | .1783 | .1509 | 7.0 | 12.6 |
| 2 exchanges | .1846 | .1553 | 8.2 | 13.7 |
| 4 exchanges | .1882 | .1578 | 10.9 | 16.4 |
| no rotation | .1851 | .1555 | 9.4 | 14.9 |
| random start | .1864 | .1577 | 23.4 | 29.0 |
| random start, no rotation | .1840 | .1545 | 21.4 | 27.2 |
| random start, no stitch | .1560 | .1310 | 20.5 | 27.1 |
| random start, no stitch, no rotation | .1162 | .0962 | 17.0 | 23.4 |
| one partition | .1900 | .1601 | 4.7 | 8.7 |

Gowalla, with one landmark in 200:

| Variant | recall | ndcg | training_cpu | all_cpu |
| --- | --- | --- | --- | --- |
| default | .1722 | .1429 | 6.5 | 10.9 |
| no bias | .0904 | .0614 |  |  |
| no training alone | .1512 | .1267 | 6.1 | 10.2 |
| no training alone, 4 exchanges | .1605 | .1326 | 8.0 | 12.2 |
| no training alone, 10 steps a round | .1604 | .1335 | 7.8 | 11.8 |
| no training alone, 1 step a round | .1331 | .1121 | 6.1 | 10.3 |
| no stitch | .0919 | .0768 | 3.1 | 6.9 |
| 1 exchange | .1451 | .1240 | 4.1 | 8.2 |
| 2 exchanges | .1661 | .1385 | 5.2 | 9.3 |
| 4 exchanges | .1759 | .1459 | 6.8 | 11.0 |
| no rotation | .1709 | .1425 | 6.7 | 10.9 |
| random start | .1771 | .1490 | 9.5 | 13.5 |
| random start, no rotation | .1757 | .1468 | 9.7 | 13.6 |
| random start, no stitch | .1000 | .0848 | 6.0 | 10.1 |
| random start, no stitch, no rotation | .0753 | .0629 | 5.6 | 9.5 |
| one partition | .1827 | .1532 | 3.6 | 5.8 |

Yelp, in 16:

| Variant | recall | ndcg | community | link | fine_link | seam_link | seam_label | training_cpu | all_cpu |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| default | .1722 | .0941 | .471 | .224 | .722 | .183 | .658 | 2.8 | 4.9 |
| no bias | .0731 | .0357 |  |  |  |  |  |  |  |
| no training alone | .1682 | .0906 | .462 | .220 | .713 | .177 | .658 | 2.2 | 4.3 |
| no training alone, 4 exchanges | .1701 | .0919 | .470 | .221 | .717 | .179 | .656 | 2.7 | 4.8 |
| no training alone, 10 steps a round | .1716 | .0920 | .471 | .222 | .715 | .180 | .656 | 2.9 | 5.0 |
| no training alone, 1 step a round | .1611 | .0843 | .434 | .212 | .701 | .166 | .651 | 2.1 | 4.3 |
| no stitch | .1464 | .0779 | .375 | .188 | .674 | .142 | .601 | 2.1 | 4.2 |
| 1 exchange | .1645 | .0881 | .446 | .218 | .709 | .179 | .643 | 2.4 | 4.6 |
| 2 exchanges | .1745 | .0933 | .464 | .223 | .720 | .181 | .659 | 2.8 | 5.0 |
| 4 exchanges | .1763 | .0960 | .473 | .224 | .725 | .182 | .658 | 4.0 | 6.1 |
| no rotation | .1742 | .0948 | .472 | .224 | .717 | .182 | .652 | 3.3 | 5.5 |
| random start | .1777 | .0945 | .467 | .225 | .717 | .184 | .660 | 6.3 | 8.6 |
| random start, no rotation | .1623 | .0866 | .446 | .207 | .680 | .158 | .646 | 7.6 | 9.8 |
| random start, no stitch | .1403 | .0751 | .389 | .192 | .667 | .143 | .614 | 5.8 | 7.7 |
| random start, no stitch, no rotation | .0992 | .0540 | .192 | .130 | .520 | .039 | .496 | 6.1 | 7.9 |
| one partition | .1735 | .0935 | .474 | .226 | .723 | .186 | .651 | 2.0 | 3.3 |

Blogcatalog, in 8:

| Variant | recall | ndcg | community | link | fine_link | seam_link | seam_label | training_cpu | all_cpu |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| default | .2344 | .1317 | .309 | .147 | .698 | .109 | .601 | 1.3 | 2.6 |
| no bias | .0371 | .0205 |  |  |  |  |  |  |  |
| no training alone | .2221 | .1240 | .303 | .145 | .697 | .104 | .599 | 0.9 | 2.2 |
| no training alone, 4 exchanges | .2186 | .1230 | .307 | .144 | .693 | .103 | .597 | 1.1 | 2.4 |
| no training alone, 10 steps a round | .2165 | .1207 | .310 | .141 | .681 | .102 | .592 | 1.0 | 2.3 |
| no training alone, 1 step a round | .2200 | .1270 | .292 | .141 | .700 | .102 | .595 | 1.0 | 2.2 |
| no stitch | .2105 | .1116 | .278 | .131 | .671 | .092 | .572 | 0.8 | 2.0 |
| 1 exchange | .2125 | .1205 | .292 | .134 | .683 | .109 | .595 | 0.9 | 2.3 |
| 2 exchanges | .2357 | .1318 | .301 | .146 | .701 | .111 | .600 | 1.2 | 2.5 |
| 4 exchanges | .2314 | .1282 | .310 | .146 | .698 | .107 | .600 | 1.5 | 2.8 |
| no rotation | .2270 | .1277 | .308 | .144 | .696 | .107 | .592 | 1.2 | 2.5 |
| random start | .2319 | .1296 | .308 | .146 | .701 | .110 | .594 | 2.5 | 3.8 |
| random start, no rotation | .2291 | .1270 | .296 | .138 | .687 | .098 | .585 | 2.6 | 3.9 |
| random start, no stitch | .2054 | .1140 | .271 | .133 | .670 | .095 | .566 | 2.1 | 3.9 |
| random start, no stitch, no rotation | .1490 | .0816 | .184 | .102 | .552 | .035 | .507 | 2.0 | 3.8 |
| one partition | .2311 | .1328 | .312 | .147 | .701 | .109 | .599 | 0.9 | 1.8 |

The market of 20 M edges, in 32. We gave up a first attempt that also scored recall, because the referee needed over a minute for each row.

| Variant | community | department | link | fine_link | seam_link | seam_label | training_cpu | all_cpu |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| default | .886 | .932 | .715 | .601 | .440 | .913 | 93.3 | 149.6 |
| no training alone | .882 | .930 | .710 | .530 | .452 | .913 | 65.5 | 120.7 |
| no training alone, 4 exchanges | .883 | .931 | .712 | .545 | .450 | .913 | 79.4 | 135.1 |
| no training alone, 10 steps a round | .884 | .932 | .714 | .577 | .444 | .917 | 86.0 | 141.7 |
| no training alone, 1 step a round | .870 | .921 | .703 | .507 | .445 | .910 | 53.7 | 109.8 |
| no stitch | .885 | .904 | .633 | .608 | .235 | .780 | 45.9 | 100.8 |
| 1 exchange | .883 | .926 | .709 | .597 | .425 | .897 | 59.6 | 115.4 |
| 2 exchanges | .885 | .930 | .715 | .600 | .439 | .908 | 76.5 | 132.5 |
| 4 exchanges | .886 | .932 | .715 | .600 | .440 | .915 | 104.1 | 159.8 |
| no rotation | .885 | .923 | .710 | .601 | .429 | .850 | 87.3 | 142.7 |
| random start | .886 | .932 | .714 | .603 | .445 | .923 | 164.9 | 221.1 |
| random start, no rotation | .884 | .920 | .710 | .601 | .428 | .844 | 167.5 | 224.4 |
| random start, no stitch | .884 | .913 | .610 | .610 | .193 | .835 | 119.3 | 174.1 |
| random start, no stitch, no rotation | .882 | .725 | .551 | .610 | .046 | .496 | 115.4 | 170.6 |
| one partition | .885 | .933 | .714 | .585 | .444 | .925 | 117.1 | 169.6 |

Training alone earns its cost on gowalla, where neither control comes within .003 of it, or within .011 with few landmarks. It probably does on
blogcatalog's recall too, but we did not measure how far a seed moves that. On yelp it does not clearly: ten steps a round cost the same and score within .002 on recall, `community` and `link`.
On the market it earns its cost on `fine_link`. Leaving out the rotation there costs .063 of `seam_label` even from the frame, so the partitions do drift.
[Quality](../docs/quality.md#what-each-part-is-worth) draws the other conclusions.
