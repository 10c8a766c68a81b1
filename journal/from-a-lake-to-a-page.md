# From a lake to a page, with no glue

A week of production, tried as a new user would, took 100 lines of glue. Rows could not be filtered, nothing wrote or pruned the nightly outputs, and five erased shoppers stayed in 18 runs, six exports and a table.

The figures are CPU seconds of the whole command, once each, on a busy machine, so differences under a tenth mean nothing. The input is `synth --lake`, with about 800 files at either size.

| | 200,000 rows | 10 M rows |
|---|---|---|
| A fresh night | 12.2 | 67.9 |
| ... of which `parse` | 2.7 | 15.2 |
| ... `parse` with a `where` on two columns | 4.9 | 19.7 |
| A continued night | 14.0 | 43.7 |
| ... the first after an erasure | 13.3 | 68.7 |
| The night after that, against one that never erased | 13.3, 11.4 | 42.5, 39.1 |
| `erase` of 10 and of 500 ids | 2.0 | 2.3 |
| `erase --status` | 0.9 | 1.1 |
| An export by hand, and as an `[[output]]` | 2.2, 2.6 | 6.3, 7.0 |

## Conditions

| Option | Verdict |
|---|---|
| Polars | 176 MB, and a pool of threads in every task process |
| A parser in Python, translated to Arrow's kernels | We would own SQL's casts, nulls and dates |
| **DuckDB** | 66 MB, imported only if there is a condition. 8 ns a row, and 1.7 ms a file. It gives its parse tree as JSON |

DuckDB started 128 threads until `async_threads` was 0. Its own flags for stable functions mark `+` and `year` as unstable, like `now`, so we keep a list of those that are allowed.
Columns of text stay text. Guessing their types for each file would let one row's fate depend on its neighbours.

The client samples the rows to size the layout. At first it read 32 splits, which were all 800 files and cost 16 s. It now reads 64 files, chosen by a hash of their names over their rows, since a stride would fall in step with the hours.
A follower with other conditions than its night's takes no step. Making the condition part of a table's key would have had it take the day's files again.

## Outputs

The command writes them, through the reader's own methods. A record in the catalog gives a place its name before anything is written, so no writer had to change.
A deletion is committed first, on condition that the current run is the same, which settles the race with a rollback. Records are ordered by the wall clock, since a restore takes the catalog's counter back.
Each names the home that asked, or a rehearsal from a backup would prune the original's live output.

## Erasure

Hashing each of 40 B ids with BLAKE2 would take a microsecond each. So an entry is a quick tag of 32 bits and a proof of 96. With a few erased ids a row costs 15 ns for an integer and 65 for a UUID, and with 200,000 it costs 47 and 148.

| Dropping their rows from the cache | Verdict |
|---|---|
| The client finds the files that have them | It would read the whole lake |
| Find the splits by the cache's origins | A day's erasures touch nearly every hourly split |
| Drop the nodes' arcs where they are kept | The right one for daily erasures. It must also mend the counts, stamps and summaries of each split, which were being redesigned |
| **The list's digest is part of each split's identity** | Nothing of the old cache survives, which is what the proof needs. That night costs 1.6 times a usual one |

**What stands in the way:** a team that erases daily never gains from the cache.

`--status` searches nothing. Each run, output and backup records the list's digest, and any blob that the catalog does not name counts as holding everything. The test searches every byte, also for the ids' hashes.
A copy of a local file has the rows that are left out, so none is kept once anything is erased. Blanking them would have the client decode every file.

The checks are told how many rows of each relation were newly erased. Declaring a turnover for that night would have loosened one limit from a tenth to a half for a single erased row, so each finding now says how many rows it stands for, and passes if that is at most twice the erased ones.
Only the worst day of each kind is kept, so a thin day that an erasure empties can hide a real loss on another for that one night.
