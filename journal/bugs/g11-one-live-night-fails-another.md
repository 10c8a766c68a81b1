# g11: after an outage, one live night failed another as interrupted

**Who found it.** The outside review of 3bd8dba.

**How it showed.** Two commands outlasted 135 s without the bucket, and one then exited 1. A test showed that any later command did the same to a night whose hold had once lapsed.

**Cause.** A submitter never took its hold again, and no hold was taken for no caller.

**Fix.** The submitter takes a lapsed hold again within a second. A run is not failed while its command is seen to live, nor at the end of a night if its command is on another machine. A command whose run was failed as interrupted all the same resumes it.

**Test.** `test_a_submitter_takes_a_lapsed_hold_again`, `test_a_night_whose_hold_has_lapsed_is_not_failed_by_the_one_before` and `test_a_command_that_was_taken_for_gone_resumes_its_run`.

**Cost.** One more thread. The room of a run that was killed on another machine is freed by the next command to start, and not by one that was already running.
