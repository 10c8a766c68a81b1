# Tables as they are

**Problem.** A data scientist who tried graphquilt on a real retail log had to rewrite every table first. One mapping of columns
served all files, so orders and a product table could not be given together. Spark's folders, `orders.csv.gz`, Delta tables and
DataFrames were refused, timestamps were ignored, and one guest checkout or one return ended the run.

Times below are CPU seconds, medians of three on a busy machine, unless they are marked as single runs.

## One path for every source

Every source becomes a list of pinned Parquet or text files before a worker sees it. So the workers' reader, the splits and the check
for changed input are the ones that we had, and only the client needs pandas, deltalake or pyiceberg.

| Source | What the snapshot does |
|---|---|
| A table in memory | Writes the columns that are used as one Parquet file, which is copied like a local one |
| Compressed text | Unpacks it into a temporary file, which is scanned and copied. A worker could only start at its first byte. |
| Delta, Iceberg | Asks the library for one version's files, partition values and column numbers |
| Hive folders | Takes the partition values from the names |

A real purchase log of 385,382 rows, with a window that keeps 202,886, gave one digest from pandas, Polars, a `.csv.gz`, a Delta table, and
Parquet with Spark's old 96-bit timestamps.

## Why not `pyarrow.dataset`

We expected it to replace most of the finding and splitting. We gave it the cases that our tests refuse (PyArrow 27, default options).

| Input | What it returned, with no error |
|---|---|
| A second file that has `weight`, where the first has none | No weights at all, since the first file decides the schema |
| The id `7` in one file and `"007"` in another, or both in one CSV | 7 and 7 |
| The folders `dst=012/` and `dst=12/` | 12 and 12 |
| The id `NA` in a CSV | Null |
| `_temporary/b.parquet` and `a.parquet.bak` | It skipped the unfinished rows, and read the backup's twice |
| A Delta folder after one delete | Three rows, where the table has one |
| A file replaced after it was listed | The new rows |
| One row group of 8 M rows | One fragment, where we share it between tasks so that their memory is bounded |

An explicit schema should cure the first four, but our own code would have to find it in every file. Our code would stay for the rest too.
It would also need a file system over our blobs. It reads 8 M rows in 0.70 s (a single run) where we take 0.34 s with our checks. It is better at footers:
10,000 small files take it 0.6 s and us about 10 s (single runs). Six tenths of ours is the read that we start and abandon so that a damaged
footer cannot abort the process.

It does serve in one place: `fragment.subset` drops the row groups whose statistics lie outside a window. On 8 M rows sorted by time, a window
that keeps 9% is read in 0.07 s, against 0.51 s for all.

**So `inputs/` grew, from 12,400 syntax nodes to 18,700, where we had hoped that it would not.** The features are the cause: descriptions and
tables in memory 1,400, Delta and Iceberg 700, and the rest in times, windows, bad rows, partitions and unpacking. Reading did not get slower: 8 M rows of Parquet took 0.41 s
before and 0.34 s after, and 2 M of CSV 0.50 and 0.44. Each file costs more: the snapshot of a stored graph of 10,000 files went from 0.37 s to 0.63 s.

## Deletes are honoured or refused

A delete that rewrites files is honoured, because the old files are not in the version. Deletion vectors and delete files are refused, but only if a
live file has one, and not merely because the feature is switched on. Honouring them would need the libraries on every worker, or the deleted
positions in the snapshot. Neither library can write them, so the Delta test writes a vector by hand, and the Iceberg test adds a delete file to the plan.

Columns are matched by their numbers, so a table whose `src` and `dst` were swapped by renaming is read as it is now. A column that older files lack is
null there, and not a weight of 1. An Iceberg folder is read only if it has a version hint, since its newest metadata file may never have been committed.

Reading any folder as a table opened a new hole: `table/relation=saw/` or `table/data/` looks like plain Parquet, and holds deleted rows. So the folders
above a source are searched for a log too.

## Bad rows

Each column is converted so that what cannot be used becomes null, and then one place refuses or skips the nulls. The two modes cannot disagree
about what is bad. Damage is never skipped: a broken page, text that is not UTF-8, or a stray quote that may have swallowed many lines. The limit is for each table, because
a share of 40 B orders would hide the loss of a whole catalogue. It is checked when the splits' counts are added up, before any training.

## Windows

The layout follows from the number of edges, so a window that keeps a fifth of the rows must not get five times the partitions. Statistics are not enough for
unsorted rows or for text. The snapshot therefore reads up to 32 splits. That is exact up to about 16 M rows, and above that errs towards too many. A published run reports the exact count.

## Smaller decisions, and mistakes

- Numbers in `time` need a unit. Guessing it from their size would take a day number for January 1970.
- A null time is a bad row. Edges that have no time belong in a table of their own, which a window keeps whole.
- Ids in text used to be all integers or all strings. With integer households and product codes such as `85123A`, the households became strings, and
  then clashed with a Parquet table of the same households. The choice is now made for each type.
- pandas holds integers as floats once one is missing, so whole floats are taken as ids there. Our first version did that at any size, which would have
  passed 18-digit ids that pandas had already rounded together. Those are now refused.
- Our first cast of a window's bound to nanoseconds allowed overflow, so `until = 9999-12-31` could have dropped row groups in silence. We found it by reading, and it has a test.
- A task used to fetch its row groups whole. With 2 of 30 columns in use, it now fetches 17 MB of a file's 213.
- GCS and Azure go through the same obstore calls as S3, but we have no server for either, so only the parsing of their URLs is tested.
