# What an erasure excuses, and what it leaves

Two answers were wrong after `erase`. The checks passed a loss that the erasure did not explain, and `erase --status` said finished while files had the ids.

## The checks

**The problem.** The splits only counted the rows that they left out. So the dated checks set aside any loss of up to twice that many rows, and the checks of nodes excused a node of each type for each row.
Erasing 45% of a shop's shoppers let a night pass that had lost 40% of a day. After the erasure of a product that everyone had bought, the checks of nodes excused the loss of every shopper. The cache also kept those counts, so the dated checks went on excusing on later nights.

| Option | Why not, or what it gives |
|---|---|
| Take the erased nodes out of last night's samples | The samples have other hashes than the list, and a day's exact count cannot be taken apart by node |
| Count the erased rows by table, relation and day | That settles a day's rows, but not its pairs or its newest rows |
| Send each erased row's ends to the shards | It is exact for nodes, but changes what `parse` sends on every night |
| **Sample the erased rows like any others** | Chosen. Samples merge, so the dated checks see the lake as if nothing had been erased, and need no allowance at all |

Those samples travel under the complement of their split's origin, so no stored form changed. They are in scratch only, since they have hashes of erased nodes.
On that night one more task, `count_erased`, finds the sampled nodes that are only among the erased rows. A graph without times is sampled on that night alone.
The count is exact while a day has up to 512 nodes of a type, and often up to 4,096. Beyond that it is the sample's figure plus three standard errors, and never more than the erased rows.

A share of the nodes was not enough. The check of survivors weighs a node by its edges, up to five, so erasing the busiest could hold a sound night. The task gives that weight too.

## What is left

**The rule** is that a place is noted in the catalog before ids are written there, and that a note goes only when its writer has emptied the place. Seven things broke it:

| What `--status` missed | Now |
|---|---|
| An output beyond the last 500 | A note takes the place of its record, in the same commit |
| The suspects of a `groups` that was killed | Its writer leaves a note first. The special case for `[[output]]` went |
| An export that was killed, and then repeated after an erasure | The repeat took over the record with its own, newer list, and was then refused. It now leaves such a record alone |
| An export by a reader from before a restore | It leaves a note in the present catalog |
| A follower's folder | A note for each machine, which vouches for nothing while the follower changes nights |
| An output on another machine's disk | Records have the signs of the folders above, as stamps do |
| A backup there | The same |

Notes have no bound: about 400 bytes for each place that was ever written by hand. Folding them by their parent folder would bound them, but such a note could not end while newer outputs lie beside the old ones.
Dropping those that look deleted was rejected too, since retention runs on a leader that may not see the place.

## `follow`

It knows a compaction by its having most of an earlier file's rows. The new file had lost its erased rows and the earlier one had not, so the copy of a file that was mostly erased counted again.
Comparing the files before the erasure would have failed for a compaction that drops those rows itself. So both sides now lose them: the night's files are read again, and a step's hashes are made again from its rows.
