# o7: `verify --run` passed over the run's snapshot

**Who found it.** A tester of the operator's tools.

**How it showed.** A failed run's snapshot was overwritten. `verify --run` called the run sound, and only a plain `verify` found the damage.

**The cause.** It listed the run's receipts alone. A run that can be resumed keeps its snapshot too.

**The fix.** The snapshot is read as well, for as long as the run keeps it. One that is freed during the check is not taken for lost.

**The tests.** `test_verify_of_a_failed_run_covers_its_snapshot`, and `test_a_snapshot_that_is_freed_while_it_is_verified_is_no_problem`.

**The cost.** `verify --run` of such a run also reads its input, once for each copy.
