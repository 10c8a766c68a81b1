# c19: a failing or full disk was called bad input

**Found by** a tester of the clients and connectors, as a lead.

**How it showed.** An I/O error on an input, or a full temporary folder while one was unpacked, exited with 2, which no job system retries.

**Cause.** Every `OSError` became a `BadInputError`.

**Fix.** Those that tell of the machine exit with 1.

**Test.** `test_a_disk_that_fails_is_no_bad_input`.

**Cost.** None.
