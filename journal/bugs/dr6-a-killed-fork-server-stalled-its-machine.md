# dr6: a killed fork server stalled its machine for five minutes

**Who found it.** An outside test of the driver.

**How it showed.** No task began for 298 s.

**Cause.** Its children had inherited its socket, so a request that it had not read never failed.

**Fix.** The kernel kills every child of a fork server with it (`children.die_with`), which closes that socket.

**Cost.** The tasks that were running there start again.

**Test.** `test_a_call_ends_if_the_fork_server_dies_with_its_request_unread`.
