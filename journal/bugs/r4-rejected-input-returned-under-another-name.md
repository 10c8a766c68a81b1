# Rejected or old input came back under another name

**Who found it.** The outside review of 3bd8dba.

**How it showed.** A folder that was rolled back became current when it was read through a link, or with `max_bad_rows`. So did a copy of Monday's
files after Tuesday.

**Cause.** One fingerprint, which covers names and every setting, told both whether a run's input had changed and whether two runs had the same data.

**Fix.** Two runs have the same data if they share that fingerprint or `Snapshot.content`, which covers only the files' bytes, the columns that are
read and the window. We also tried a sum of hashes of the rows, which knew them even in files that had been written again. We took it out, because the
fault tests send an earlier night's rows in new files as sound nights, and it held those.

**Test.** `test_old_files_are_known_under_another_name_and_other_tolerances`, in `tests/runs/test_known_input.py`.

**Cost.** One more field in the snapshot and in `past/`. Runs of 0.3 and earlier have only the fingerprint, so their input is known only under its old
name. Files that are written again with other bytes, or copied to where they get another ETag, count as new, and are held only if [their times are
old](r24-a-backfill-became-current.md).

**Found later.** A rollback rejected only the inputs of runs that were still kept. If a reader or `keep_hours` had kept its target and not a night in between, that night's input could
become current again. It now also rejects [all of those](k18-a-long-rollback.md), from `past/` (`test_a_rollback_rejects_the_input_of_a_run_that_retention_has_removed`).

**Mended later.** The sum of the rows is back, as `Census.checksum`. It is known only when a run ends, so it is a third mark beside the other two, and needs no key of its own.
[The outside recorder](../../tests/outside/README.md) rolls a night back, sends its rows again, and expects them to become current. Its files differ from the rejected ones in just one thing: a key of its own in the
Parquet footer, which names the run. No rule that reads only rows can hold the one and pass the other. So what an author notes in a footer counts as data, and what a library notes there does not.
`test_rows_are_known_in_files_that_were_written_again` and `test_what_an_author_notes_in_a_footer_counts_as_data` show both.

This costs four hashes for each row. A writer that stamps each file with the date makes every delivery new, and a rewrite that drops such a note does too. Runs that ended before this mend are known only by their bytes.
