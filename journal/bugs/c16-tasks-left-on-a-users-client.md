# c16: the last tasks stayed on the scheduler of a user's client

**Found by** a tester of the clients and connectors.

**How it showed.** After `embed(scheduler=client)` had returned, a task of ours was sometimes still there, and an adaptive cluster kept a worker for it.

**Cause.** The engine released only the calls that had not reported yet. The rest went when the client was closed, but the user's own stays open.

**Fix.** It releases them all.

**Test.** `test_a_call_that_has_just_ended_is_released_when_the_engine_closes`.

**Cost.** None.
