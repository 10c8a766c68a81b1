# An export replaces nothing

**Problem.** An outside test repeated an old night's command, and it wrote the old vectors over a newer export and exited 0. The rule
against that looked at the catalog's records, and a run has only one of its own. It was the second such bug, after
[two exports that mixed](two-exports-to-one-place.md). Both came from letting an export replace another. To make that safe we had drafts,
tickets, markers, eviction, receipts, a second scheduler and a second S3 library, and one race on S3 was still open.
The runbook already gave each night a prefix of its own.

## The choice

| Option | Verdict |
|---|---|
| Record the run's order in `_EXPORT`, and replace only older ones | It would mend this bug, and keep all the machinery and the open race. Not built. |
| A folder for each export, and a pointer | Other tools could not read the place as it is. `{run}` gives the folders without the pointer. |
| A place takes one export for good | Chosen. |

`_EXPORT` is made by a conditional write, and never changed. An export's files follow from that claim, so whoever agrees with it may write any
of them, at any time. Resuming is starting again and skipping the files that exist. That also lets a client help a fleet that is slow to
begin, with no hand-over. The old design is in commit 2985486.

| | Before | After |
|---|---|---|
| Syntax nodes in `export/`, `runs/exporting/` and `cli/export.py` | 13,612 | 7,556, with 693 in an adapter to the old engine |
| Barriers | 5 | 3 |
| CPU µs a node to a folder, float32 and float16 | 1.8 and 2.5 | 1.9 and 1.8 |
| Peak memory of a task | 450 MB | 400 to 465 MB |

The new figures are medians of three runs of `python -m benchmarks export`, on shards of 510,000 nodes and a busy machine: float32 ranged from 1.3
to 2.5. The old ones are from [the earlier entry](the-fleet-exports.md). We gave up replacing in place, the overlap with scoring, and the count of
finished shards in `status`. The leader now writes one export at a time.

## Details that were not obvious

- **The claim waits for publication.** A claim made at submission would prove that the workers see the client's folder, as the ticket did. But
  then a refused run would hold its place for ever. So the client only makes the folder, workers write only where they see the claim, and at the end
  the client looks for `_SUCCESS` itself. If the client has died and a worker has an empty folder of its own under that path, the export can still end up there.
- **A held run's export is not dropped.** It stays open, and falls due when the run is published. That closed a gap in which `promote` could die before asking again.
- **obstore does not serve for folders.** Its local store has no option to sync, and a killed writer leaves `NAME#1`, which is not a name that
  readers of a folder skip. A hidden file, `fsync` and a hard link take 20 lines.
- **A place may be emptied and used again** while an old writer is paused. So a writer looks at the claim again just before its file appears, and
  Parquet names carry a hash of the claim. In a folder that is airtight. In a bucket, a late file could appear beside the new ones.

## What failed

- We first gave obstore's `put` an iterator that read the claim from the same store, and the tests hung. Pushing chunks to `open_writer` works.
- We first tidied partial files and then wrote `_SUCCESS`. With eight exports at once, one deleted another's partial `_SUCCESS`. The test that
  interleaves two exports at every step had missed it, because it lets the second run to its end.

## Loading the whole folder

| | One kind of id | Integer and string ids |
|---|---|---|
| DuckDB, pandas, PyArrow | Loads | Loads, with every id as a string |
| Polars, given `*.parquet` | Loads | Refuses the two types, even with `cast_options` |
| Spark | Loads | Refuses the two types |

Writing every id of a mixed graph as a string would suit all five, but ids must come back exactly as given. So for such a graph Polars and Spark join
two patterns of files. Polars also refuses a bare folder, because `_EXPORT` has no extension.

The recipes for vector databases append the bias as a 129th number, and search by inner product. On a graph of 40,000 orders, the HNSW indexes of FAISS, LanceDB and
pgvector each gave the ten products of `recommend`, in order, for the one shopper that the test asks about. Without the bias the list differs. We have not measured their recall on a large catalogue.
