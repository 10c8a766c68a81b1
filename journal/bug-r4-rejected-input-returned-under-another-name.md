# Rejected or old input came back under another name

**How it showed.** A folder that was rolled back became current when it was read through a link, or with `max_bad_rows`. So did a copy of Monday's
files after Tuesday.

**Cause.** One fingerprint, which covers names and every setting, told both whether a run's input had changed and whether two runs had the same data.

**Fix.** Two runs have the same data if they share any of three marks: that fingerprint; `Snapshot.content`, which covers only the files' bytes, the
columns that are read and the window; and `Census.checksum`, a sum of hashes of the rows that were read. The last also knows rows that were written
again, sorted, or moved to a bucket.

**Test.** `test_old_files_are_known_under_another_name_and_other_tolerances` and `test_old_rows_are_known_in_other_files`, in
`tests/runs/test_known_input.py`.

**Cost.** Four more hashes of each edge when it is parsed, which we did not time, and a key `seen/` for each night. Runs of 0.3 and earlier have only
the fingerprint, so their input is known only under its old name.
