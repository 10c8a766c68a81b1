# A doubled slash in a URL gave a traceback

**Who found it.** The outside review of 3bd8dba.

**How it showed.** `--export s3://vectors/exports//2027-01-05` exited 1, and no night was run.

**Cause.** The library refuses such a path with an error that we did not catch.

**Fix.** Doubled slashes count as one, and `.` and `..` are refused with exit code 2, wherever a URL is opened.

**Test.** `test_doubled_slashes_in_a_url_count_as_one_and_dots_are_refused`, in `tests/export/test_places.py`.

**Cost.** None.

**Found later.** A home's URL had the same fault (`test_doubled_slashes_in_a_homes_url_count_as_one`). An export to `~unknown/` or through a loop of links gave a traceback too, and one whose name was too long was taken for a place that is down (`test_a_path_that_cannot_exist_is_refused`).
