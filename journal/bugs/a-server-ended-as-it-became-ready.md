# A server ended if a worker died just as it became ready

**Who found it.** A repeat of de7's script on a busy machine.

**How it showed.** `/readyz` said 200, a worker was killed, and the server exited 1.

**Cause.** A death during the start is an error, and the last look for one came after the first run was being served.

**Fix.** From then on, the worker is replaced.

**Cost.** None.

**Test.** `test_a_worker_that_dies_just_as_the_server_is_ready_is_replaced`.
