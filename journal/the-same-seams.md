# 128 and 512 partitions on the same seams

**The problem (K37).** In its default 128 partitions, the market of 300 M edges misses the floor of `seam_label`, which it meets in 512. Either larger partitions align worse, or their seams are harder.

Both were run at a16345f2, with seed 0, on `market.py --edges 300e6`. `score.py --against` then scored each on the other's seams.

| | 128 partitions | 512 partitions |
|---|---|---|
| `seam_label`, on the seams of 128 | .8824 | .8849 |
| ... on those of 512 | .9411 | .9436 |
| `seam_link`, on the seams of 128 | .5850 | .5775 |
| ... on those of 512 | .6345 | .6354 |
| `department` | .9323 | .9318 |
| `link` | .8399 | .8391 |

The choice of seams makes .059 of the gap of .061. On the seams for which the floor of .920 was set, both meet it. Three of the six scores favour each, and none by more than .008.

**So the default stays.** There was one seed, so the .0025 may be real.
