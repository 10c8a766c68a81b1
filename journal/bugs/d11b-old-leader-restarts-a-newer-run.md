# A leader of 0.3.0 discarded a newer run's saved partitions

**Who found it.** Someone who was mending or attacking the fixes near it. Who it was is not recorded.

**How it showed.** A run of the new code version had saved all ten partitions. The standby and two workers of three ran 0.3.0, and the leader was killed. The standby started the run again, and trained all ten.

**Cause.** 0.3.0 restarts any queued run of another version once most workers have its own, and we cannot change 0.3.0.

**Fix.** Before a run's first saved partition is recorded, its key `queue/ID` becomes `queue/ID/saved`, which 0.3.0 takes for a run that does not exist. A standby of this version takes over from a leader of 0.3.0 as soon as such a run is next.
The record stays readable, so a command of 0.3.0 can still wait for the run, repeat it and cancel it. A repeat puts the old key back, and our leader removes it within 2 s.
In the same scene the old leader left the run alone, ours finished it with nothing retrained, and then gave way for a night of the old version.

**Test.** `tests/cluster/test_leaders_of_0_3.py`.

**Cost.** One more commit in each run, and a scan of the queue every 2 s. With only coordinators of 0.3.0 up, the run waits and later runs overtake it. Our command then names the version, and gives up after an hour, but one of 0.3.0 waits without a word.
`status` of 0.3.0 finds such a run only by `--run`.

## A command of 0.3.0 repeats the run under a leader of 0.3.0

**How it showed.** The repeat put the old key back, and with no process of ours left to remove it, all four saved partitions were trained again. The developer of the first fix found that.

**What would not do.** Only the record can stop it. 0.3.0 skips a record that it cannot read, but its commands could then neither wait for that run nor resume it under our leader, and the runbook upgrades them last.

**Fix.** A record that it can read, but not start again. Its leader lays the run out before the commit that abandons the work, and that is its only use of `spec.nodes` outside a task.
So from the first saved partition until the run has ended for good, that field is stored with 2^1100 added (`ledger.guarded`), which no float can hold. We take that off as we read.
With the real 0.3.0 on both coordinators and every worker, its command exited 1, and the four partitions stayed saved. Another night then ran under 0.3.0.
After the upgrade, the same command of 0.3.0 resumed the run, and nothing was trained again.

**Test.** `test_it_cannot_start_that_run_again_after_a_command_of_0_3_has_repeated_it`. It has our own copy of that arithmetic, and not the old release.

**Cost.** 330 bytes in such a record, and one more read for each change to it. The reason that 0.3.0 gives is `the driver failed: OverflowError`, which only the docs explain.
The record is now written once more in each run. With no cluster, that would have ended the command's own watch on its deadline, so the watch now starts again from the recorded time
(`test_it_passes_too_once_the_record_has_been_written_again`).
