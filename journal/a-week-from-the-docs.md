# A week from the docs

Conditions, the outputs of every night, `pin`, `erase` and the server's `context` and `where` were meant to take a retailer from a lake to a page with under 20 lines of glue.
An earlier week had needed 100, and could not finish an erasure. This one was run by someone who wrote none of it. It was set up from the docs alone. The source was read from the second day on, to choose where to look.
The six faults below were found by an outside test.

## The week

`synth --lake --edges 1.2e6`, with UUIDs and an added column `is_bot`, in a window of 21 days. The home was `cluster up` with two workers and three stores, beside `serve` with two workers, and `follow`.
It had three outputs: lists that exclude purchases, int8 vectors and groups, each with `keep = 2`.

| Night | What happened before it, or during it |
|---|---|
| 1, 2 | Steps. A backup of the catalog |
| 3 | Seven shoppers and three products erased, of whom two were only in a step and two had yet to come. A store and a worker killed |
| 4 | Two days compacted, with the originals there for 6 s. The follower killed, and an erasure while it was down. Bad rows, `pin` to the night, and `unpin`. The night held by a pin. `promote` killed in its first output, with the leader |
| 5 | `erase` killed four times. The leader killed. A rollback. Two restores of the catalog from before an erasure, and the night made again after each |
| 6 | `--forget` |
| 7 | Held, since four days had left the lake. Made again once they were back |
| 8 | The erasures finished |

A folder had three nights, a backup, an erasure and a restore. So had a folder that e68a9a18 had made and backed up.

**Glue: no line of code.** It took 27 lines of `graphquilt.toml` and seven commands: `run`, `follow`, `serve`, `outputs --latest` for the loader, `cluster backup`, `erase` and `erase --status`.
The bad day took `pin` and `unpin`. Finishing the erasure after a restore took `adopt --delete-unknown`, the deletion of an export made by hand, and a lower `hold_hours` in place of a day's wait.

## The checks

| What | Against | Result |
|---|---|---|
| The server's lists, with `context`, `where`, stock and unknown or erased ids | NumPy on an export of the same step | No wrong list in 1,800 |
| Nodes and degrees after nights, steps, compactions and `unpin` | SQL on the lake | Equal, but for the degrees that the docs say wait for the night after an erasure |
| Erased nodes in answers, asked three times a second | | None after 5 s, except for the restore below |
| Every byte of the homes, the outputs, the followers' state and `$TMPDIR`, for the ids as text and as 16 bytes | `erase --status` | No id once it said that nothing was left, but for what e68a9a18 had written. The same search finds ids that were not erased |

## What was wrong

| Fault | Cause | The rule now |
|---|---|---|
| **`keep` deleted the live output,** and `--latest` named the empty place. A night that is made again after a restore has the same ID and the same bits, so it took over the lost night's files. With other bits it could never write its output. A rehearsal in another home deleted the original's in the same way | Two records named one place | With `keep`, the lost night's output is deleted first. A place stays while any record wants it, and finishing another home's export gives no right to it |
| **`keep` deleted a user's files,** such as `product/clusters.npy` or a `groups.parquet` beside vectors | Names without the claim's tag were matched by a pattern | They are listed from the claim |
| **`erase --status` said that nothing was left, while exports by e68a9a18 had the ids.** It had listed them until their runs went | Their only record went with the run | Retention first gives each a record of its own |
| **The `work` of groups kept the suspects' ids for ever,** unknown to `keep` and `erase --status`. Any fleet on several machines needs that option | It is not recorded as an output | It is deleted once read. If an `[[output]]` is killed before that, it is listed, and goes with the output |
| A table that was killed before an erasure could not be finished | The refusal came from a worker, which does not say of what kind it is | Any refusal begins our own unfinished output again |
| A killed writer seemed to be at work, and kept its place for six hours. A test failed so once, with a third of the machine's process IDs in use | It was known by its process ID alone | The name has the process's start |

The first restore of the cluster's catalog also lost the whole list of erased nodes, and the server offered them again. That had just been found and mended, in db2ae4b7. The second restore kept the list.

## What is still awkward

- A reader that is killed, or whose hold a restored catalog brings back, keeps a run and its ids for a day. `erase --status` lists the run, but does not say that this is why.
- `restore` does not say, as `rollback` does, that the current run's output has been deleted.
- Buckets, Dask and Ray were not tried.
