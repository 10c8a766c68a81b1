# P75: a search among a large stock was no longer exact

**Found by** a comparison of today's promises with earlier ones.

**How it showed.** With over 250,000 ids in `only`, a search could miss some of the best. Before the index took stock lists, it never did.

**Cause.** Such a stock filtered the type's cells, or got cells of its own, and only the promising ones were scanned.

**Fix.** Every search with `only` scans the whole stock. The rules that counted how many of a stock's ids the run knows are gone.

**Cost.** With 80% of 1 M sparse products in stock and in memory, a recommendation takes 11.7 CPU ms, and one through the index with no stock 2.4. It grows with the type, so by arithmetic it is 5 s among 400 M, which the queries of one call share in part.
If the type is beyond the cache's 4 M nodes and is not preloaded, and over a sixteenth of it or over 4 M are in stock, every call reads it all from storage.

**Test.** `test_a_stock_gives_full_lists_of_the_best_that_it_has`, which asked for 95% and now for all.
