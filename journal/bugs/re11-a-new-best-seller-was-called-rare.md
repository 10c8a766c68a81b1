# re11: `explain` called a new best seller rare

**Who found it.** An outside test of the readers.

**How it showed.** A product with 2,500 of the given edges was said to have 2, and was named first.

**Cause.** Degrees came from the run alone.

**Fix.** They are counted in the given edges too, and the larger number is used. So a few days' edges do not make an old hub look rare either.

**Cost.** Four passes over the edges, in place of two.

**Test.** `test_a_best_seller_that_is_newer_than_the_run_is_not_rare`.
