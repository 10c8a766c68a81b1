# A night that forgets

**The problem.** A continued night gets a trace of erased rows back from the rest of the graph ([ni13](bugs/ni13-the-graph-hands-a-trace-back.md), [ni14](bugs/ni14-deep-or-divided-private-groups-keep-a-history.md)).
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

What has expired is read from where each table begins (`method/expiry.py`). At first we set no limit to how fast that may move, since lakes that drop a week at once would forget for nothing. [That hid erasures](#tried-by-an-outside-test).
A relation within a table has a limit of its own, or the erasure of a rare relation's first row would pass for expiry.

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

## Tried by an outside test

**Erasures that made no night due,** each now with a test that fails without its fix:

| What was erased | Why it passed | Now |
|---|---|---|
| A whole person, whose only neighbours were busy and gained others | Only the nodes that stay were counted | A node that goes with unexpired rows has lost them |
| A row between busy nodes, with no times | All such rows were one day, so any gain hid it | They keep 10 bits of the hash, which is as many entries as any other node may have. The small test sees 48 of 50 or more |
| A table's oldest rows, though its `keep` or window covered them, or they spanned weeks | A beginning could move at any speed | It goes by `keep` or the window, and else by the pace of time, as in the checks. So a lake that drops a week at once must declare its `keep`, which the checks ask anyway |
| A row of a long table, on the day that was leaving a short one of the same relation | Stamps know no table | The checks' counts by table and day decide |

Two plain windows could make a night due for nothing: one that rolled on a dated day with no rows, and the first roll of one of two unnamed tables that began together. Both are mended.

**The proofs.** "Nothing can tell the oldest rows from expiry" held only with no declaration, and within the pace of time. That stays, with the 45 minutes at a window's start: a night later those rows would have expired, and left the same trace.
A hash that collides at both ends stays too, as any doubt about a gain would make every growing graph forget. For rows between two busy nodes that both gain, there is a fix, [stamps by pair](#stamps-by-pair).

**What held.** A forgetting night gave one digest alone after a kill and a retry, and on a cluster that lost a worker. After two rollbacks, to before the erasure, the next night forgot, and so did one after a restore.
Exports of changes have every row across it, and reduced ones keep their axes. A lost day, shuffled targets, a repeated day, permuted ids and doubled rows each held it, and a drift over the limit did not.
Ten nights of `synth --lake --edges 1e5` became due with night 8's erasure and no sooner. Online Retail, rolling by 20 days over Christmas with dates and no window, made nothing due. A refresh that becomes a full night does forget, which the docs now say.

**The ported tests** have the scenes and the limits of ni13 and ni14. Their home loosened three checks for all three nights, where only the erasure needs that. The night that is due now passes the usual ones.

## Rows between busy nodes

This is ue5. We erased the one row between two nodes, through `embed`, once for each line:

| Times | Each node's other rows of that relation | A night became due |
|---|---|---|
| All on one day | 1,100, and no gain | Yes |
| All on one day | 900, then 910 | Yes |
| All on one day | 1,100, then 1,110 | **No** |
| None | 1,100, then 1,110 | Yes |
| None | 10,000, then 14,000 | **No** |

**Keeping 10 bits of the hash within each day** is a change of one line, and no mend. So many gains hide a loss at one end with a chance of 1 − exp(−gains / 1,024), which is 98% at 4,000: that is the table's last line.
It would also let each split send a giant's shard 1,024 entries for every relation and day, where it now sends one.

## Stamps by pair

They replace the counts at the nodes. A stamp is a row's relation, its slot, and 28 bits of each end's hash, and its shard is chosen by a mix of both ends. So no node is busy, and one that has gone needs no case of its own.

- **A split is stamped once.** A shard's published blob has a section for each split. The cache is always the previous run's, so a kept split's section is copied from that run's blob unopened, and the cache holds none. A run that has lost a blob of the previous one therefore reads all its input.
- **Only the splits that have gone are opened,** and their stamps are looked for among the new splits'. Without a cache those are all of both nights, which gives the same answer.
- **It adds no barrier.** The step runs beside `list_labels`, so it cannot know what has expired. It sends the ends of all the rows that have gone to their nodes' shards, which drop the expired ones and flag the others' nodes.

| Weighed on paper | Why not |
|---|---|
| Some bits of one hash of the pair, about 12 a row | It tells that a row is lost, but not whose, and training needs that |
| Shards by the source | A giant source swamps one |
| A blob for each split, which later runs name again | Nothing would be copied, which saves about 6 bytes a row for each copy of a run. But every run would depend on older runs' spaces, as only refreshes did, and that has had many bugs. It is the next saving |

**Cost,** on night 2 of `benchmarks chain --edges 4e6 --processes 2 --steps`, one run each, side by side on a busy machine. The recall and the pinned digests are the same.

| CPU µs a row, and bytes sent | Counts | Stamps |
|---|---|---|
| `parse` | 0.67, 12.0 | 0.69, 12.3 |
| `survey_kept` | 0.27, 8.4 | 0.21, 4.0 |
| `check_stamps` | | 0.08, 8.6 |
| `number` | 0.51, 25.0 | 0.23, 14.5 |
| `write_directory` | 0.45, 10.1 | 0.04, 4.5 |
| The night | 7.99, 262 | 7.02, 251 |

The published run is no smaller: by those bytes, the stamps take about 6.3 a row where the counts took 5.6. Fewer bits would hide no more losses in a small graph, but in one of billions they would flag most nodes.

**The tests** are `test_an_erasure_between_busy_nodes_is_noticed_though_both_gain`, the two after it, and `tests/method/test_stamps.py`.

**A second reader tried them** through `embed`, and found no erasure that was missed. A night was due after an erasure within a compaction under a window, of a row whose duplicate stayed, of an undated row beside a window, and of a row dated 1970.
So it was after a blob of stamps was deleted or zeroed. None was due for the same compaction and window with no erasure, nor when the shards then changed.
A night is due for nothing if an archive rounds its times, or a lake with no window rolls past rows dated 1970. That is the safe side, and the limits now say so.
The limits' one loss in 270 is right: 2^28 over a million.
