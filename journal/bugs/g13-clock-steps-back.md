# g13: stock Dask stalled when the clocks stepped back

**Who found it.** The outside review of 3bd8dba.

**How it showed.** "Waiting for a worker", for as long as the step.

**Cause.** Dask times its heartbeats by the wall clock, and we took a worker without them for gone.

**Fix.** A worker that has missed three looks is asked, and its answer counts as a heartbeat. If the driver's own events do not come back to it for 100 looks, it connects anew.

That was not enough: on a busy machine the script stalled again. Dask's batched streams also wait for the wall clock, if it steps just after a batch was sent. So on any sign of a step we end such waits, on the worker, the scheduler and our client. That sets two attributes of `BatchedSend`, which are not public; if they change, nothing is done.

**Test.** `test_a_worker_whose_heartbeats_have_stopped_is_kept_while_it_answers`, `test_a_driver_connects_anew_if_events_no_longer_reach_it`, `test_a_stream_that_a_stepped_clock_stalled_is_woken`.

**Cost.** One call to each silent worker, one to the scheduler when a worker falls silent, and an event every six looks.

**With another Dask.** Nothing public ends that wait, short of restarting the worker. Every use of those names now tolerates any error, where one in the driver would have had it reconnect and restart every worker's tasks.
The worst that a change can do is bring the stall back (`test_a_dask_whose_streams_are_not_as_we_know_them_is_left_alone`).
