# kn12: a server that was cut off from the catalog lost its run

**Who found it.** It was a stated limit, and an outside test showed it on real processes.

**How it showed.** After two minutes and `keep_runs` runs, lookups got 503, though the server reached every store.

**Cause.** Its hold ended with its lease, and `keep_hours` is 0 on a cluster.

**Fix.** See [Holds that lapse](../holds-that-lapse.md).

**Cost.** A killed reader's run stays for a day longer.

**Test.** `test_a_run_stays_when_etcd_ends_the_lease_of_its_reader`, `test_lapsed_holds_keep_their_run_for_a_day_and_leave_nothing`.
