# A server stopped following, and a step became a night

Both were found by an outside test of the continued night, which recorded clients while nodes failed.

## What was recorded

The lake had 160,000 rows in 16 partitions, and on Dask 50,000 in 8. Each complete run was compared with a calm one that had no cache.

| Where | Faults | Runs | What broke |
|---|---|---|---|
| Three zones, unaimed | 4 | 12 | One run missed the 120 s that it has to get through a fault: see below |
| Three zones, aimed at steps | 5 | 13 | Nothing |
| Four stores and four workers apart, aimed at steps | 13 | 35 | Nothing |
| The catalog apart, with every other disk full | 3 | 6 | Nothing |
| Dask and a bucket | 10 | 17 | A server |

No digest differed, no saved partition was trained again, and two disks that were lost together cost no published blob. A paused leader was replaced in about 6 s, and woke to no effect.
The records on our own cluster fail `enough_evidence`, since they spent their minutes on nights, and lack a command, a twin or a spoiled cache.
The late run had a paused zone and a spoiled cache, on a machine with six times its load. No step waited for more than 24 s, and the same fault later took 52 s.

In a folder, a home of e68a9a18 and one of 2f57ed43 were continued with the digest of `--reread`, and with a median cosine of 0.977 and 0.998 to their last night. So were nights that went from one shard to four and back, and from 16 partitions to 12.

## The server

A server whose keys could only read stayed on one run through twelve later ones, and answered 503 once retention had deleted it. No fault had touched it or the bucket.

A reader that nobody refers to is closed by a finalizer, which takes the lock under which its hold is renewed. If the bucket refuses that hold, the error's traceback keeps the reader in a cycle. So it is the garbage collector that closes it, in whichever thread next allocates.
That was a thread which the renewal itself was starting. It waited for the renewal, which waited for it while holding the one lock that all of Python's thread pools share. The process could then read the catalog no more.

A first attempt to repeat this failed in 2,300 looks, because nobody wrote to the catalog, and so no renewal started a thread. With a writer beside it, three of four processes hung so within two minutes, and the fourth gathered 221 threads. Two with the fix made 1,030 looks each, and ended with three threads or fewer.

**The rule.** The collector waits for nothing: it leaves the closing to a new thread. `close`, the last reference and the end of the process still close at once.
Breaking this one cycle would have left those of the user's own program.

## The step

If the disks are tight, a night frees the last one's cache in mid-run. `--incremental` made a whole night of any run without a cache, so every hourly job would have done so until the new night was current, and read all the input too.
That condition dated from when the list of files went with the cache. A complete run now keeps the list, and `follow` never had the condition. It is gone, so steps are also taken after `low_disk`, a rollback or a restore.
