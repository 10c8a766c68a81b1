# qa1: one failure of Ray's client server ended a run

**Who found it.** An outside record on Ray, and one run of `tests/engines/test_ray.py` on a busy machine.

**How it showed.** `run` exited 1 as it began, with Ray's "Starting Ray client server failed", though the head was up. Repeating it worked.

**Cause.** The first connection was tried once, so that a wrong address fails at once. Why Ray's server did not start is not known.

**Fix.** A first connection that the head itself aborts is tried three times.

**Cost.** None.

**Test.** `test_a_head_that_fails_to_start_our_client_server_is_asked_again`, in which that failure is a stand-in.
