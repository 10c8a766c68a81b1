# qc5: a night exported a run that 0.3 had rolled back

**Who found it.** An outside test of shared folders, restores and upgrades.

**How it showed.** 0.3 was killed between publishing and exporting, and its `rollback` exited 0. The first night after the upgrade wrote that export, with its `_SUCCESS`.

**Cause.** 0.3 does not mark the runs that it leaves. We made up for that only when such a run's command was repeated.

**Fix.** The leader makes up for it before it writes any export. If 0.3 went back to a run of the same input, all that shows is that the run is not in the succession. Its export is then left to its own command.

**Cost.** A few reads of the catalog for each export. An export that was left open by a run which has dropped out of the succession needs its command repeated.

**Test.** `test_a_night_does_not_write_the_export_of_a_run_that_0_3_rolled_back`.
