# jn1: one erased row scattered unrelated households

**Who found it.** An outside test of continued nights.

**How it showed.** After one purchase was deleted, 528 of 600 accounts whose rows were the same had a cosine under 0.5 with last night.

**Cause.** A node counted as uprooted if its rows had only expired, and one forgetting node had all of its partition's uprooted components scattered.

**Fix.** Only a forgetting node is uprooted. A component with over eight of those is scattered only if it lay near the rest of the graph: a market that was always apart was scattered when one of its stores closed, which the last rotation had partly hidden.

**Cost.** None.

**Test.** `test_one_erased_row_scatters_no_household_whose_rows_have_only_expired`, `test_a_market_that_was_always_apart_stays_put_when_one_of_its_stores_is_erased`.
