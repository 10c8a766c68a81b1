# c19: a failing or full disk was called bad input

**Found by** a tester of the clients and connectors, as a lead.

**How it showed.** An I/O error on an input, or a full temporary folder while one was unpacked, exited with 2, which no job system retries.

**Cause.** Every `OSError` became a `BadInputError`.

**Fix.** Those that tell of the machine exit with 1.

**Test.** `test_a_disk_that_fails_is_no_bad_input`.

**Cost.** None.

**What that missed.** A tester of the fixes found the same under a Delta log and a file of tables. Delta's errors give the number only in words, which are now read, and `read_toml` had its own handler.
Under a home's own TOML files, a failing disk is an outage, for which `run` waits. The tests are `test_a_disk_that_fails_under_a_log_or_a_description_is_no_bad_input` and `test_a_disk_that_fails_under_a_homes_settings_is_an_outage`.

**Found later,** by a tester who tried to break the fix. A malformed row with the words "(os error 110)" exited with 1, since its error quotes it: `test_a_bad_row_that_tells_of_a_failure_is_still_bad_input`.
