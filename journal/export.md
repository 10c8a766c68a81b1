# Export: the layout, completeness, and where its time went

All figures are for a run of the market graph at 20e6 edges (1.05 M nodes, 530 MB of Parquet), with 8 threads
on a machine that was busy with other work.

## Layout

Type names are arbitrary, so they cannot simply be paths. Hive folders (`type=NAME`) would make the type's
value depend on each reader's way of decoding a path. We keep a real `type` column, and use the name as a folder
only when it is harmless. Readers of a whole folder take its first file's schema, which cannot hold string ids
if that file has integer ones; such exports begin with an empty file whose ids are strings.

## Completeness

A local export is renamed into place. S3 has no rename and a fleet's parts have no single owner, so there the
export first writes the list of all its files, and `_SUCCESS` last. That list is also the only licence to
delete: recognising our files by their names could take a user's `vectors.npy`.

## Time

| | Wall | CPU |
|---|---|---|
| First version, without start-up | 1.5 s | 3.9 s |
| of which reading the keys | 1.0 s | 1.7 s |
| Keys, with each shard's read in one call | 0.08 s | 0.13 s |
| Whole, after that, without start-up | 0.6 to 1.4 s | 2.6 to 5.5 s |
| The command | 1.7 s | 3.5 s |

We first suspected Parquet's nested encoding, but it takes 0.8 CPU s in all and runs in parallel; declaring the
floats non-null saved 0.08 s, which is not worth an unusual type. The cause was 8,000 small sections, each read
with four system calls, so that the threads passed the GIL 70,000 times. Batches of 4,096 to 65,536 rows made no
difference that we could tell from noise. What remains is start-up, 0.8 s, half of it Numba's.

Two costs hid in start-up. Importing NumPy spent 3 CPU s in idle BLAS threads on 32 cores, so the command
line asks for one. And if pandas is installed, PyArrow imports it on first use (0.24 s in every process), so it is
not among our development dependencies; the test that reads an export with pandas runs wherever it is present.

A quarter (`--part 0/4`) of a 15.8 M-node run of made-up vectors took 3.4 s and 860 MB. Memory depends on the
threads and the size of a shard, not on the number of shards.
