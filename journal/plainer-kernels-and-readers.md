# Plainer kernels and readers

## The problem

A cold review would pilot the method, but would not take on the code. This entry is about the kernels, the dataflow,
the inputs, the reader, the export, the generator, the evaluation and the commands. They had 117 parallel assignments,
headers that were taken apart with bare shifts, and several things that were done twice. No digest was allowed to change,
and none did. Nor did the bytes that `synth` writes.

Times below are CPU nanoseconds for each value, the best of several, on a machine that other work overloaded.

## What went

| What | Why |
|---|---|
| `kernels/text.py`: calls of `memcpy` and `memcmp` emitted as LLVM, a gather and a scatter of strings, and a hash unrolled four times | Arrow's `take` moves the strings, and two short loops compare and hash them. This costs time: see below |
| Two more ways to call LLVM, and the casts around every load and store in `simd.py` | One helper for each. AVX-512, AVX2 and plain x86-64 still give the same bits |
| A second check of a relation's name | The reader and the export each had one. `BiasFormula.of` now makes it |
| A second way to shorten a message | `UsageError` uses `brief` |
| The evaluation's own dictionary encoding of labels | The input's does the same |
| `dataflow/diagram.py` | Only `scripts/draw-plan` draws the plan, so it moved there. The package shrank, and the repository did not |
| `TextFormat`, `Run.type_numbers`, `shards.gather`, and the files `results.py` and `pin.py` | Each only forwarded, or split one idea |

One parallel assignment is left, which names four negatives. A *piece* no longer means some rows of a file, which are
an *excerpt*, or some values of a packed column, which are a *group*. A *place* no longer means a home or a node's row.

## What strings now cost

With 2 M ids, of which 600,000 are distinct, in 512 shards. The old code is the parent of 87d798f.

| | 12 bytes, old | new | 36 bytes, old | new |
|---|---|---|---|---|
| Making keys, which hashes them | 38 | 38 | 58 | 69 |
| Making them distinct, by shard | 39 | 83 | 56 | 87 |

With ids of up to six digits, the second row went from 27 to 89. An edge has two ids, so that is 80 to 130 ns more for
each edge, in a night that takes about 3,000. No whole night with string ids was timed, and integer ids take the same
path as before. If `parse` ever limits a night of string ids, the scatter is the part to bring back.

A hash of one string at a time is plainer still, but took 124 ns for 36 bytes where the unrolled one took 52. So eight
strings take turns, in an ordinary loop. Copying strings byte by byte in a kernel took 59 to 64 ns, against Arrow's 36.

## What a library could not replace

**Bit packing**, against blosc2 4.18 with its bit shuffle and LZ4, on one thread. A shuffle has a group for each receiver,
so a split of 4 M rows for 4,096 shards has groups of about 1,000 values, and smaller outputs have a few dozen.

| 1 M values of int32 | In a group | Pack, ours | blosc2 | Unpack, ours | blosc2 | Bytes, ours | blosc2 |
|---|---|---|---|---|---|---|---|
| Random, of 21 bits | 1,000 | 1.8 | 4.7 | 1.5 | 2.7 | 2.64 | 2.70 |
| | 32 | 9.5 | 95 | 5.1 | 33 | 3.00 | 4.37 |
| Sorted, in runs of 13 | 1,000 | 2.5 | 5.0 | 2.2 | 2.7 | 0.21 | 0.53 |
| | 32 | 9.6 | 92 | 4.1 | 37 | 0.51 | 2.89 |

It is close on large groups, but takes a call and a header for each small one. Published runs also hold our format, so
its reader would have stayed in any case.

**`take` and `scatter`**, against NumPy's indexing, with 8 M values: 3.2 against 8.4, and 1.0 against 3.0. They stay.

## The folders

`published/` has the format of a run and every way of reading it: lookups, scans, the search and the export. None of that
needs the pipeline, so it lies below the pipeline, which writes it. `Run` could not join it. It holds its run in the ledger
and asks the fleet for exports, and both of those use the format, so the folders would have imported each other. It is
`reader.py`. `runs/exporting` stays with the runs for the same reason.

`tools/` has what no night needs: `synth`, the evaluation, the report and the estimate.

## A wrong guess

We expected dead code after a round of so many changes. A search for names that nothing uses found only the diagram.
These packages shrank by about 2%, and most of what remains is a documented feature or a measured gain.

## A second pass

The source still had to shrink, so we went through the same packages again, and took out 4,544 of their 75,000 syntax nodes. No digest
changed, and six recipes of `synth` wrote the same bytes. `vulture` found no dead code, and the packages' own tests missed only 150 of 3,789
statements, nearly all of them errors or reached by other tests. So there was nothing to delete, and each gain came from doing a thing in one way.

| What | Nodes | Notes |
|---|---|---|
| One decorator declares every SIMD operation, and `load` reads bytes too. The plan's types are left to mypy, which already checked them | 1,345 | Five kernels, among them the two hottest, compile to the same sequence of instructions as before. 366 of the gain are `simd.py`'s annotations, which all said `Any` |
| `inputs/` has 13 files in place of 19. A file carries its table's version, both formats read an `Excerpt`, and rows are columns by name | 1,159 | |
| `synth` draws straight into Arrow. `evaluate` takes degrees from the run, and neighbours from `similar` | 1,073 | `evaluate` no longer reads the edges. `synth --only-truth` now makes ids that it throws away: 0.65 CPU s for 2.5 M edges, against 0.49, in one run each |
| The reader takes ids as plain lists, and reads rows and degrees by the dataflow's codecs | 730 | A lookup of 500,000 ids takes 0.31 to 0.33 CPU s, against 0.30 to 0.36. Our first version took 0.45, until it tested for a plain `int` first |
| `dot` and `set_scaled` read tables of bytes, which replaces four loops | 237 | Dot products of bytes are exact, so the order of their sums does not matter |

**Words.** A *table* in the dataflow is now a `Lookup`, the generator's *shard* is a *chunk*, and a *place* is only where an export goes. "Table" still
also names a blob of rows and a table of vectors, which is the field's word for both.

**Considered and not built.** obstore's `LocalStore` in place of our walk of a folder, which must notice links and unreadable folders. NumPy in place of
`route`'s two kernels, which would take several passes over every arc. One SIMD type as wide as a vector, which would save about 200 nodes, and put the
hottest kernel at risk. We measured none of these.

**A false alarm.** After the change to `simd.py`, `weighted_sums` seemed 40% slower in two runs out of two. The machine code was the same, and the old code
then showed both speeds too. On a busy machine, compare the instructions.

**Taken out of the docs,** since they record decisions: on commit f158323, leaving out the halo scored .184 on gowalla-14 and .385 on words, against
.185 and .384, and a random start scored .180 and .382. On commit c112156, with 15.8 M nodes on one machine, a lookup took about 2 ms for one id
and 7 ms for a hundred, even with a storage node down.
