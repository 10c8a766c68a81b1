# The cache: a night reads only what is new

**The problem.** About 97% of a lake is last night's, and every night copied, parsed and numbered all of it. On `synth --lake --edges 10e6`
that was 0.5 CPU µs a row for the snapshot and 1.6 for `parse`, `number` and `sample_rows`, which wrote 47 bytes a row.

Figures are single runs on a busy machine, in CPU µs for each row of the whole graph. `python -m benchmarks chain --steps` repeats them.

## What is kept

The holders keep every raw arc with the *origin* of its split. The shards keep their keys. One task keeps each split's small facts.
A dropped split is a mask on origins. Nothing is subtracted, and no number is stable.

| Option | Why not |
|---|---|
| Keep what `parse` wrote, and run `number` on all of it | It saves only `parse`, and sends 42 bytes a row every night. Not built |
| Stable numbers, with degrees and checksums patched by signed counts | Signatures, imprints and first times are minima, which cannot be subtracted. The reserve's threshold moves with the graph's size. Each needed a mechanism of its own, and each split's rows had to be kept too. Not built |
| Signatures that add up, as in L0 sampling | Repeats would make hubs flip, and old homes' signatures would not compare. Not built |
| Signatures at the partitions | `History` would have moved under three other stages. Not built |
| **Each kept part sums up its live arcs, as a split does** | Chosen. `number` merges both kinds with one function, so a reread agrees by construction |

The price is one more pass over the kept arcs. It is 0.15, and is the same for an hour's refresh as for a night, so it takes a quarter of a refresh's target.
Keeping each node's summary would save at most the 0.04 of its kernel. The rest is unpacking, and sampling rows for the checks.

| | Before | Fresh | Continued |
|---|---|---|---|
| Snapshot | .5 | .26 to .55 | .04, if nothing is new |
| `parse` | 1.26 | .80 | .15 to .22 |
| `survey_kept`, with its roll | | | .17 |
| `number` | .28 | .16 | .12 |
| `sample_rows` | .09 | .06 | .01 |
| Bytes that these steps write | 47 | 39 | 18 |

So small a lake has only 20 splits, of which 2 to 4 are new. With integer ids and no times, `parse` and `number` take .45, against .61 before and .41 in version 0.4.
The home of that graph of 20 M rows grew from 386 to 654 MB, or by 13 bytes a row. A lake of UUIDs adds 38 for the copies of its files, unless it is in a bucket.

Through the command, on a lake of 20 M rows and its third night, the snapshot and the whole index stage took 0.6 and 21.8 CPU seconds. With `--reread` they took 5.7 and 34.0, and gave the same digest.
The cache had 16 bytes a row, besides the copies.

## What each change gained in a fresh `parse`

| Change | Before | After |
|---|---|---|
| Arcs grouped by node, and summed up in one pass with 30-bit hashes for imprints | .36 | .10 |
| Strings hashed in SIMD lanes | .17 | .035 |
| Keys told apart by their hashes, and each text then compared once, without moving it | .35 | .10 |

Giving Arrow's memory back after every split cost .06 in page faults, so that is done only for long ids. Half of what is left is Arrow, on files of 10,000 rows.

## Splits that stay the same

Filling splits in order moves every boundary when the oldest day goes. The list of files is now cut where neighbours share the fewest folders, with ties broken by a hash,
and so on down. That left some tiny splits, so a cut must leave half a split on each side if it can. The division still depends on the files alone, as it must:
the marks of a split's times decide where a log ends. A window is no part of a split's identity. The split notes the span of its times, and holds while both ends of the window cut that span alike.
This also serves text and Spark's times, which have no statistics.

## The same verdicts

Each split used to send its share of a table's newest rows, so the sample depended on the splits. It is now the true newest 1,024. A part sends one and a half times its share,
and writes the runners-up apart. They are read only if the best of them would count. Keeping each split's sample was rejected: the rate moves with a relation's size,
a stray time may come to be believed, and a row that was delivered twice would seem lost when one copy went.

## Copies, loss and erasure

The snapshot stays whole, by naming the last run's copies. Without those, a run that loses its cache would need its client and an unchanged lake.
Our first blobs held any neighbouring files, and a small lake was then copied whole whenever one file went. They now hold files of one split.
A blob is used again only if present files account for every section of it, so an erased file's bytes cannot stay behind.

A lost cache takes back every receipt but the saved partitions', and the run goes on under a plan without it. Nobody waits for a cache.

Shared blobs stay in the space of the run that wrote them. A run takes over only what the last one names, so a late sweep is safe. A cache is given up by a compare-and-swap
before it is swept, and a borrower is queued only if that has not happened. If the list of shared blobs cannot be read, retention frees only scratch.

## Long ids and huge row groups

Splits hold at most 192 MiB of ids, and half as much again. With splits of 4 M rows and every id distinct, `parse` peaked at 5.5 GB for ids of 114 bytes and 5.2 for 492. It now takes 1.1 and 0.9.
The worst case is 6 M rows of distinct integers, at 1.8.

One row group of 30 M rows cost 8.6 s to read in slices, against 0.9 for 30 groups. Arrow is now shown a file from which the earlier pages are missing.
When each task stepped over their headers it still cost 3.7 s, because pages are small and so every byte was fetched. The snapshot now notes some pages of a huge group, and it costs 1.4.

The largest process of the nightly benchmark, which had grown to 1.3 GB, is the command `export`: no process of the run exceeds 0.6 GB.
The growth did not show again. On one home and 16 cores, version 0.4 took 1.15 GB and the later code 1.18, once each.

## An independent test

Someone who wrote none of this ran over 120 nights and refreshes on small lakes, each also with `--reread` on a copy of the home. No fact, verdict, message or published blob differed.
They covered rewritten, swapped and moved files, CSV, Delta, tables in memory, bad rows, windows, settings, doubling and halving, and held, cancelled, restored and rolled-back runs.
Two killed commands also ended with the digests of a reread. A home of 0.4 gave the same searches and the same exported bytes as under 0.4.

One fault showed, in `--changed-since`. When a type's ids went from strings to integers, whoever read the folder wrote 17 and then deleted "17", and so lost the whole type. That export is now refused.
