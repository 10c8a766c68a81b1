# Indexing within the cache

## The problem

Every night reads the whole snapshot. Once a continued night trained only its stale nodes, `parse`, `number`, `route`,
`publish` and the scoring were most of what was left. Decoding Parquet took about 35 ns an edge, and `parse` took 350 to 700.

Small graphs hide the cause. At production's size a split has 4 M rows and nearly every target in it is distinct, so
every array is tens of megabytes. A profile of such a split, made of the first four files of a market of 40 B edges,
showed that most of the time went on reading memory at random: a hash table of 256 MB, and `take` after every sort.

## What changed

- **Scatter instead of gather.** A counting sort used to return an order, and each column was then read in that order.
  Now it returns each row's place, and columns are read in sequence and written to one place for each group.
- **Group first, and then work on a group at a time.** Keys are sorted by shard before they are made distinct, so the
  hash table is a few kilobytes. Degrees are counted, and arcs are merged, in blocks of nodes.
- **Strings** are hashed four at a time and moved by `memcpy`. Their hashes no longer travel, since hashing a string
  again costs less than sending 8 bytes.
- **Runs of equal values take a bit each** in any packed column, wherever that saves a quarter. Input is often sorted
  by source and relation. A header is one word instead of two if the least value is small.
- **Published vectors are the 8-bit codes that training made.** They used to be decoded and encoded again in 16 bits,
  which added bytes and no information. A node that is not trained tonight now keeps its row bit for bit.
- **Published keys are packed**, and take under 4 bytes for each of the market's nodes instead of 28.

The numbers, degrees, signatures, merged arcs, co-occurrences and questions have the same digests as before, with
integer ids and with strings. A run of 40 M edges had the same recall, to five places, with either published format.

## Measured

CPU seconds of one warm task, in one process with a folder for storage. The machine was overloaded by other work, so
old and new ran at the same time, and a figure can move by a fifth. Both had huge pages and kept their heaps. The
old code is ba1269f, which does not yet sign edges.

| Task, the median of three | Old | New |
|---|---|---|
| `parse`, 4 M rows of the market of 40 B edges, for 4,096 shards | 1.38 | 0.83 |
| ... with string ids | 3.54 | 1.57 |
| `number`, a shard of 10 M edges, from 400 splits | 1.08 | 0.82 |
| `route`, 4 M rows | 0.84 | 0.35 |
| `collect`, a shard of 10 M edges | 3.32 | 1.43 |
| `publish`, 740,000 nodes | 1.21 | 0.66 |
| `rank_targets`, the same | 0.52 | 0.45 |

`number` and the scoring gained little. At that rate the scoring of 2.1 B nodes is under 2 s on 1,000 cores.

| Bytes for each edge | Old | New |
|---|---|---|
| Keys of a split of production's size, integer ids | 5.6 | 8.2, with the signatures' 4 bytes a key |
| ... string ids | 20.2 | 17.2, with them too |
| Its edges | 6.8 | 4.0 |
| Arcs, at 40 M edges | 15.9 | 10.0 |
| Published vectors and keys, at 13 edges a node | 21.6 | 10.3 |

The saving on edges and arcs depends on the input being sorted by source, as the generator's is.

## The layout at production's size

Shards had the partitions' rule for memory, 400 bytes a row, though their tasks hold no vectors in floats. The
worst case for `collect` among 4,096 shards is 20 M arcs that all lead to different nodes. Made-up input of that shape
peaked at 1.41 GiB, so the rule for shards is now 200 bytes a row. With 2,048 shards it would not fit in 2 GiB. Until there
are 1,024 shards none grows beyond 5.4 M rows, so 4 B edges keep their 1,024, which 600 machines need. Splits reach
their 4 M rows at half the size of graph that they did.

Two serial costs showed only at full size:

- The snapshot of a stored graph with 80,000 files took 23 s. It gave a thread a job for each file even when the footer
  was already known, bound each file's columns anew, and set off the garbage collector again and again. It takes 6 s now.
- Every task process read last night's whole manifest, about 2.5 MB, from the two stores that hold it. The manifest now
  repeats its outline and each shard in sections of their own, and a shard's task reads only those.

## Wrong guesses, and what was left alone

- The first new way to count degrees made two passes with one record for each node. It was slower than the old one in
  `number` (0.50 s against 0.13), because its second pass waited for one miss of the cache before it could start the next.
  In blocks of 8,192 nodes the same passes take 0.06 s.
- Signing edges took 21 ns each while the kernel looked up each relation's seed, and 6 once that was done beforehand.
- Validating the sizes of all shards in every task looked like a cost of tens of millions of models. It is a few
  milliseconds in a task of seconds, and a process runs only about four tasks of a step, so a cache would gain little.
- Sorting each part's ids and sending the gaps would save about a byte of a key's ten. It was not built: it would change
  how ties between ranks are broken, and so the bits of every small graph.
- The generator takes 0.3 to 0.4 µs an edge at 40 B edges, which is under 20 s on 1,000 cores.
