# `cluster status` dropped warnings in silence

**Who found it.** `test_upgrading_every_machine_in_turn_loses_no_run`, once, in a full run of the tests on a very busy machine.

**How it showed.** A run waited for its code version, and `cluster status` had no warning of that.

**Cause.** The command gave the catalog 2 s for a dozen reads by a quorum, and then went on with what it had. The versions were read last. The warnings of blobs that lack a copy, or have none, could go missing in the same way. That was read from the code, since the failed run's logs were gone, and a catalog that is slowed by 3 s shows it.

**Fix.** If enough members say that they serve, the catalog gets 15 s, and a warning says when it has not told all. If too few do, it is not asked.

**Cost.** For the first 10 s of a partition, and while an etcd of one's own is down, the command takes about 10 s for 2.

**Test.** `test_no_warning_of_the_catalogs_is_left_out_in_silence`. The test that found it is unchanged.
