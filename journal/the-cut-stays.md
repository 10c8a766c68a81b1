# The cut stays

## The problem

A continued night cut the graph from nothing: seven blurs of the frame, a bisection, four votes among the landmarks and four among all nodes. That was 19 of its 51
barriers. Every arc also crossed the network twice, to its shard and then to its partition. And no partition could keep anything for the next night, which would give it other nodes.

## The choice

Arcs go straight to last night's owner of their tail. The shards tell it last night's owner of each head too, so it can hold one round of the vote with no exchange.
The prices are still found by one task, from a sample of the bids. Only the nodes that move are sent on, which took `assign` from 7.3 bytes a row to 0.1.

On `python -m benchmarks chain --edges 10e6`, by itself, this took a continued night from 51 barriers to 32, and from 336 bytes a row to 329. The bytes
hardly fell because the arcs now carry their times, and are written once more to be [kept](keeping-the-arcs.md). CPU time was within the noise of a busy machine.

## How fast one vote a night mends a cut

We ran the votes alone, with no training, from a real fresh cut. *New market* forgets the owners in an eighth of the partitions. *Emptied* moves those partitions' nodes into as many others, which
doubles their load. Cells are the rows that the stitch gathers, over those of the fresh cut, after 1, 4 and 16 nights.

| Graph, partitions | Unchanged | New market | Emptied |
|---|---|---|---|
| Communities of 100, 16 | .99, .98, .97 | 2.03, 1.12, .97 | 2.06, 1.15, .98 |
| The same with two sides, 16 | .97, .94, .92 | 2.05, 1.14, .94 | 2.06, 1.26, .98 |
| Gowalla, 64 | .99, .96, .94 | 1.48, 1.09, .98 | 1.49, 1.12, 1.00 |
| The lake of 10 M, 16 | 1.00, 1.00, 1.00 | 1.22, 1.04, 1.00 | 1.22, 1.05, 1.02 |

Loads stayed between 0.88 and 1.08 of the mean on every night, the first included.

- **Letting every node vote every night failed.** It mends a little faster, with 1.01 to 1.04 four nights after a new market. But a market's shoppers and products, once parted, swap partitions for ever: 8% of the
  lake's nodes still moved on the 16th night. So a random quarter of the nodes sit out each night, and then 0.1% do.
- **Sending a new node that hears no vote after its largest new neighbour** gained 1% to 2% on the first night, and about nothing by the fourth. It was tried only in that simulation.
- **Taking last night's prices** would save a barrier. We did not build it, since a new market would then overload its partitions for a night.

## Sixty nights

`python -m benchmarks chain --edges 2e6 --partitions 16 --nights 60 --versus-fresh`, once, at a387edb9. The lake's rows were all replaced twice, and no night was cut anew.
The last three columns are scores of `graphquilt evaluate`, which we computed beside it.

| Night 60 | Rows gathered for each node | The run's own recall | `community` | `link` | `seam_link` |
|---|---|---|---|---|---|
| Continued | 3.44 | .2337 | .784 | .485 | .167 |
| Fresh | 3.48 | .2349 | .783 | .482 | .200 |

The two cuts have different seams, so `seam_link` scores different edges. We did not look into its fall.

## When the graph is cut anew

`census` starts the run again with a fresh cut, and last night's vectors, if the number of partitions has changed, if new nodes have over a quarter of the arcs, or if the average node has lost half of
its edges. The quarter is a judgement from the table, where an eighth costs a few nights of larger gathers. Splitting or merging partitions would need a local bisection, for an event that comes once in a doubling.

A graph that churns so much every night would be parsed and numbered twice every night. So the census records it, and the next run plans a fresh cut from its start.
