# re18: unknown ids made the search of a stock inexact

**Who found it.** An outside test of the readers.

**How it showed.** A stock had 200,000 of the run's products and 60,000 other ids. 42 of 2,000 lists lacked a better target.

**Cause.** Its ids were counted, and not its nodes.

**Fix.** A long stock is looked up until more than 250,000 are found. That is skipped if 1,024 random ids show four times as many.

**Cost.** Up to about a million lookups for each new stock, in a type of over 250,000 nodes, and more if few of its ids are known.

**Test.** `test_ids_that_the_run_lacks_do_not_make_the_search_of_a_small_stock_inexact`.
