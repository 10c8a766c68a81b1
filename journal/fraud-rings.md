# Fraud rings under the contrastive trainer

**Problem.** The fraud team starts from one known member of a ring and looks at its ten nearest nodes. With the old trainer those held
.63 of the possible fellows for a shopper and .90 for a product. That must not fall, and we aimed for .75 on shoppers.

All figures are single runs on `synth --edges 20e6`, given as shoppers / products, unless stated.

## Fresh runs needed nothing

By `graphquilt evaluate`, commit 5e38b48 scores .631 / .899 and commit 768d5c0 scores **.969 / 1.000**. Two other seeds of the graph give
.981 and .964 for shoppers. We had expected to tune for this, so we took the trainer apart to see what the gain depends on:

| Variant | Rings | Note |
|---|---|---|
| The defaults | .970 / 1.000 | These rows sample the members differently from `evaluate`. |
| No final smoothing; twice as much | .961 / 1.000; .974 / 1.000 | |
| Full confidence for nodes with few edges | .968 / 1.000 | `seam_label` falls from .953 to .924. |
| No damping of popular neighbours | .989 / 1.000 | Not taken, since the aim is met and the real graphs were tuned with it. |
| One round of the stitch | .812 / .998 | |
| No stitch | .508 / .221 | |

So the gain comes from training across the seams. A ring belongs to no community, and the cut scatters it. At 4 M edges in 32
partitions, only 60% of a ring's nodes lay in the partition that had most of them.

## A ring that arrives whole

That suggested a worse case. A continued night has one exchange, of last night's vectors. A new node has none, so an edge between two
new nodes in different partitions is not trained at all. The generator's rings never change, so no score showed this. We gave the
rings' nodes new ids on night 1:

| What is new | Method | Night 1 | Night 2 | Night 3 |
|---|---|---|---|---|
| The accounts | As it was | .970 / 1.000 | .969 / 1.000 | .970 / 1.000 |
| Accounts, products and seller | As it was | **.073 / .202** | .650 / .859 | .966 / 1.000 |
| | Three times the steps | .051 / .175 | | |
| | **New nodes grouped by the cut** | **.849 / .922** | .957 / .984 | .979 / 1.000 |
| ... in 256 partitions, not 32 | Not grouped | .015 / .131 | | |
| | Grouped | .765 / .933 | | |

The old trainer scored .497 / .904 on such a night at 4 M edges in 32 partitions, where grouping scores .809 / .940. So this case had got
much worse, and it is the one that a fraud team cares about most.

**The choice.** A continued night's cut had two rounds in which nothing happened. Now each new node draws a random priority and a
partition, and in each of those rounds it copies the draw of highest priority among itself and its new neighbours. The usual last vote
then sees a ring that mostly agrees, and keeps 90% of it together. An ordinary new node is outvoted by its old neighbours, so the share
of arcs cut did not change. The rounds look up only the neighbours of new nodes. Hubs are not followed, and prices still
decide the balance.

**Not tried.** One round should be too few: a ring's accounts would follow a product while its products follow an account, and the last
vote would swap them. More exchanges would work, as nights 2 and 3 show, but every night would pay for them.

**Limits.** The generator's rings are small and dense, and the first night's score falls as partitions grow many. A large body of new nodes that mostly know each other still
[needs a full night](thirty-drifting-nights.md#what-is-still-weak).
