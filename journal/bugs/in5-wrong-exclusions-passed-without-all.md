# in5: exclusions that name no product passed without `--all`

**Who found it.** An outside test of the input connectors.

**How it showed.** With the wrong column as `dst` the command exited 0, and 13 of its 15 offers had been bought.

**Cause.** The table, the command, the seeds and the server each had a check of their own, and the command's never looked the targets up.

**Fix.** `filters.Given` makes the one check for all of them.

**Cost.** A lookup of 64 rows in sound input.

**Test.** `test_exclusions_that_name_no_target_are_refused`.
