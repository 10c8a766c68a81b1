# An upgrade threw away a run's saved partitions

**Who found it.** The outside review of 3bd8dba.

**How it showed.** With the standby and one worker of three upgraded, a pause of the two old workers made the run start again, and their return made it start again once more. All its saved partitions were trained again.

**Cause.** The leader followed the majority of the workers that were connected at that moment, and a driver of another version always abandoned the run's work.

**Fix.** A run with a saved partition keeps its version (`Ledger.keeps_its_version`). The leader stands aside only for a standby of that version, and a leader of another waits and says which it needs. `cluster status` warns of the machines that the run cannot use. A leader of 0.3.0 would give way again at once, so a coordinator that has left it a run reports that it is not ready until the run ends. This replaces the choice in [upgrades](../upgrades.md) for such runs.

**Test.** `test_a_run_with_a_saved_partition_stays_with_its_version_though_most_workers_have_moved_on` and `test_upgrading_every_machine_in_turn_loses_no_run`.

**Cost.** An upgrade that changes the code version must pause while such a run lasts. If it goes on, the run is left with ever fewer workers. With none, or with no old coordinator, it holds up the queue for an hour and then fails, and someone must bring the old version back or cancel it. [A leader of 0.3.0](d11b-old-leader-restarts-a-newer-run.md) needed a fix of its own.
