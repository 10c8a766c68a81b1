# re15: the server left a sound run for one with a lost blob

**Who found it.** An outside test of the server.

**How it showed.** 45 of 200 requests that had succeeded then failed.

**Cause.** Only one node of the new run was tried.

**Fix.** Every blob that an answer may need is looked for first. Where there is one copy, a run of up to 256 MiB is verified too. Damage inside a larger one's blob is still found only by a read. A server with nothing to keep now starts on a damaged run.

**Cost.** A request for each new blob at a switch, or a read of a small run.

**Test.** `test_a_run_with_a_lost_blob_is_not_served_and_holds_up_no_stock_list`, `test_a_lost_blob_does_not_keep_a_server_from_the_answers_that_it_can_give`.
