# kn19: the runbook advised restoring a bucket by hand

**Who found it.** An outside test of the known risks, at 9a4aec29.

**How it showed.** A delayed deletion arrived after the objects had been copied back to their old names, and the current run could not be read.

**Cause.** The runbook was older than [`restore`](restoring-under-new-names.md), which exists because no client can recall such a request.

**Fix.** The runbook now names the command, and warns against the copy. A copy to the same names is as unsafe as before.

**Cost.** None.

**Test.** `test_a_process_from_before_a_restore_confirms_nothing_and_reaches_nothing_new` shows that the advised way is safe. No test reads the advice.
