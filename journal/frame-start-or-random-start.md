# Frame start or random start

A partition's vectors can start at random, or from the frame: anchors at their frame vectors, and other nodes among their neighbours.
A prototype found the two nearly level, so we built both. From `benchmarks/ablations.py` at commit cf665cf, frame / random
(docs/quality.md has today's figures):

| | community | link | fine_link | seam_label |
|---|---|---|---|---|
| market 20 M, 32 partitions | .893 / .892 | .694 / .689 | .582 / .590 | .912 / .896 |
| yelp, 16 | .454 / .413 | .204 / .204 | .705 / .693 | .639 / .662 |
| blogcatalog, 8 | .292 / .252 | .143 / .145 | .707 / .712 | .597 / .585 |

**The frame is the default.** It gains .04 of `community` on both real graphs, several times what a seed changes. It loses .008 of the
market's `fine_link` and .02 of yelp's `seam_label`. It is also the way in which a night continues the last.

**What it costs.** The rotation has little left to do: leaving it out moves no score by more than .005, where from a random start the
market's `seam_label` falls from .896 to .630. And an untrained partition would look perfectly aligned, which is why the gate's judges
always start at random. The rotation is fitted and applied either way, and `start = "random"` remains a setting.

**Blogcatalog's aims, .305 and .145, are not met.** Each thing that we tried trades one for the other, from .293 and .142:

| | community | link |
|---|---|---|
| a third stitch | .276 | .148 |
| a node's own weight in a stitch at 0.7, not 0.4 | .301 | .137 |
| 900,000 more pairs for each partition | .298 | .139 |
| half the learning rate | .288 | .144 |
| eight times the guests | .296 | .142 |
| four times the frame's training | .293 | .142 |
