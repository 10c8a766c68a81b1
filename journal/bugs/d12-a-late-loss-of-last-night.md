# Losing a blob of last night's run discarded tonight's saved partitions

**Who found it.** The outside review of 3bd8dba.

**How it showed.** One blob of last night's vectors was lost after all of tonight's partitions were saved. The run started again and trained them all anew.

**Cause.** Steps after `train` read the previous run: for the drift, the temperature, the night's number, the half-life, the record of unseen edges and, in an
incremental run, the unchanged vectors. The driver answers a lost blob of that run with a replan, and accepted one at any stage.

**Fix.** All of that is now read by steps that `train` waits for, and handed on. The driver never restarts a run that has a saved partition. That case is left only
if scratch is lost too, and cannot be remade without the lost blob. The run then fails, keeps its partitions and can be resumed. It cannot go on, because
without the blob the cut would be another, and the saved partitions would not fit it.

**Tests.** `test_only_the_steps_that_training_waits_for_read_last_nights_run`, in `tests/pipeline/test_nights.py`. `test_damage_that_comes_after_training_costs_nothing` and
`test_a_run_whose_scratch_is_lost_too_fails_and_keeps_its_saved_partitions`, in `tests/runs/test_lost_previous_run.py`.

**Cost.** An incremental run writes 132 more bytes of scratch a node. After that double loss the night must be run again under another ID, where it used to restart by itself.
