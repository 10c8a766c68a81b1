# Weighing a neighbour by its rarity: not kept

**Problem.** Cleora found the market's communities better than we did, .896 against .886. Less damping of hubs was [known to help there](hubs-first.md#a-second-try-at-the-markets-floors), and to harm yelp and blogcatalog.

**Where the loss was.** A vote of each node's neighbours, given their true communities, scores only .892. We beat it for products, and were .013 to .019 behind it for shoppers with three neighbours or more.
Those leaned on their obscure products, though in the market a product with 300 edges says as much about its buyer as one with 16. The mean cosine across an arc shows it:

| The head's degree, about | 14 | 110 | 860 |
|---|---|---|---|
| The market | .59 | .54 | .50 |
| Gowalla | .67 | .49 | .34 |
| Blogcatalog | .40 | .23 | .16 |

A thousand edges reach a tenth of blogcatalog, and a thousandth of the market. So we made the weight a power of ln(2 + nodes / degree), in the loss and in the smoothing.

We trained each graph whole, with 1 in place of that 2. Yelp and blogcatalog are means of four seeds. Partitioned runs score about .002 less on the market.

| | Market: community, link | Yelp | Blogcatalog | Gowalla-val |
|---|---|---|---|---|
| As it was | .8874, .7157 | .484, .226 | .318, .146 | .213 |
| ... smoothing three times as hard | .8915, .7141 | .471, .227 | .315, .147 | .211 |
| ... or by the ratio of the neighbours' degrees to the node's | .8971, .7112 | .443, .226 | .303, .148 | .210 |
| Rarity in the loss, to the power 1 | .8937, .7179 | .483, .223 | .318, .145 | .216 |
| To the power 1.3, and to the power 3 in the smoothing | .8921, .7185 | .489, .224 | .324, .147 | .216 |
| ... and 4, smoothing harder towards popular neighbours | .8965, .7135 | .488, .224 | .325, .147 | .216 |

The last row reached .8960 in a partitioned run, but its `link` fell from .7139 to .7107,
and markets of other seeds are already at that score's floor of .710. Favouring the neighbours that a node is far from gave `link` back, and took as much from `fine_link` and yelp.
Whitening the result, as Cleora does, lost .017.

We built 1.3 and 4, with the smoothing as strong as before (commit 3daa6af8). In partitioned runs, with a figure for each seed:

| | Market: community, link | Yelp's community | Blogcatalog's | Gowalla | Gowalla-14, whose floor is .182 |
|---|---|---|---|---|---|
| 162af8d | .8858, .7139 | .467, .480, .469 | .310, .310, .310 | .1908, .1896, .1903 | .1882, .1884 |
| 0a4c1135, on which it was measured | | | | | .1854 |
| With rarity | .8924, .7157 | .482, .480, .477 | .319, .316, .318 | .1898, .1893, .1892 | **.1819**, .1850 |

**So we removed it.** It still missed Cleora's score, and paid with our best likeness of a huge real graph. The number of nodes cannot tell one large market from many small ones.

**What to try next.** The cosines of the first table can tell them apart: their slope against the degree is −.04 in the market, and −.15 or steeper in gowalla, yelp and blogcatalog. Partitions could agree on it as they do on τ, and damp by twice that. [That was built](trusting-popular-neighbours.md).

## Accounts that are taken over

We meant to double the share of fellows among a victim's ten nearest, which a trial on other data had put at .10 to .33. On `synth --lake`, `python -m benchmarks takeovers` gives 6f955a3 .87 already,
and .81 on the night itself. Its victims have only a few other edges, so seven purchases decide their place.

The strangers among the ten are shoppers with one or two edges, and 87% share a neighbour with the victim. Such a shopper lies on its one product, which can be nearer to a victim than a fellow is.
Trained whole, rarity in the loss raised the share from .913 to .943, and harder smoothing lowered it again.
