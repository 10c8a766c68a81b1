# A bucket as the home, and scratch on any workers

A company has an object store and a Dask or Ray cluster, and will not run our etcd and storage nodes. A prototype had shown that scratch cannot go to the
bucket: a production night would make 665 M reads. So the catalog and the precious blobs go there, and scratch stays on the workers.

All figures are from one busy machine, against SeaweedFS on loopback, through the proxy in `tests/bucket_proxy.py`. Nothing was run against a cloud.

## The catalog

Commit n is the object `catalog/n`, made by a conditional put. We did not build the other usual design, one object that is replaced under `If-Match`,
because GCS allows one write a second to an object, and the driver commits more often.

**Compaction must not let the log fork.** A writer checks its fence at commit 7, and is paused. Others go on, write a checkpoint, and delete commit 8.
The writer wakes, and its conditional put of 8 succeeds. A reader that was paused has the mirror problem: it takes "there is no 8" for "I am up to date".

So a client reads by *listing* all names after its own revision, and a checkpoint at m voids the commits up to m - 128, which alone are ever deleted.

- A commit can be made twice only after it was deleted, and so only after a checkpoint that voids it was written.
- That checkpoint sorts after the commit, and is deleted only once a later one exists. So a listing that shows the false commit also shows a checkpoint that voids it.
- A commit is fetched with the listed ETag, so it cannot be swapped between the listing and the fetch.
- A writer lists after its put. If its commit is void, the outcome is unknown to it, and nobody else believes the commit either.

A commit holds a nonce, so a writer whose answer was dropped finds out from that same listing whether it won.

| With 30 ms added to each request, on average | Objects | A new client's first read | A commit |
|---|---|---|---|
| After 60 commits | 70 | 0.26 s, 61 requests | 0.09 s, 2 requests |
| After 3,650, each leaving a key, as ten years of nights would | 215 | 0.36 s, 78 requests | 0.07 s |
| ... and with 68 MB of receipts, as in a production night | 229 | 0.97 s, 92 requests | 0.06 s |

Every client holds the whole catalog in memory, and a new reader downloads it, receipts and all. Over a real link the last row will take longer.

**Leases.** Grants and renewals are commits. A client that has watched a lease go unrenewed for its length, by its own monotonic clock, ends it with a commit,
so all agree on when it ended. That alone would let a dead reader's hold outlive every short run. So a lease is also overdue once the log has a commit that the
store stamped more than 10 s after its end. No client's wall clock is read. If the store's clock jumps, leases end early, which the fence makes safe.

**Timeouts** start at 2 s, plus time for the object's size, and double with each of five tries. One long timeout would let a single lost answer outlast the leader's lease of 15 s.

## Reading precious blobs

Every task of an exchange reads a little of every blob, so tasks read cached copies on the workers. A task that writes a precious blob also caches it.
Last night's vectors, and anything whose cached copies were lost, must be fetched. We weighed three ways, and built the last.

| Who fetches | Why not |
|---|---|
| The task that misses | 4,800 processes miss the manifest at once, and would all push it to the same two stores |
| The driver, ahead of time | It would have to know what each step reads, and a lost cache would not heal |
| **The blob's first store, under a lock, when a task asks** | It costs each process one more round of requests the first time that it reads a blob |

If the cache fails twice, the task reads ranges from the home. That is right but costly, since the whole of that read goes to the bucket.

## Rosters

A space's blobs are placed over its *roster*, the workers that were there when it began. Those that have left are skipped, and later ones follow in the order of a
hash ring. A roster is only a hint, because a read that misses ends by asking every store. Tasks get the addresses and rosters as a blob in the home, which each worker fetches once.

We first recorded a roster for every space, and published a new directory for each. That was a mistake: a night has about 55 spaces, and each cost several requests in a row.
Now there is a *latest* roster, and only when the workers change are the spaces in use tied to the old one. A commit also lost its first listing, if there was one in the last half second.

| Two nights of 2 M edges on stock Dask, 30 ms a request | Seconds | Requests to the catalog | Directories published |
|---|---|---|---|
| A roster for each space (commit 5580de3) | 55, 60 | 1,425, 1,611 | 61, 54 |
| **A roster for each change** (commit a1bf2b4) | 28, 27 | 393, 584 | 4, 3 |

A driver that is killed leaves its directories in the bucket, a few kilobytes each. Nothing deletes them.

## Requests

We counted a continued night of 2 M edges on four workers, with 64 partitions and 8 shards, at commit a1bf2b4. It took 16 s. The last column is arithmetic, for 8,192 partitions,
4,096 shards, 600 workers and 500 s.

| | Counted | Rule | Production |
|---|---|---|---|
| Puts of precious blobs | 353 | Five for a partition and three for a shard. We allow 20,000 more for checkpoints | 73,000 |
| Gets of last night's blobs | 18 | Two for a shard | 8,200 |
| Gets of tonight's blobs | 2 | The snapshot. Everything else came from the cache | 2 |
| Asking whether a partition is unsaved, and posting the list | About 155 | Two for a partition, and three for a posting | 18,000 |
| The catalog | 698 | 44 a second | 22,000 |
| Directories | 7 | One for each worker at each change of workers. We allow ten changes | 6,000 |
| The audit and retention | About 35 | One for each 1,000 blobs, in about ten passes | 800 |
| **All** | 1,270 | | **128,000** |

Each commit has since got [a copy](bugs/g18-a-damaged-log-locks-the-home.md), which adds about half to the catalog's row.
The catalog's share grows with the time, so a night of over 35 minutes would pass 200,000. So would 130 changes of workers. Reading the input and writing an export are not counted,
and a graph in `store://` adds one get for each file.

## What surprised us

SeaweedFS goes on listing a prefix whose objects have all been deleted. Retention would have swept such a space for ever, so each prefix is checked for an object.
