# js10: a waiting run made the leader ask every store about every blob

**Who found it.** An outside test of the limits.

**How it showed.** While a night waited for a worker, a store with 17 blobs was asked about 88.

**Cause.** Any wait began a trim, and a trim sought stray copies by sending its whole list to all stores.

**Fix.** During a run only want of room begins one. Each store lists what it has.

**Cost.** None.

**Test.** `test_third_copies_give_way_to_a_run_that_waits_for_room_and_stay_away_until_it_ends`.
