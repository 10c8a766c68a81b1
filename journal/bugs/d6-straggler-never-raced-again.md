# A straggler was never raced again where its racer had failed

**Who found it.** The outside review of 3bd8dba.

**How it showed.** One worker of two crawled. The other raced it, was restarted once, and then stayed idle for good.

**Cause.** A duplicate was never placed on a machine where the task had gone wrong, or on one with a strike. An idle machine can clear neither.

**Fix.** Once the straggler has run for a minute, any machine may race it on which it has not gone wrong in the last minute. Only the last of a task's four crashes is not risked on a machine that has crashed it.

**Test.** `test_a_straggler_is_raced_again_on_a_machine_where_its_racer_failed`.

**Cost.** A sick machine may waste one attempt a minute on each straggler.
