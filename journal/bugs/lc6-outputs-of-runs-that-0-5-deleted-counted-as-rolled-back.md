# lc6: the outputs of runs that 0.5 deleted counted as rolled back

**Who found it.** An outside test of upgrades.

**How it showed.** An upgraded reader exported a night, 0.5 deleted that night, and `outputs` called the export rolled back for good.

**Cause.** Retention marks an output before it deletes its run, and a missing run without that mark is one that a restore has lost. Version 0.5 leaves no mark.

**Fix.** It is one more mend of old records: an output whose run has gone, and is still in the succession, has expired. Readers see the mends before the upgrade, and the upgrade stores them. The succession has the last hundred nights, so an output of an older one stays not live, as does one in a home that has been upgraded already.

**Cost.** One more scan, until the catalog is mended.

**Test.** `test_an_output_whose_run_0_5_has_deleted_is_rolled_back_only_if_that_run_was`.
