# r4b: a stamp in the footer made rejected rows new

**Who found it.** A reviewer of the fix for [r4](r4-rejected-input-returned-under-another-name.md).

**How it shows.** A writer puts its job's ID in each Parquet footer, under a key of its own. A night is rolled back, the job writes exactly the same rows again, and they become current.
What Arrow, pandas, Spark and Iceberg note there makes no difference.

**The cause.** A hash of such notes is added to the checksum of the rows.

**What was tried.** Commit 0c17175 counted only the rows, and that held such a night. But [the outside recorder](../../tests/outside/README.md), which came with the frozen list of promises,
sends a rolled-back night's very rows again under a stamp of its own, and its rule `sound_nights_are_not_held` demands that they become current. The commit had to change that fault test's workload, so we undid it.

**Why no fix meets both.** The recorder's files and the job's differ in nothing but the key's name. Whoever decides that the recorder is wrong can apply that commit again.

**The test.** `test_rejected_rows_are_known_though_their_writer_stamps_each_file`.

**Mended since.** The recorder was judged wrong, and [input is now known by its rows alone](../a-night-has-a-date.md).
