# Groups

Users could list an account's neighbours, but nothing said where a ring ends: fellows went down to a cosine of .63, and strangers up to .91.
We wanted precision and recall of .9 with fixed defaults. They were chosen on five graphs: a market (seed 3), a lake (seed 1), the guide's hired shoppers,
and rings planted in Gowalla and Beauty. [The guide](../docs/fraud.md#what-it-finds) has the figures on new seeds.

| Tried | What happened |
|---|---|
| Cut where the mean cosine inside most exceeds that outside | On the lake, those who had once viewed a ring's product outnumbered its members. Two of 57 groups were mostly right |
| Leave out nodes with under 4 edges | Market: precision .64, recall .90. With under 5: .78, .96 |
| Also subtract 1 / degree from each node's cosine | Recall .99 on the market, the lake and the hired shoppers. Multiplying by 1 - 2 / degree was a little worse |
| Settle each group among the 200 nodes around its first member | Market: precision .15. Any patch of a community looks isolated if its other neighbours were not fetched |
| Fetch again around the centre, until the group stays | .95, and 1.00 on the lake |
| Drop crowds whose exact twins mostly have few edges | Removes those who only ever took the hub, which were the best false groups |
| Cap the score at four times the gap after the last member | On lakes of 20 M (seeds 13, then 16), honest seeds that got a group fell from 21% to none |

The last two were added after seeing seeds 21 and 11 to 13, so the guide reports 14 to 16.

## Finding where to start

Growing a group takes several searches, so it is done only from *suspects*, whose own list drops steeply somewhere. That is a filter in the last step of
`similar --all`, so the fleet does it and writes two rows for each suspect. A drop of 1.2 times the least score missed 7 of the 30 hired rings.
At 0.8 it missed none, and passed 0.1% of the market's honest accounts and 5% of Beauty's.

## What fails

Takeovers of accounts with long histories: Gowalla's recall is .13. On the lake it falls from .94 at 5 M rows to .63 at 20 M, and we did not find out why.
Groups are grown in one process, which was not tried beyond 740,000 accounts. `explain` and `compare` likewise read the edges in one process.
