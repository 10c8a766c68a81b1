# A stamp in the footer made rejected rows new

**Who found it.** A reviewer of the fix for [r4](bug-r4-rejected-input-returned-under-another-name.md).

**How it showed.** A writer put its job's ID in each Parquet footer. A night was rolled back, the job wrote the same rows again, and they became current.

**Cause.** A hash of such notes was added to the checksum of the rows. That was done for [the outside recorder](../tests/outside/README.md), which sent a rolled-back night's very rows
again under a new stamp, and demanded that they become current.

**Fix.** Only the rows count. The recorder was wrong: no rule can pass its stamp and hold a job's, and P49 says that rejected input does not return by itself.
It meant to send input that no home has seen, and now does, by listing three nodes twice, which the run's name picks. The graph is the same, and so are its rules, seeds and faults.
A fresh, a continued and an incremental night each had the same digest with no such rows and with two different picks.

**Test.** `test_rejected_rows_are_known_though_their_writer_stamps_each_file`, which replaces a test of the opposite.

**Cost.** Whoever means to send rejected or old rows again must `promote` them, or give `--fresh`.
