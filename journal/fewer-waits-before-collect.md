# Fewer waits before `collect`

## The problem

On 200 machines the steps up to `collect` took 48 s of a calm night's 176, for 3% of changed rows. The aim was to halve their barriers, their reads from all stores and their bytes. **It is missed.**

These are the means of a calm third night of fc58339e, with 1.33 B rows. Its kernels were built for AVX2, which about doubles the computing.

| Step | Tasks | A task's seconds | ... in reads | ... in puts | Bytes written for a row |
|---|---|---|---|---|---|
| `parse` | 47 | 5.3 | 0.9 | 1.8 | 2.7 |
| `identify` | 256 | 2.0 | 1.3 | 0.5 | 4.3 |
| `survey_kept` | 512 | 1.6 | 0.7 | 0.2 | 2.9 |
| `list_labels` | 1 | 3.3 | 0.3 | 0.4 | |
| `check_stamps` | 256 | 1.9 | 0.5 | 1.3 | 6.1 |
| `number` | 256 | 3.4 | 1.5 | 1.0 | 6.5 |
| `forward` | 512 | 0.7 | 0.6 | | 0.4 |
| `collect` | 512 | 3.3 | 0.7 | 1.5 | 20.0 |

## What changed

No published bit did. None of the three was timed by itself on real machines.

| Change | Gain | Cost |
|---|---|---|
| On a cluster, a partition keeps the hashes of its rows' keys. New ones come with the arcs, unless the head lives at the receiver | A calm night has no `identify`, and its survey reads only from its own machine, beside `parse`. That is two of this part's six reads from all stores, and about 3 bytes a row by arithmetic | The cache grows by 4.3 bytes a row. The first night after a fresh one sends the hashes with all the arcs that it moves. A fresh `collect` peaks at 168 bytes a row and not 150, for a column of zeros |
| `find_losses` compares the stamps, and `check_stamps` only copies them | `number` no longer waits for three copies of 6 bytes a row, which fill free slots until `census`. On a fresh night it waits for no stamps at all | One more task for each shard, which reads the new stamps again |
| The end of a log is sought among its latest milestones first, and they are joined as arrays | `list_labels` runs alone between `parse` and `number`. With the milestones of 1,314 splits, these parts of it fell from 1.08 s to 0.10 | None |

The roll is still cached. `survey_kept` returns that blob as its own output, so that `number` gets it in the same read as the summaries.

A fresh night keeps no hashes. Its holders are shards, so nearly every arc would carry one: 16 bytes a row to be written and read again, beside the 19 of the routed arcs. So `identify` stays, for the night after.

**At first every kept cut had hashes, which was a mistake on one machine.** With 88 M rows in a folder, the index of the second night went from 141 CPU seconds to 175, and that of the third from 79 to 83 (medians of three, with the day's other changes).
A read from all stores costs nothing extra there. So only a night with a cache on a cluster's workers keeps them now, which was not timed again. On a cluster the night after a fresh one still pays that price, once.

## What was not built, and why

These are arithmetic.

| Idea | Why not |
|---|---|
| Send only the stamps that have changed | A shard's stamps are one published blob, so a store would have to build a blob from another |
| Send only the arcs that have changed | Every arc's head is renumbered on every night. The second copy would have to be last night's blob and tonight's inputs, which is one copy fewer |
| One number for an arc's split and its time | It saves 9 of an arc's 63 bits, or 0.5 s. Three readers would each search for the split, which costs as much |
| Move the arcs beside `parse`, with no `forward` | `route` keeps that barrier anyway, so it saves about 2 s. A hub's holder depends on tonight's degree, so some arcs would still need the step |
| Keep `forward`'s answers for `collect` | 3 bytes a row, and `collect` reads from all stores anyway |
| Read the cache's index less often | A machine shares those reads already |

Still in the way: the four barriers after `parse`, `find_losses`, `number` and `route`, and the 32 bytes a row that the second copies of the arcs and hashes and the further two of the stamps take. A split of a million rows is one task of 5 s, and smaller splits would cost every fresh night more parts.
