# A lake that changes under a night

**The problem.** A lake is written all night. A late file before a retry, or a compaction at any time, gave exit code 2 and asked for a new run ID. A job system repeats the same command, so it could never get past either.

**The rule.** A repeat looks at the input as it is. If that differs, it looks again at only the files that its snapshot lists.

| It finds | It does |
|---|---|
| Those files as they were | Goes on without the others, and says so |
| Some gone or rewritten, and no partition saved | Gives the snapshot up, and takes another under the same ID |
| Some gone or rewritten, and a partition saved | Refuses, since saved work is never thrown away in silence |
| Other tables | Refuses |
| More files, and the run has ended and has no date | Refuses. A second reader saw that a job with a fixed ID would go stale with exit code 0 |

A task that finds an object gone fails the run with bad input, which already freed the ID. So the client just submits again, up to three times.

Telling late files by their time of modification was considered, and needs no listing. But `mv` and `rsync -t` keep old times, and a snapshot records only whole seconds.

## Many files

20,000 Parquet files of 20 rows, on a busy machine, once each. The figures are for each file.

| | Peak memory, kB | CPU µs, when all are known |
|---|---|---|
| Before | 47 | 370 to 400 |
| Splits and known files written a few at a time, no future and no `Path` for each file, and no exception raised through Arrow | 23 | 220 to 270 |
| And young garbage collected | 13.5 | 270 |

Arrow kept every exception that our reader raised, with its frames, so each footer's check leaked 4 kB for good. The snapshot had also turned the collector off, on the belief that it made no garbage. Each opened file is in a cycle, and holds its footer.

That left 13 GB for a million files, by arithmetic. What remained was mostly one pydantic model for each file's metadata and one for its copy. So these changed next, and were measured together:

- A file's metadata is kept as its JSON, whose start most files share, and is decoded when it is looked at. A copy's record has slots, and files share their bindings.
- Files are copied 16,000 at a time, since each had a hash's state and its censored footer until the last was done.
- The fingerprints and the roster are fed piece by piece, and the listing is kept compressed until all else has gone.

No stored byte changed. These are single snapshots of files of ten rows, with a window, at a load of two to four times the cores. The million were 60,000 different ones, repeated.

| Files | New: peak GB; CPU s | All known |
|---|---|---|
| 20,000, before | 0.36; 49 | 0.31; 8 |
| 20,000 | 0.23; 45 | 0.18; 8 |
| 60,000 | 0.36; 85 | 0.30; 21 |
| 1,000,000 | **3.3;** 2,080 | **3.3;** 430 |

**So the cost is in proportion, and the aim of 2 GB is missed.** The files take 2.3 GB. The listing's 0.76 GB is then held twice while it is sealed, and Python gives back little of what was freed before. Storing its sections compressed would spare that, but workers of the same code version could not read them.
A whole night of 60,000 files took 0.47 GB in the client. One of a million was not run, and nor were objects in a bucket.

Sixteen threads took 2.0 ms of CPU for a footer, and one alone 0.6, since Arrow gives up Python's lock at every call. They now fetch together and parse in turn, which takes 1.1. The table is from before that.

## Iceberg's deletion vectors

PyIceberg's scan gives each delete file without bounds to every data file of its partition, so its cost is the product of their numbers. We now read the manifests' entries, and match each delete file by the paths that it names and by its sequence number.

**An archived object** that is named for a day long gone was at first passed over in any table. But a table without times is kept whole, so its rows went unseen. Now the table's other files must have times.
