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

**Missed:** a million files take 13 GB, and the aim was 2. A new file still costs 1.8 ms, half of it in Arrow's footer. What is left is one pydantic model for each file's metadata and one for its copy. Going further means keeping the list in columns.

## Iceberg's deletion vectors

PyIceberg's scan gives each delete file without bounds to every data file of its partition, so its cost is the product of their numbers. We now read the manifests' entries, and match each delete file by the paths that it names and by its sequence number.

**An archived object** that is named for a day long gone was at first passed over in any table. But a table without times is kept whole, so its rows went unseen. Now the table's other files must have times.
