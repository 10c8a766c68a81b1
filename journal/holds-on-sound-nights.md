# The stricter holds, on sound nights

Four checks were added or tightened: [nodes that do not return](bug-r8-replaced-ids-were-published.md), [nodes that drift far](bug-r9-partly-permuted-ids-were-published.md),
[the excuse](bug-r10-a-lost-feed-was-excused.md) and [the time of the newest edge](bug-r24-a-backfill-became-current.md). We ran chains of real pipeline runs by hand, once each with the
final rules, and judged each night as if the ones before it had become current. **Of 287 nights, the new rules held none that the old ones passed.**

| Chain | Nights judged | Held by the old rules | Only by the new | Least share that survived | Most that drifted far (.125 holds) |
|---|---|---|---|---|---|
| The drifting market, 20,000 edges, with and without times | 60 | 0 | 0 | .92 | |
| ... 200,000 edges, the last after ten missed nights | 12 | 0 | 0 | .89 | .05 |
| Online Retail, a window of 7 days | 39 | 1 | 0 | .63 | |
| ... in the autumn, with times | 29 | 0 | 0 | .83 | |
| ... with three gaps of two missed nights | 10 | 0 | 0 | .64 | .06 |
| ... 28 days, with times | 19 | 0 | 0 | .97 | |
| ... 28 days, run once a week | 19 | 1 | 0 | .76 | .06 |
| ... its first 21 days, growing | 19 | 0 | 0 | 1 | |
| ... 14 days, while a third of the products are replaced by new ones | 15 | 0 | 0 | .92 | |
| ... 14 days, joined by Amazon Beauty as a new market | 9 | 0 | 0 | .92 | |
| ... a window of one day | 14 | 14 | 0 | 0 | 1 |
| Amazon Beauty, 7 days, 28 days, and all history | 42 | 0 | 0 | .93 | |

A blank means that no more than ten sampled nodes drifted far. A window of one day was held every night before, too.

On a home's second night there is no usual turnover to go by. Had each night been a second one, one more would have been held: a week's window after two missed nights.

## The wrecks

On Online Retail with windows of 7 and 28 days, and Beauty with 28 days and all history, we gave all or half of the items another id, and permuted all, 45% or 30% of them.
All twenty nights were held.

## Whether a night moves on

[The test of the edges' sketch](bug-r14-paths-that-took-turns-were-held.md) matters only for new data on an old path. Leaving out the window of one day, it knew 257 of 259 sound nights
for later ones. Given each of those nights in the wrong order, it took one for later: the night on which the new market arrived. Where edges have times, those decide first.

## Measured again

After the method's fixes, and with the stricter excuse and test of the sketch, we ran all the chains and wrecks again. As before, the old rules held 16 nights, and the new ones no other. All twenty wrecks were held.
The sketch knew 256 of the 259 sound nights for later ones, and took none in the wrong order for later.
