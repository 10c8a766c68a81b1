# Figures of earlier versions

The docs gave these for version 0.5.1, and some are older still. Unless a section says so, they were not measured again on 0.6, so the docs now give only the commands.

## Approximate searches

These are approximate searches for the top 50 unseen targets from a folder, by `python -m benchmarks search GRAPH --home DIR --recall --faiss`. Nine benchmarks shared 32 cores of an AMD EPYC.
Times are in milliseconds, and include about one to look the source up.

| Graph | Targets | Overlap | Recall@20, of the exact | Median | p99 | p99 while the cache fills | Each, in a batch |
|---|---|---|---|---|---|---|---|
| Market | 1.3 M | .998 | 1.00 | 2.2 | 10 | 14 | 0.8 |
| ... with 80% in stock | | .998 | | 2.3 | 10 | 25 | 0.7 |
| ... 10% | | 1 | | 3.0 | 4 | 4 | 0.5 |
| ... 0.1% | | 1 | | 1.4 | 2 | 2 | 0.3 |
| Lake, with string ids, times and a relation | 1.4 M | .990 | | 2.4 | 28 | 30 | 1.1 |
| 32 copies of Gowalla | 1.3 M | .993 | 1.00 | 2.4 | 6 | 19 | 0.9 |
| Words, with hundreds of exclusions | 1.3 M | 1.000 | 1.00 | 4.7 | 25 | 30 | 2.5 |
| Sparse | 1.9 M | .995 | 1.00 | 11 | 42 | 48 | 5.3 |
| ... with 80% in stock | | .997 | | 32 | 42 | 40 | 6.0 |

- `similar` takes 2 ms, and 7 on the sparse graph. A query whose cells are not in memory takes about 10 ms. The command takes 2 s, nearly all of it to start.
- On a cluster, the lookup takes two round trips. On a busy `cluster up`, the median among 0.4 M products was 4.4 ms.
- Among 400 M products a query first meets 3.1 M centres. `python -m benchmarks vast_search` imitates that with turned copies. It then scans at least 3.1 M nodes (500 MB), so call `preload`. On the sparse graph [the overlap](bugs/k17-groups-of-centres-hid-the-best.md#looking-further) is then .99, and .86 at worst.
- FAISS's inverted file answers in 0.2 to 0.7 ms at a like overlap, without the lookup or exclusions. It takes 100 CPU seconds to build for 1.3 M nodes, and must hold them all.

## Approximate tables

These are approximate tables of the top 50, with the whole graph as the exclusions, on an AMD EPYC with 32 virtual cores. The CPU time is that of the whole command.
They are from `python -m benchmarks table --graph DIR`, on the graphs of `graphquilt synth` and `python -m benchmarks sparse`.
They were measured with [longer shortlists](a-table-for-everyone.md#the-cost) than that version's, which matters only to the largest graph.

| Graph | Sources | Targets | Workers | CPU µs a source | Overlap | Share of the exact Recall@20 |
|---|---|---|---|---|---|---|
| 20 M edges | 0.74 M | 0.25 M | 8 | 86 | 1.000 | 1.000 |
| 300 M edges | 11.1 M | 3.8 M | 32 | 191 | 1.000 | 1.000 |
| Sparse | 0.40 M | 1.95 M | 8 | 250 | .986 | .997 |

With `--peers`, these ran on the first graph's vectors, for 8,192 sources. Their times leave out reading, exclusions and writing. They cannot exclude
edges, so they listed more by the median number of those, which caps their overlap at .980.

| | CPU µs a source | Overlap | Share of the exact Recall@20 |
|---|---|---|---|
| FAISS IVF, 8 cells, with its build | 88 | .978 | .999 |
| FAISS IVF, 32 cells, with its build | 332 | .980 | 1.000 |
| Spark's `recommendForAllUsers`, which is exact | 12,880 | .980 | 1.000 |

## One large machine

The data need not fit in memory. On ten cores and 11 GB, 1.5 B edges and 79 M nodes took 25 minutes, with `partitions = 1024`. That is the most that we have run on one machine.

| What | How much |
|---|---|
| Disk, besides the input | About 32 bytes an edge for a first night, and 57 with last night's run beside it |
| Memory for the processes | 1 GB, and for each core 0.5 GB in that run. Tasks may grow to `task_memory_gib` |
| Memory for the page cache | **68 bytes a node**, and a GB to spare |
| Traffic on the disk | 120 bytes an edge written, and up to 220 read. Use an SSD |

## The guide to recommendations, on real logs

On two real logs, the guide's code on orders alone puts graphquilt first (one run each). ALS was not tuned for any of the three, and our defaults were chosen with all three in view.

| Recall@10 | Best sellers | ALS | graphquilt | ... without `time` |
|---|---|---|---|---|
| UCI's Online Retail, 385,000 purchases | .040 | .060 | **.092** | .055 |
| Amazon Beauty, 199,000 reviews in their real order, on made-up days | .015 | .060 | **.088** | .070 |

## Fraud rings

These are from `python -m benchmarks groups`. All but the rows of 20 M edges were run again on 0.6, which finds fewer of the lake's takeovers (.89 and .84), and more of Gowalla's (.31).

| Graph | Seeds | Precision | Recall | Both, from one account of each ring |
|---|---|---|---|---|
| `synth`, 5 M edges | 14, 15 | .96, .94 | .97, .97 | .94 or more |
| ... 20 M | 16 | .96 | .97 | .96; .98 |
| `synth --lake`, 5 M | 14, 15 | 1.00, 1.00 | Rings .99 or more; takeovers .92, .96 | 1.00; .97 or more |
| ... 20 M | 16 | 1.00 | Rings .99; takeovers .63 | 1.00; .87 |
| Gowalla, with rings of 5 to 100 new accounts | 14 | .49 | 1.00 | 1.00; 1.00 |
| ... with old accounts taken over | 14 | .18 | .13 | 1.00; .31 |

## Spot machines

[Some of these](a-crash-costs-a-second.md#lost-workers-and-new-ones) were run again on 0.6. These are nights of 3 M edges on Dask, with all the workers on one machine of 32 cores and a folder as the home. Each gave the calm digest. The first two scripts are in `benchmarks/referee/`.

| Lost | Tasks, over a calm night's | Command |
|---|---|---|
| A quarter of the workers, late | 1.02 | `reclaim.py` |
| ... with 30 s of notice | 0.99 | `reclaim.py --notice 30` |
| All of them, in the middle | 1.12 | `reclaim.py --share 1 --moment middle` |
| One of eight, every 2.5 s | 1.01 at most, in ten nights | `churn.py 2.5` |
| A quarter's power for 10 s, in the stitch | 1.00, and 7.5 s more | `python -m benchmarks spot calm power-cut:0.25:stitch-1` |

A calm night took 8.3 s with checkpoints and 8.4 s without (`python -m benchmarks spot calm unprotected`). None of this has been measured on real machines, or with a real bucket.
