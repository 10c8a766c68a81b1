# ub2: a large stock list that shrank in an outage failed every search

**Who found it.** An outside test of the fixes to the server and the filters.

**How it showed.** With the bucket away, 20 of 290,000 preloaded products sold out, and each search then got 503.

**Cause.** A new list of over 250,000 ids was looked up in the stores, to learn whether its search must be exact. So was one that had just fallen below that size, and a thin one with several cells of its own.

**Fix.** A part of a small stock is small, and is picked from the cells of that. For a preloaded type, the nodes in stock are counted in its cells, and picked from them if the stores fail. Presuming a list to be large would have been shorter, but could have made an exact search inexact.

**Cost.** At most one more pass over the ids of a preloaded type for each large list. It was not timed.

**Test.** `test_a_preloaded_stock_that_shrinks_needs_no_store`.
