# A night that forgets

**The problem.** A continued night gets a trace of erased rows back from the rest of the graph ([ni13](bug-ni13-the-graph-hands-a-trace-back.md), [ni14](bug-ni14-deep-or-divided-private-groups-keep-a-history.md)).
Of six designs, only training from nothing removes it. The sixth gave the person and all their private nodes a fresh start, and still left 15 standard errors in ni13.
Such a night has a cosine of .7 to .8 with the one before, so it cannot be every night. It must come when rows were erased, and not when a window rolls.

## Telling erasure from expiry

| What a run keeps of each node | Why not |
|---|---|
| Its degree, checksum and MinHash, as before | They cannot tell expiry from erasure, and four lanes miss most single losses |
| One count of the rows that will not expire | The next run's window is not known: nights are missed, and refreshes move it by the hour |
| A count and a checksum for each day | If the count grows, a loss is hidden. That is every node that gains without times, and every late row. To take growth for a loss would make a growing graph forget monthly |
| Nothing: compare with the cache | The cache may decide no bit |
| **A count for each relation, slot of 45 minutes and 12 bits of a hash of the ends** | Chosen. Whether one set lies within another cannot be told in much less than some bits for each row |

These were weighed on paper, and only the last was built. A node with over 1,024 rows is counted by day, or a giant's rows would swamp its shard. The count is `method/row_counts.py`, and gives a flag for each node, which a night that trains only near changes can use too.

What has expired is read from where each table begins (`method/expiry.py`). We set no limit to how fast a table's beginning may move, since lakes that drop a week at once would forget for nothing.
So an erasure of only the very oldest rows passes for expiry, from which nothing can tell it. A relation within a table does have a limit, or the erasure of a rare relation's first row would pass too.

**Cost,** on nights 1 and 2 of `synth --lake --edges 4e6`, in one process, one run each on a busy machine. The digests are the same.

| | 0.5 | With the counts |
|---|---|---|
| CPU s | 28.3, 26.8 | 30.1, 28.7 |
| MB written by all steps | 607, 558 | 674, 624 |
| MiB published | 84 | 105 |

Without times a published run grows by 4.5 bytes an edge, which `plan` now counts. The times above are from before the splits stopped sorting their entries, whose gain we did not measure.

That is dear, and the first place to save: counting only at the rows' sources would halve it, but leave the targets without a flag.

## When it is due

- **The debt is in the run's spec,** and is fixed when the run it continues is chosen. So a retry decides alike, and the debt follows the vectors: a rollback returns to the old debt, and a held night pays off nothing.
- **The days count from the first run that was tried** after the last one without the loss, whatever became of it. We do not ask whether that one had the loss too: it may have failed before counting, and the answer would depend on when we asked.
- **The client decides if it can,** from the date. With no date, or if tonight's own loss is already due, the census starts the run again, which costs one index stage.
- **A refresh never forgets,** or the jump would come at midnight's refresh and not with the night.
- **A run of 0.5 has no counts,** so every node may have lost a row.
- **Drift cannot hold it,** but drift was also what held another graph with the same ids. So where the edges do not show the same graph, the mean drift still counts.

`forget_days` is under `[run]`, since it decides bits.

## What we saw

| Nights, through `embed` | |
|---|---|
| `synth --lake --edges 3e5`, nights 0 to 9, with no date or window | Late rows, the compaction and the rolling made nothing due. The erasure of night 8 did |
| The same, nights 7 to 13, with `forget_days = 4` | Night 12, the peak day, forgot and was published. Its drift was .19, where the others' was .04 to .06, and its recall .398 after .373 |
| Online Retail, nine nights of a rolling 90 days | Nothing became due. Two nights with `forget=True` were published, with a drift of .11 |

**Tests.** Those of ni13 and ni14 were expected failures on the night after the erasure. With the same scenes and limits, they now pass on the night that is due, through `embed`:

| Was | Is |
|---|---|
| `test_a_night_leaves_no_more_of_erased_purchases_than_a_fresh_run` | `test_the_night_that_is_due_leaves_no_more_of_erased_purchases_than_a_fresh_run` |
| `test_no_private_group_hands_the_old_vector_back` | `test_no_private_group_hands_the_old_vector_back_to_the_night_that_is_due` |

Those of the very next night, in `tests/pipeline/test_erasure.py`, are as they were.

**What failed.** Numba could not type a comparison with a variable that a later branch of the same loop assigns. The kernel that compares two runs now sums each group of entries first.
