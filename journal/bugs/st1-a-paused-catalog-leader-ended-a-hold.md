# st1: a paused leader of etcd ended a live reader's hold

**Who found it.** An outside test of the stores and retention.

**How it showed.** The member that led etcd was paused for 140 s. Soon after it woke, an open run was deleted.

**Cause.** On waking, etcd 3.4's old leader ends the leases that have run out by its own clock, though they were renewed elsewhere. Retention took a missing lease for a closed reader.

**Fix.** A second lease of 25 hours keeps the run. See [Holds that lapse](../holds-that-lapse.md).

**Cost.** A killed reader's run stays for a day longer.

**Test.** `test_a_run_stays_when_etcd_ends_the_lease_of_its_reader` ends the short lease by hand, so it needs no luck and no waiting.
