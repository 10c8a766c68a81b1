# The fleet exports

**Problem.** One client scanned 226,000 vectors a second, so production's 1.1 TB would have taken it 2.6 hours, after a run of minutes.
The only remedy was to start `export --part I/N` by hand on every machine.

## A job beside the run, and not a step of its plan

The obvious design is a step after `publish`. We did not build it, for these reasons.

- A run's tasks are pure, and the schedule fails a run whose attempts give different results. Two attempts at an upload do.
- A step that cannot finish keeps its run from being published, so a full bucket would have cost the night.
- The schedule takes a worker that keeps failing for a sick one. A worker that lacks a mount is healthy.
- The leader drives one run at a time, so the export of an old run would have waited behind the nightly one.
- `export` needs a job of its own in any case, so there would have been two ways to do one thing.

So an export has its own record in the catalog, and the leader has a duty to see open records through. The price is a second, small
dispatcher, `Crew`. With 250 simulated workers of 4 slots and 4,096 shards, it took 2.4 CPU seconds and sent 98% of the shards to
the worker that stores them. To overlap the scoring, a tiny step `list_contents` names the shards as soon as they are written, and the export starts from its receipt.

## Files that are written before they may be seen

Tonight's files must be written while last night's are still complete, perhaps by a task that wakes up tomorrow.

| Option | Verdict |
|---|---|
| Write final names, after deleting the older export | Nothing can overlap the run, a failure destroys last night's export, and a late task adds a foreign file to a later one. |
| A folder for each export, and a pointer | Safe, but other tools could not read the place as it is. |
| Drafts under another prefix, and then S3's copy | The server would write 1.1 TB twice. |
| Rename a whole draft folder into place, as we did | It fails on a mount point and on S3, so it was a second protocol to keep right. |
| Drafts that a rename or the completion of a multipart upload reveals | Chosen. |

[The earlier entry](two-exports-to-one-place.md) says that nothing can stop a paused writer on S3. That was wrong: its upload can be
aborted. Hadoop's S3 committers rest on the same fact. So one protocol now serves folders and S3, and `--take-over` is gone. Even `_SUCCESS` is written as a draft, so that
a displaced writer cannot mark a place. obstore hides the IDs of its uploads, so this added botocore.

A deletion on S3 still cannot be stopped once it is on its way. So every batch of deletions includes `_SUCCESS`: a late one can make an export
look incomplete, where it would otherwise have left the mark over missing files.

We gave up the nearly atomic swap of a local folder. There is now a short time without `_SUCCESS`, in which files are missing but never mixed.

## Telling whether a folder is shared

If each worker made the folder for itself, every task would succeed and the export would be scattered over their disks. So the fleet never makes
the place. The client makes a file with a random name there, and every task first looks for it. That also keeps the fleet from writing where the
client may not. Before the older export is touched, one task checks every draft, and before `_SUCCESS` another checks every file's size.

## The layout

Spark could not read a folder for each type. Hive's `type=NAME` folders would clash with the `type` column, which must stay because names are arbitrary.
A file for each type and shard would be some 20,000 files at full size, many of them tiny. So the folder is flat, with a file for each shard and kind of id, and
row groups of one type. PyArrow, DuckDB, Polars and Spark each loaded it in one line. Spark refuses float16.

## Speed

`python -m benchmarks export`, on shards of 510,000 nodes, which is production's size. These are medians of three, on a machine with more busy
processes than cores. They include reading and checking the blobs, and leave out the S3 server. A task's process peaked at 450 MB.

| | Bytes a node | Folder: CPU s a GB | µs a node | S3: CPU s a GB | µs a node |
|---|---|---|---|---|---|
| float32 | 541 | 3.3 | 1.8 | 4.0 | 2.1 |
| float16 | 285 | 8.7 | 2.5 | 8.9 | 2.5 |

That is far from the speed of memory, since copying a vector took 0.1 µs. With no compression, dictionary or statistics, PyArrow's
encoder alone takes 0.9 µs a vector, because it computes two nesting levels for every number. It takes 1.4 µs for float16, which Parquet stores as
byte strings, and NumPy's rounding adds 0.5. So half precision saves bytes and costs CPU time. Smaller batches and pages gained 5%. Declaring
the numbers non-null gained up to 15%, but changes the column's type.

We did not write a Parquet encoder of our own. By arithmetic the whole export of 2.1 B nodes is 4,400 CPU seconds, or under 5 s of 1,000 cores, and
the encoder could save 2 of them. A destination that takes 100 Gbit/s needs 91 s for the same bytes.

## Faults

On a local cluster, with 1.05 M nodes in 32 shards, we killed the leader and a worker together in mid-export, paused both, and paused a worker alone, for a
folder and for S3. We also paused the S3 server for 15 s. Each export ended with the same bytes as one written by the client. A client with a private
mount wrote the export itself, and said so.

One of those trials left an empty upload behind. A paused worker woke, began an upload for a task that was no longer wanted, and was killed
before it could see that and abort it. A worker now lets an unwanted call go on for 3 s, and a task looks for its marker before it begins an upload as well as after.
