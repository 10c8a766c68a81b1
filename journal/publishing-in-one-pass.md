# Publishing in one pass

**The problem.** On a usual night of a lake, all that follows the stitch took 1.6 CPU µs a row with `set_aside`, and the whole night may take 3.3.
It sent 59 bytes a row. On 192 machines each step that asked every store took 4 to 10 s, however little it computed ([the fleet's table](the-fleets-table.md)).

Figures are of the third night of `synth --lake --edges 21e6`, in 32 partitions. Each is as large as one of a lake of 100 M: 660,000 rows, 34,500 nodes and 10,000 products.
The machine was busy, and CPU times varied by a third between runs.

## Where a partition's time went

| Work | ms | Why |
|---|---|---|
| Two exams | 265 | 70 M pairs in floats. Each exam loaded the same inputs, and worked out the popularity for both |
| The judges | 158 | 60 M pairs. 8,100 seats had only 3,000 distinct judges, and every list filled a heap from nothing |
| `set_aside` | 140 | A dozen NumPy passes over the arcs, and two sets of sums for every node |
| Queries, with `fold` | 140 | A second table of all vectors, from which 47,000 rows were gathered |
| Turning, and checking what was written | 68 | Half of it padding and copying blocks |
| The directory | 92 | Half of it row counts, which stamps have replaced |
| The rest | 180 | |

## Each change by itself

| Change | Before | After |
|---|---|---|
| The half-life is chosen before any ranking, since it needs no vector. So both exams are sat at once, at every temperature that the fit may choose | 265 ms, two steps | 165, one |
| Products of bytes rule out rivals, and a question closes once no bias can carry one over its bar | 100 of those ms | 50 |
| `describe_ends` works out candidates and exclusions once, and stashes them | 165 + 46 | 84 + 55 |
| A judge's products are shared by its trials. The best of 32 lanes give each list a floor | 118 | 46 to 60 |
| One set of sums, split at the cutoff. The older are faded to now | 5.5 bytes a row | 3.3 |
| One kernel finds the exams' arcs | 40 ms | 13 |
| Kernels turn and check the vectors, eight at a time. Queries are turned after they are made | 68, and 20 for the means | 34 |
| Queries take their minor targets from the last round's rows | 47,600 rows of 64 bytes, and a table of 3.6 bytes a row | 9,500 rows of 140, and about 1.9 |
| ... in time | 140 ms | 28 + 33 |
| All the shuffles of a task come in one read, and `describe_ends` passes on members, popularity and ties | 19 reads from every store | 3 |

Up to the queries, both scores stayed the same to the last digit, and the lifts within .0002.

## All together

The old and the new steps ran side by side on the same night, three times.

| | 24dd1696 | Now |
|---|---|---|
| CPU seconds | 36.1, 44.4, 43.6 | 19.6, 19.9, 21.1 |
| Bytes a row | 59.0 | 51.6 |
| Barriers after the last round | 6 | 6 |

The old figures have the row counts, at about 1.4 s and 5.6 bytes. The new have the stitch's memory, at about 1.3 s and 11.3 bytes. They lack what the last round now does for queries, which is about 0.9 s and 1.9 bytes.
So the time has halved, where the aim was 0.38. The bytes are about twice the aim of 24. In production the queries gain more, since more targets are in other partitions. That was not measured.

## Queries from rough rows

The last round has a four-bit row of each neighbour. It is unsmoothed, and a round or more old. These are cosines with the exact query.

| A target is fetched if its share is over | Fetched, of 47,600 | Least | One in 1,000 is under | Least in `test_time`'s fresh night |
|---|---|---|---|---|
| Never | 254 | .74 | .981 | |
| .6 | 4,200 | .93 | .991 | .987 |
| .4 | 6,000 | .97 | .995 | .987 |
| .25 | 7,500 | .97 | .996 | .992 |
| **.15** | 9,500 | .97 | .996 | **.996** |

The test asks for .99. Each further fetched target spares a mean, so the bytes hardly differ from .4 to .15.
On another lake, of 3 M rows in 32 partitions, 30,000 views of the next day had a recall@20 of .3378 with rough rows and .3373 without (±.0003).

Summing a partition's own targets exactly gained nothing, since rounding the mean is then most of the error. Fetching every target with under 32 edges raised the least to .98, and doubled the rows.

A loose target counts as its source, which is nearly always its only neighbour. So no task needs another's placed nodes, and `fold` is no step.

## What failed, or was left

- **Cones around cells rule out too little.** With cells of 32 or 128 nodes, 86% of the pairs remained.
- **A bound from 28 principal directions** left 49% of the pairs, and 6% for the third of the questions with the highest bars. A quarter of the targets score under .55, and have thousands of rivals but few in any one partition.
  Closing those in the source's own partition would spare two thirds of the scan. It takes a barrier, or a gather in every partition, which costs more at this size.
- **Stashing the last round** would save 13 bytes a row. But a loss after its checkpoint would then repeat the whole stitch.
- **Four-bit queries** would save 3.5 bytes a row, and change every reader.

## The roofline, and what stands in the way

For one partition, at one vector instruction a cycle and 2.5 GHz:

| Work | Amount | ms |
|---|---|---|
| Rivals and judges | 66 M pairs of 128 bytes | 53 |
| Turning vectors, queries and the memory, and turning the vectors back to check them | 2.3 G products of floats | 56 |
| Hashing and writing | 22 MB | 30 |
| One pass over the arcs | 1.3 M | 10 |

That is 0.23 µs a row, of the 0.95 that remain on the busy machine. The rest is spread thinly: no other function takes 15 ms. Most of it packs, checks and unpacks what one step hands to the next.

Of the bytes, 31 a row are the published run itself. For each node that has 136 bytes of vector, as many of query, 216 of the stitch's memory, 41 in its part and 73 in the directory. Stamps add 121.
The memory is written twice, by the last round and then turned and in the order of the cells. Publishing it as the last round wrote it, with the turn and the order beside it, would save 11 bytes a row.
