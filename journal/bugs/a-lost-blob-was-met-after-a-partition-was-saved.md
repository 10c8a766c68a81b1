# A lost blob of last night was met only after a partition was saved

**Who found it.** `test_a_refresh_shares_nothing_with_a_night_that_has_lost_a_blob`, on a busy machine.

**How it showed.** The refresh failed, and asked to be repeated.

**Cause.** Each partition waited only for its own part of last night, and a run with a saved partition does not start again by itself.

**Fix.** Training waits until every part has been read.

**Cost.** One more barrier in a continued run.

**Test.** `test_no_partition_is_saved_before_all_of_last_night_is_read`.
