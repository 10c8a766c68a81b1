# A partition that failed after the stitch was not tried again

**Who found it.** The outside review of 3bd8dba.

**How it showed.** One partition was spoiled once, as it left the last round. The run was refused for good, though the same input was published under another ID.

**Cause.** The result was first judged in `write_manifest`, which can only refuse.

**Fix.** Each round judges itself, by [its witnesses](m7-published-untested.md) and in the last round by probes too. It is first repeated with the same seed, so a passing fault changes no bit.
That happens from half of the threshold on, to catch partial damage. Then it is retrained for four times as long in smaller steps, then re-cut, and then refused, if [a second machine agrees](d3-one-worker-refused-the-night.md).

**Test.** `test_a_fault_that_passes_leaves_no_trace`, and `test_a_partition_that_is_wrecked_at_the_end_is_retrained_then_recut_then_refused`.

**Cost.** A round is trained twice if it scores over .425. Gowalla and yelp scored at most .27. Blogcatalog in partitions of 20 nodes reached .59.

**Two gaps that were closed later.** `status` counted only the attempts of `train`, so a run that the stitch had refused showed no failing partition. The refusal's receipt now stays with
the run, and has the errors (`test_status_counts_the_attempts_of_the_stitch`). And an incremental run that inherited a spoiled partition was refused without an attempt. It now probes last night's vectors
first, in `inspect_last_night`, and becomes a full night (`test_an_incremental_run_becomes_a_full_night_to_mend_a_spoiled_partition`). That costs one small step.

**Damage after the last round** was still refused with no attempt, since `inspect` sees it only when every round has a receipt. Now `write_manifest` answers with a replan that keeps the saved partitions.
The driver takes back the receipts of every later step, and then notes the failure in the run's spec, so a crash between the two skips no attempt. By that note the partition's last round is first repeated to the bit, then retrained, and then re-cut.
An incremental run has no later round, so it gets a step `retrain`, in which only such a partition does anything.

Its tests are `test_each_further_attempt_is_another_and_can_be_published` and `test_an_incremental_run_tries_again_too`, and with the real driver and a crash, `tests/runs/test_refusal_in_the_stitch.py`.
A sound run pays nothing. Each further attempt costs nearly a night, less `train`, since the scratch that it needs has been freed and is made again. So damage that stays is refused after four times as long as before. The spec has one more field.

**On a cluster and on Dask**, at ba28d0f, one partition of three was spoiled after the last round once, twice, three times and for good. A cluster of three workers, and two Dask workers with a bucket, gave the digests that one machine gives.
Once left the calm run's, and for good was refused after re-cutting. No saved partition was trained again. That held too when the leader, or Dask's driver and one worker, was killed during the second attempt.
