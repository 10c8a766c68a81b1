# g13: stock Dask stalled when the clocks stepped back

**How it showed.** "Waiting for a worker", for as long as the step.

**Cause.** Dask times its heartbeats by the wall clock, and we took a worker without them for gone.

**Fix.** A worker that has missed three looks is asked, and its answer counts as a heartbeat. The answer travels on its stream of events, which may stall for the same reason; only that worker is then lost until its clock has caught up. If the driver's own stream is silent for 100 looks, it connects anew.

**Test.** `test_a_worker_whose_heartbeats_have_stopped_is_kept_while_it_answers`, `test_a_driver_connects_anew_if_events_no_longer_reach_it`.

**Cost.** One call to each silent worker, and an event every six looks while there are no others.
