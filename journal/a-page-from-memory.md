# A page from memory

## The problem

A server with both types preloaded still read three blobs for each request: the source's bucket of the directory, its degrees, and its query. So it hung while a bucket was silent.
And it could not be told what a shopper had just done.

## Lookups

| Option | Verdict |
|---|---|
| Keep the nodes that were asked for last | It is there for `lookup`. A cold shopper still needs the store |
| Keep the directory's and the parts' blobs whole | They mix all types, so preloading the products would keep every shopper too |
| **A block of sorted keys, degrees and codes for each type, of the night and of each segment** | Only the type's own cells are read. A step adds one small block, and readers of one night share the others |

The blocks hang on the manifest, so `lookup.find` is the one place that knows of them. Stock lists and the checks of exclusions gain with it.
A vector is kept twice, here and in the search index, which has another order and one relation's biases. A target's query is its vector, and is not kept.

What stands in the way: the first search of each relation reads its cells, and a large merged segment is read before its step is served.

## Context

The query becomes unit(query + unit(the sum of the context's vectors)). With one product that is the rule which a prototype chose. Several together weigh as much as one, so that a long visit does not drown the shopper's past. That choice was not measured.
By `benchmarks logs`, one product gives .175, .308, .174 and .112 on Retail, Office, Beauty and Ta-Feng, against floors of .168, .295, .170 and .104. Co-visitation still wins on Ta-Feng, with .122.
An unknown shopper gets a list only if the request has a `context`, since clients of earlier versions take empty items as the sign to fall back.

## Erased nodes

The list has only keyed hashes, so a reader cannot ask where the erased nodes are. It can only test the ids that it meets. They are tested at the four doors through which ids leave a run: a lookup's keys, a search's results, a scan's rows and a table's names.

| For searches | Verdict |
|---|---|
| Mark them as the cells are read | A server would have to read all that it has preloaded again, which may take minutes |
| **Drop them from the results, and search again with twice the k if a list is then short** | Exact, and at once. It costs nothing once a night has dropped them, since only the erasures since the night are tested |

The server's workers get the list beside their editions and not in them, so an erasure does not wait for a night that is loading, or that cannot be read.
An export of changes must name an erased node, or a loader would keep it. Each step records the list's digest, so that this happens once and not every hour.
Each task of an export or a table carries the erasures since its night, at 22 bytes an id or 43 for an integer. For millions of them that should be a blob.

## Conditions on attributes

| Option | Verdict |
|---|---|
| A stock list for each condition | Each needs an index of its own, again at every step, and requests may name any number of them |
| **A mask over the cells that are searched anyway** | Each value lists its nodes. Their places are found once for each step, in 20 ms for 100,000 |

The scan now passes over a masked row before it multiplies, so among 100,000 products a lone request in one aisle of 200 takes 1.2 ms, and one without a condition 2.6.
At first only requests with the same condition shared a call, so hardly any did, and a worker gave 332 answers a CPU second. Sharing their lookups made that 523. They still cannot share a scan, which is why plain requests reach 1,150.
Attributes go to the workers beside the editions, or each step would copy them again.

The aim for p99 was 20 ms at half of full load. We saw 89 to 109 on an overloaded machine, even for lookups. One run of plain recommendations on an idle one gave 49, and 80 with faults, so the aim is missed. Five other runs there were cut off by our own time limit.
Half of full load kept that worker wholly busy, at 448 answers a CPU second, since small batches cost more for each request. What stands in the way is the 2.6 ms of a lone request.
