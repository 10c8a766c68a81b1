# st7: a pause of under two minutes cost a reader its run

**Who found it.** An outside test of the stores and retention.

**How it showed.** A reader was paused for 115 s, and then got `BlobLostError`.

**Cause.** The hold lasted 120 s from its last renewal, which could be 24 s old.

**Fix.** A lapsed hold lasts a day, with an hour of slack for the age of its last renewal. See [Holds that lapse](../holds-that-lapse.md).

**Cost.** A killed reader's run stays for a day longer.

**Test.** `test_a_run_stays_when_etcd_ends_the_lease_of_its_reader` ends the short lease by hand, so it needs no luck and no waiting.
