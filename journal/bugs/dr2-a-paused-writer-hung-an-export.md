# dr2: a paused writer hung a large export

**Who found it.** An outside test of the driver.

**How it showed.** The command waited for ever, with no `_SUCCESS`.

**Cause.** Each family of child processes had its own way to wait, and this one had no limit.

**Fix.** All talk with a child goes on within `HangDetector.guarding`, which cuts the line when the child hangs. The writer is killed, and the client writes its file. The relay of a forked process and the helpers that compile had the same fault, and are watched too.

**Cost.** A thread for each call.

**Test.** `test_an_export_ends_without_its_paused_writers`, `test_a_stopped_relay_is_replaced`, `test_a_child_that_is_stopped_is_not_waited_for`.
