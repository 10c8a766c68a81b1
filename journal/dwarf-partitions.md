# Dwarf partitions

**The problem.** At 4 B edges the smallest of 1,024 partitions had 13,841 nodes, against a median of 211,767, and small
partitions had the worst alignment errors. Production has 8,192 partitions, and one that fails the gate costs the night.

Unless it says otherwise, a figure here is the share of arcs cut. "Market" is the referee's, and "synth" is ours, with
its hub. "1 in 200" forces production's share of landmarks, which leaves gowalla five for each partition.

## The cause

We counted each partition's nodes after every round, on synth at 20 M edges in 32 partitions. The smallest had .83 of the
mean after the first round, .39 after the second and .21 after the third. Two things made that happen.

1. **Prices only pushed nodes out.** A price rose once a partition had 1.05 of an even share, and was never below zero.
   So every attractive partition filled to 1.05, and the sum of all that room, 5% of the graph, came out of the least
   attractive ones. A partition that shrinks gets fewer votes and shrinks again. The more partitions there are, the more
   there is to take from the weakest.
2. **Some partitions were seeded with hubs alone.** A landmark counted as the square root of its degree, so a few dozen
   very popular products filled a partition. Their buyers are everywhere, so they kept almost nobody: over 90% of such a
   partition's arcs were cut. A single hub could also outweigh a whole partition, which left the next ones without a seed.

## What we changed

- A price may be negative, and keeps the load above 0.9 as well as below 1.05. That holds for the seeds too.
- A landmark's degree counts only up to 1,024 when the seeds are balanced.
- A node counts as 40 arcs of work, not 4, since the trainer's cost is mostly its negatives.
- The last round's prices come from up to 4,000 bids a partition. Beyond 1,024 partitions it is 1,000, as before.

Filling the weak partitions cut up to .01 more of the arcs. Three more changes won that back.

- On gowalla, whole partitions were seeded with only users or only places. A landmark's links to other types are now
  strengthened until they weigh 0.3 of those to its own type.
- With few landmarks, the two sides of a bipartite graph still swapped places in the last round. Now the side with the
  higher degrees is pinned in that round.
- A node's vote for its own partition is 0.08, not 0.12.

## Results

The real steps, with four seeds. The cut is their mean. Sizes are the extremes over all four, as shares of the mean.
Work counts a node as 40 arcs, before and after.

| Graph, partitions | Arcs cut | Fewest nodes | Most nodes | Most work | Most arcs |
|---|---|---|---|---|---|
| market 20 M, 32 | .445 → .448 | .68 → .89 | 1.15 → 1.07 | 1.11 → 1.07 | 1.11 → 1.12 |
| synth 20 M, 32 | .425 → .422 | .18 → .90 | 1.15 → 1.08 | 1.12 → 1.06 | 1.11 → 1.11 |
| gowalla, 64 | .612 → .580 | .21 → .69 | 1.41 → 1.18 | 1.26 → 1.06 | 1.14 → 1.36 |
| gowalla, 64, 1 in 200 | .822 → .726 | .37 → .77 | 1.35 → 1.14 | 1.23 → 1.06 | 1.15 → 1.35 |
| yelp, 16 | .679 → .665 | .38 → .67 | 2.16 → 1.32 | 1.69 → 1.04 | 1.15 → 1.68 |
| blogcatalog, 8 | .713 → .703 | .69 → .72 | 1.56 → 1.35 | 1.23 → 1.05 | 1.07 → 1.22 |
| market 300 M, 512 | .449 → .442 | .36 → .86 | 1.16 → 1.13 | 1.12 → 1.09 | 1.14 → 1.19 |
| market 300 M, 8,192 | .650 → .634 | .04 → .79 | 1.43 → 1.17 | 1.26 → 1.13 | 1.14 → 1.39 |

The last two rows are from one seed, in a simulation of the same rounds on the whole graph in one process. The market at
20 M is cut slightly more than before, by less than its seeds differ. Arcs are less even than they were, because a
partition of dense nodes now gets fewer nodes but more arcs. After these runs we raised a pinned node's own vote from 1 to
1.08, because a test showed that unanimous neighbours could still move it.

Over four continued nights of synth at 4 M edges in 32 partitions, the smallest partition kept .90 of the mean's nodes,
where it had .67. Between 1.7% and 2.8% of the nodes changed partition each night, where 4.2% to 5.2% did. That was measured before the
last changes to the links' weights, the own vote and the sample.

**A wrong guess.** We expected the worst alignment error to go with the dwarf. On synth at 20 M, with the SGD trainer, it
was .32 before, in the dwarf, and is .33 now, in a partition of ordinary size. That partition has the most arcs cut, .69,
where the dwarf had .94. So the error seems to follow how weakly a partition holds together, and not its size. We did
not repeat the run at 4 B edges.

## What else we tried

Each row is a single run of the simulation. It changes one thing from "floor alone", which is the old method with the
lower limit on prices and a node counted as 40 arcs.

| | market 20 M, 512 | synth 20 M, 256 | gowalla, 64 | ... 1 in 200 | yelp, 16 |
|---|---|---|---|---|---|
| the old method | .629 | .503 | .615 | .802 | .675 |
| floor alone | .626 | .501 | .626 | .814 | .674 |
| every landmark counts the same | .632 | .517 | .645 | .809 | .695 |
| landmarks count by how well their links agree, squared | .623 | .491 | .637 | .808 | .670 |
| no votes among the landmarks | .645 | .509 | .636 | .804 | .686 |
| nodes that heard no vote abstain | .628 | .503 | .626 | .820 | .674 |
| votes weighted by the voter's own bid | .633 | .488 | .715 | .712 | .689 |
| votes damped by degree | .643 | .518 | .636 | .859 | .691 |
| first bids scaled up to one size | .625 | .501 | .632 | .826 | .674 |
| looser limits before the last round | .623 | .498 | .645 | .839 | .677 |
| own vote 0.25 | .661 | .493 | .638 | .769 | .706 |
| links between types count 4 times | .613 | .485 | .577 | .813 | .668 |
| last round: the rarer type is pinned | .627 | .485 | .621 | .740 | .680 |
| last round: the commoner type is pinned | .640 | .516 | .622 | .761 | .691 |
| last round: higher degrees are pinned | .625 | .489 | .617 | .712 | .676 |

- Pinning by degree among nodes of one type did harm: .526 became .574 on planted communities with 1 in 200. So only
  neighbours of other types count. A bipartite graph whose sides have the same degrees gains nothing from the pinning.
- Pinning in the second round too was worse on every graph.
- A fixed gain for links between types raised the market's cut in 32 partitions from .445 to .458 at 6 times, and to .453
  at 3 times. Its landmarks have such links already, so only those that lack them now gain.
- A floor of 0.8 saved at most .003 against 0.9.
- At 300 M edges, with neither the cap on degrees nor the floor for seeds, one full-sized partition had .94 of its arcs
  cut. Either change alone brought the worst under .6.
