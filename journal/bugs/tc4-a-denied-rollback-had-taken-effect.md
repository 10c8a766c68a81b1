# tc4: a rollback that was denied had taken effect

**Who found it.** An outside test of the operator's tools, at 9a4aec29.

**How it showed.** A token expired just after the commit was written. The command exited 2, and its repeat went back a second time.

**Cause.** Only an outage after the write counted as an unknown outcome.

**Fix.** A denial after the write does too, and `rollback` then names the run to repeat it with.

**Cost.** None.

**Test.** `test_a_rollback_that_is_denied_after_its_write_names_its_run`.
