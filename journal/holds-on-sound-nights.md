# The stricter holds, on sound nights

Four checks were added or tightened: [nodes that do not return](bugs/r8-replaced-ids-were-published.md), [nodes that drift far](bugs/r9-partly-permuted-ids-were-published.md),
[the excuse](bugs/r10-a-lost-feed-was-excused.md) and [the time of the newest edge](bugs/r24-a-backfill-became-current.md). We ran chains of real pipeline runs by hand, once each with the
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

[The test of the edges' sketch](bugs/r14-paths-that-took-turns-were-held.md) matters only for new data on an old path. Leaving out the window of one day, it knew 257 of 259 sound nights
for later ones. Given each of those nights in the wrong order, it took one for later: the night on which the new market arrived. Where edges have times, those decide first.

## Measured again

After the method's fixes, and with the stricter excuse and test of the sketch, we ran all the chains and wrecks again. As before, the old rules held 16 nights, and the new ones no other. All twenty wrecks were held.
The sketch knew 256 of the 259 sound nights for later ones, and took none in the wrong order for later.

## Imprints, and backfills without times

We ran the same chains again with [the imprints](bugs/r8-replaced-ids-were-published.md) and [the test for a backfill](bugs/r24-a-backfill-became-current.md), and eight more: Online Retail with windows of 3 and 90 days,
both shops with a node for each order, the new products and the new market without times, and the outside recorder's market. **Of 379 nights, none was held that had passed before.** The imprints held none even with no usual share to go by.
Dates were ignored in the test for a backfill.

| Given to the test for a backfill | Held |
|---|---|
| The next night, or the one after a gap of one or three | 0 of 976 |
| The night after one that followed a gap of one, three or six | 0 of 841 |
| A missed night, once one, two or five later ones have run | 914 of 920 |
| A night one or four before the first of three | 533 of 577 |

The last two leave out the window of one day, whose nights share too little to tell. The table below says which wrecks of the items' ids were held.

| Graph | Replaced: 20% | 5% | 3% | 1% | Permuted: 8% | 4% | 2% |
|---|---|---|---|---|---|---|---|
| The market, 50,000 and 200,000 edges | held | held | held | | held | held | |
| Amazon Beauty, 28 days and all history | held | held | held | | held | held | |
| Online Retail, 28 days | held | held | | | held | held | |
| Online Retail, 7 days | held | | | | | | |

In a week of Online Retail few items keep their buyers overnight, and many have the same ones, so the allowance for chance is large. With 5% of the shoppers replaced, or 8% permuted, every graph was held.
None was when 5% of the rows got another row's target. We made each of these 66 wrecks current, held or not, and the sound night after it always passed.

## After the mends of backfills and refreshes

We ran seventeen chains after [c1](bugs/c1-an-undated-table-excused-a-backfill.md) to c8 and [n1](bugs/n1-deleted-rows-excused-a-backfill.md) to [n5](bugs/n5-a-dated-table-excused-a-backfill.md), and judged the same facts
by the rules before and after them. A held night was promoted. **Of 230 nights, the new rules held none that the old ones passed.** The wrecks and the backfills above were not given again.

| Chains | Nights judged | Held before | Held now |
|---|---|---|---|
| The drifting market: 20,000 edges with and without times, and 200,000 with a gap | 44 | 0 | 0 |
| Online Retail: 7 days with and without times and with gaps, 28 days nightly and weekly, and growing | 94 | 0 | 0 |
| ... 3 days | 10 | 1 | 1 |
| ... joined by Amazon Beauty with times, or beside it without | 19 | 0 | 0 |
| ... 7 days in four dated relations, one of about ten rows a day | 20 | 1 | 1 |
| ... with a refresh that moves the window by three days at once | 18 | 6 | 3 |
| Amazon Beauty: 7 days, 28 days with times, and all history | 25 | 0 | 0 |

The first of the five was a home's second night. In the others a type or a relation really did shrink by over a fifth.
