# The server

Only Python could query a run. A plain HTTP wrapper around the reader answered 74 requests a second, and took 846 ms with a stock list.

## Switching runs

| Option | Verdict |
|---|---|
| Uvicorn's workers, each following the catalog | A client would see the new run and then the old, for as long as loads differ. They are also started by `multiprocessing`, which imports from the current folder and runs the caller's script again |
| New processes for each run | That drops connections, and every kernel is loaded again |
| **One process decides, and switches all workers by a number in shared memory** | One poll of the catalog, one reading of a stock list, and no request goes back. A stuck worker would hold up all, so it is replaced |

## A stock list that is being written

Waiting until the file is quiet is not enough: `query > stock.txt` may be silent for minutes. So we also look for a process that has it open.
Nothing tells a dead writer's text from a shorter list. A limit on how far a list may shrink would refuse real ones, so we set none.

## Speed

The market of 20 M edges, on `cluster up` with three stores, with one worker and 64 connections. These are single runs on a machine whose load was 60 to 90, so we count CPU time.

| Lookups | For each CPU second of the worker |
|---|---|
| At 200 a second, where few share a call of the reader | 330 |
| Flat out, and no key twice | 1,370 |
| ... with a second call begun after 0.1 s, and not after 0.02 | 1,630 |
| ... with Zipf keys, and recent nodes kept | 1,900, then 2,280 as the cache filled |
| All from that cache, which leaves the cost of HTTP and FastAPI | 4,400 to 4,900 |

The cache gained nothing at first. Most of a call's cost is fixed, and a new one began every 20 ms however few requests it had.

Merging requests showed a fault of the old search: BLAS rounded a query differently by what else was in its batch. The fault test, which compares
every answer with a single query's, failed until the search had its own kernel.

Uvicorn's fast parser collects headers without limit, and has no deadline for a request, so a subclass of it adds both.
