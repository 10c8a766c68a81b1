# A large stock goes through the index

**The problem.** In 0.4 every search with `only` was exact. Now one among over 250,000 live ids goes through the index, as one without `only` does. An outside reading listed that as a weakening of P75.

**Tried, in c15b3678:** scan the whole of every stock. With 80% of 1 M sparse products in stock and in memory, a recommendation took 11.7 CPU ms, where one through the index with no stock took 2.4.
By arithmetic that is 5 s among 400 M. Beyond the cache's 4 M nodes, and without `preload`, every call read the whole type from storage, which is some 60 GB at that size.

**It was undone.** A server that is set up as the docs say would have stopped answering in time. P75's own words promise exactness "up to 250,000 targets or with `exact`", and both hold.
What an inexact search can miss is ks17, which stays open.
