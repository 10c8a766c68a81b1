# The first minutes

## Compiling

A first run printed nothing for 43 s. There were 83 kernels with 93 signatures, the slowest took 3.5 s of 48, and so there was no single culprit and
almost no needless specialisation. Leaving out Numba's wrappers saved about a tenth, but a helper without one crashes if Python calls it, so we kept them.

Numba compiles on one thread. So the first process that finds the cache cold starts up to eight others, which claim kernels one at a time and fill the cache.
For that, importing a module must not compile. Plain lazy dispatchers would not do: a kernel that another one calls would be compiled for whatever types the caller
passed, and not for its declared ones, which could change bits. A `Kernel` compiles its declared signatures when it is first called or typed. The pinned digests did not move.

A run on 1,200 edges with an empty cache, once each, on a machine whose load was 50 to 68 on 32 cores:

| | First line, s | Published, s | CPU s |
|---|---|---|---|
| Commit 2985486 | 56.8 | 59.5 | 90 |
| Now, on four cores | 1.4 | 24.0 | 72 |
| Now, with eight helpers | 1.6 | 15.2 | 73 |

The CPU time fell too, since the client and the task processes no longer compile the same kernels side by side. One core gains nothing. With a warm cache, both commits take 3.3 s.

`runs` loaded Numba only because the catalog's records import `dataflow.tasks`, and the package imported everything else. It now takes 0.6 s, and a test keeps Numba out.

## `embed`

The command does not call `embed`. Both call `carried_out`, because the command must report a held or refused run and its export, where Python should raise, and has no use for an open reader.

With no home, runs go to `graphquilt-home` and each is fresh. Continuing would have been consistent with a named home, but someone who tries a second table in a notebook would be told
that the run was held for losing most of its nodes. A temporary folder would have lost the run with the kernel, and could not be read by the commands.

Rich's live display needs ipywidgets in a notebook, so there we update one ordinary output instead.

## Exclusions

`orders.groupby("shopper")["product"].agg(list)` is what people will pass as `exclude`. It is sorted by shopper, while `orders["shopper"].unique()` is not, and the two have the same length.
Taken by position it would silently exclude other people's purchases, so a series with a named index is taken by key. For the same reason an id of the wrong kind in a filter is an error.
