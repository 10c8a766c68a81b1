# A table of everyone's best targets

A loop over `run.recommend` cost 2.8 ms a shopper among 254,000 products, and grew with the catalogue. The aim was 95% of the exact top 50 at 150 CPU µs a source, at any size.
Figures are single runs on a busy machine unless they say otherwise. The *market* is `synth`, and *overlap* is the share of the exact top 50.

## Which cells

A target that the cut has misplaced is like none of its partition's centres. One pass that moves each target to its nearest cell of any partition cures that.
These are overlaps in NumPy, with a head of 8,192 and 32 cells a source, for 450 to 600 sources. The sparse graph's cells had 1,900 targets here.

| | Market, 100 M | Gowalla × 14 | Sparse |
|---|---|---|---|
| The source's own partition and the head | .874 | .845 | .223 |
| Cells made in each partition, as the run's index has them | .971 | .987 | .730 |
| After one pass | 1.000 | 1.000 | .949 |
| After two | | 1.000 | .969 |

So a table makes its own cells, with the index's clustering and kernel, and does not read the published ones. That also gives one path for stock lists, relations, refreshes and the
runs of 0.2 to 0.4, since it finds nodes through the directory alone. Routing by a cell's mean bias did as well as by its highest.
An earlier prototype needed co-bought products for the sparse graph. With the pass and cells of 256, the overlap there is .986 with no edges at all.

## Send the query, or fetch the cell

That prototype sent each query to the partitions of its cells. That takes two more exchanges, stores every list in between, and lets one popular cell draw every source to one task.
Fetching cells lets one task finish a file. We built only that.

Fetching failed at first. With sources left in their partitions, a task of the 100 M market wanted 83 targets for each of its sources, which was the whole catalogue.
A budget of 8 gave .963, and 2 gave .943. Sources are misplaced too. Once each moves to its nearest cell, and files are equal cuts of the sources in order of cell,
a budget of about 11 gave .993, and about 3 gave .989. The equal cuts also end any skew among the files.

## Among 1.6 M centres

At 400 M targets no node can meet every centre. Only those that fit their own partition worst do. We imitated that on the 100 M market, for about 2,100 sources.

| Cells of | Nodes that meet every centre | Overlap, fetching 21 targets a source | Fetching 3 |
|---|---|---|---|
| 256 | All | .996 | .989 |
| 256 | None | .949 | .895 |
| 256 | The worst 4% | .980 | .949 |
| 256 | 4%, in three rounds, and the rest try what those found | .993 | .973 |
| 763, which a cap of 2^19 cells would give | The worst 12.5% | .978 | .957 |

So cells stay small, and the rounds were kept. The imitation is kinder than the real size, where 300 times as many centres can look near by chance.
On the sparse graph, larger cells with 12.5% gave only .83, so a sparse graph of that size may do badly. Its report will say so.

By arithmetic, each of 8,192 tasks then reads 240 MB of centres in two steps, and about 120 MB of cells. That is 3.3 kB a source. The centres are too large for a machine's
shared copy of broadcasts, so letting its tasks share them would save the most.

## The cost

A source meets about 20,000 targets and centres. At the kernel's 0.5 ns a pair that is 10 µs, and keeping its list takes 25 or more. Reading 27 edges and writing 50 rows add about 10.

At first every node met up to 65,536 centres, and every query chose among up to 16,384. At 300 M edges, which make 15,000 cells, that cost 191 µs a source
(median of three, on 32 idle virtual cores), for an overlap of .9997. Most of a source's 30 cells were far away and near it only by chance, so every task fetched 3 M targets.
Now a tenth of the centres are met, and the shortlist has 16 cells for each that the file's sources belong in. At 100 M edges that lowered the overlap from .999 to .996, and the tasks' time from 80 to 76 µs.

At 20 M edges with three workers, the whole command took 65 µs a source with integer ids, and 85 with UUIDs.

## An export with a plan

A table is an export whose files are written by a plan. The claim, the mark and the leader's duty are the export's, and the retries, races and remade scratch are the schedule's.
It has no receipts, so a new leader starts again. Receipts would need a kind of run that is never published, and retention's rules for it.

At first the schedule got a copy of the leader's `Fleet`, to keep its strikes apart. When drains added a field for the workers' stores, the copy went stale, and a table on Dask waited for two dead workers.
A fault test found it. The schedule now shares the fleet, and has only its own health and heartbeat.
