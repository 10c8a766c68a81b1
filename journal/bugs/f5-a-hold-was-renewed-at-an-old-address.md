# f5: an open reader lost its run when the coordinator moved

**Who found it.** A tester who tried to break the fix of [k4](k4-a-reader-kept-its-first-stores.md).

**How it showed.** With an etcd of the user's own, the only coordinator was given another host, as the runbook says. Two minutes later the readers' holds ended, and retention deleted their runs.

**The cause.** A reader made new clients, but renewed its hold through the old one. It took another only once that had run out.

**The fix.** When `cluster.toml` changes, it takes a new hold at once, and keeps the old one until it has.

**The test.** `test_an_open_reader_holds_its_run_by_a_new_description_before_its_hold_has_ended`.
The test of k4 now waits for all the stores: it could fail by reading while only one had started.

**The cost.** One commit for each open reader at each change of that file.
