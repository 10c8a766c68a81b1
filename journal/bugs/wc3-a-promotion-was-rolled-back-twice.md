# A repeated rollback of a promotion went back twice (wc3)

**Found by** an outside test of the fixes to exports and deadlines.

**How it showed.** An older held run was promoted, and the command died at its export's mark. `rollback` could not reach the place and exited 1. Its repeat went back once more.

**The cause.** [The guard](K40-a-repeated-rollback-went-back-twice.md) assumed that a rollback leaves only newer runs.

**The fix.** It also holds whenever a rollback was the last to set the current run. The run's own revision would not tell that, since a named repeat sets the current run again. The cost is three reads of the catalog.

**The test** is `test_a_repeated_rollback_of_an_older_runs_promotion_does_not_go_back_twice`.
