# jg1: a reader had the leader end another's hold

**Who found it.** An outside test of the guards.

**How it showed.** A reader put a key under another's lease. The leader took it for a lapsed hold and ended the lease, and the other reader lost its run.

**Cause.** The gateway wanted a lease's proof only for a revocation.

**Fix.** A put and a renewal need it too, and a reader can no longer choose a lease's ID. The proof travels in a header, which a gateway of 0.6 ignores.

**Cost.** Readers of 0.6 send none, so the rule holds once the cluster's format is above 6. From then on their holds lapse, and keep their runs for `hold_hours`.

**Test.** `test_a_reader_can_do_nothing_with_anothers_lease`.
