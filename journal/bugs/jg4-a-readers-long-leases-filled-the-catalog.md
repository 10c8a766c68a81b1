# jg4: a reader's long leases filled the catalog

**Who found it.** An outside test of the guards.

**How it showed.** A reader asked for 115,000 leases of 25 hours and put no hold under them. A catalog of 5 MiB then took no night.

**Cause.** The gateway counted holds, and not leases.

**Fix.** Each gateway remembers the leases that it has granted and not seen used. Beyond 10,000 it ends the oldest, unless etcd shows a key under it.

**Cost.** A gateway that restarts forgets up to 10,000, which then last their 25 hours.

**Test.** `test_leases_without_a_hold_cannot_pile_up`.
