# The overlay: storing steps, and reading them with their night

## The problem

A step gives new rows to the nodes that some events touched. At the full size a day has 1,400 to 2,900 steps, and touches a third of 2.1 B nodes.
Every way of reading must give one row a node from one named step. No reader may hold the day, the catalog must stay small, and a server must take a step at a cost that follows the step.

A refresh of 0.5 was a run. It had a record, rewrote the whole directory, and made each server read every cell again. None of that can be done twice a minute.

## What was chosen

| Question | Chosen | Passed over, by arithmetic alone |
|---|---|---|
| A segment's order | By type, then by the directory's hash | By partition, as a night's parts are: 6,000 blobs a step, and a lookup would need a second index |
| How a part learns which rows are replaced | Each piece has a section for each of the night's tables | Looking its keys up: every partition would read the whole overlay |
| When to merge | By the number of steps, eight at a time, and one span late | By size, or whenever a merge ends: two followers would then write different segments for the same steps |
| Which steps stay | All, until the night goes | Deleting what was merged. That would save up to two thirds of the bytes, but needs holds on steps, a proof for each blob, and stamps for `--changed-since` |
| Where the history is | In the steps' blobs, as a list with skips of 64 | A key for each step: 5 MB in a catalog that every `open` of a bucket reads |
| Cells for approximate searches | Made by the reader, for each partition, as it loads a segment | Made by the writer: about 1.5 µs a node at every merge, also for types that nobody searches |

The night and its steps become one thing in three places. `Overlay.find` serves lookups. `Overlay.read_stretch` serves scans, exports, tables and merges. `SteppedIndex` appends each segment's cells to the night's, under a mask.
A step is a night's `RunRecord` with another ID, digest and `contents`, so pins, outputs and rollbacks needed a few lines each.

A plain `rollback` undoes the last `run`. If it only ever dropped the steps, a follower would lay them again within seconds, and a bad night would stay. If it always went back a night, the hourly job's rollback would reject a sound night.

## Figures

`python -m benchmarks overlay`, on nights of `synth --lake` with 3 M and 30 M rows, in a folder. The machine was busy, so these are CPU times of single runs, and repeats of the reads differed up to threefold. There are 80 steps of 15,000 draws.

| | 106,000 shoppers | 1,063,000 |
|---|---|---|
| Loading the night's index, ms | 56 | 572 |
| Loading a step, median, ms | 20 | 31 |
| From the commit to a real server's answers, mean and worst of ten, s | 2.0; 2.1 | 1.9; 2.0 |
| Writing, with merges, µs and bytes a node | 4.8; 297 | 5.7; 418 |
| A lookup, without and with the steps, ms | 0.5; 1.6 | 0.4; 1.7 |
| An exact search, likewise | 1.5; 3.4 | 19; 23 |
| An approximate search, likewise | | 1.4; 1.2, and 0.8; 3.3 in the worst run |
| Its overlap with the exact top 20 | | .995; .999 |

Such small steps pay mostly for their thirteen files. With 197,000 nodes a step, as 15,000 rows a second give, writing took 1.6 µs a node over 15 steps, and loading 213 ms. Each further level of merging adds about 1.3 µs.
The server's two seconds are its two looks at the home.

After 2,900 tiny steps the catalog's values had 2.9 kB, and the last step had 16 segments. The last hundred steps cost 17 ms each, and the second hundred 18. Opening step 1,001 by its ID took 0.2 s.

### What each change gained by itself

| Change | Before | After |
|---|---|---|
| Buckets of 192 nodes, and not 64: writing large steps, µs a node | 1.98 | 1.63, and a lookup takes 1.2 ms for 1.0 |
| Reading a large merged segment in the background: the step that brings one of 254,000 nodes, ms | 753 and 838 | 116 and 119 |
| Keeping the last reader's segments, so that they outlive it: a step, ms | 484 | 26 |

| Segments that make one | Writing, µs | Bytes | Segments, mean and most |
|---|---|---|---|
| 4 | 7.3 | 534 | 6.4; 10 |
| **8** | 5.7 | 402 | 8.2; 15 |
| 16 | 5.0 | 302 | 10.5; 20 |

### What went wrong

- The segments were first shared by weak references alone. A server keeps its old edition while it loads, so no test saw that anyone else read every segment again.
- A step's `--export` first took the key of its night's own export, and replaced that record. Any export of a step also stood in for the night's in `outputs --latest`.
- The rows that a step took were first stored beside its vectors, where readers may look, and stayed as long. They are edges, so they now have a closed space that goes when the next night comes.
- All merges first shared two threads, so a small one that was due would have waited for minutes behind a large one.
- A step that showed its own date made the nightly DAG read as far as that. It shows its night's.

## The roofline, and what stands in the way

A node is 330 bytes. Hashing and writing those take about 0.5 µs, against 1.6. Merges copy the vectors too. They could keep only keys and point at the first tables, which would halve their cost and the overlay's bytes, but an export would then gather from 12,000 tables.

- A day stores each touched row about 3.3 times, which is near 3 TB at the full size, and that stays for `keep_runs` nights.
- Going to the next step copies a mask of a byte a node, and the router's centres. That is small here, and perhaps 3 s among 400 M products.
- Each segment adds about 0.15 ms of Python to a search, and a read to a lookup. Filters of keys would spare those reads, at a byte a touched node in every reader.
- An exact search also scans the rows that are hidden.
- An approximate list may depend on whether a merged segment has been loaded yet. An exact one never does.
