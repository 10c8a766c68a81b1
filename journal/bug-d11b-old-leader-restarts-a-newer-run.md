# A leader of 0.3.0 discarded a newer run's saved partitions

**How it showed.** A run of the new code version had saved all ten partitions. The standby and two workers of three ran 0.3.0, and the leader was killed. The standby started the run again, and trained all ten.

**Cause.** 0.3.0 restarts any queued run of another version once most workers have its own, and we cannot change 0.3.0.

**Fix.** Before a run's first saved partition is recorded, its key `queue/ID` becomes `queue/ID/saved`, which 0.3.0 takes for a run that does not exist. A standby of this version takes over from a leader of 0.3.0 as soon as such a run is next.
The record is unchanged, so a command of 0.3.0 can still wait for the run, repeat it and cancel it. A repeat puts the old key back, and our leader removes it within 2 s.
In the same scene the old leader left the run alone, ours finished it with nothing retrained, and then gave way for a night of the old version.

**Test.** `tests/cluster/test_leaders_of_0_3.py`.

**Cost.** One more commit in each run, and a scan of the queue every 2 s. With only coordinators of 0.3.0 up, the run waits and later runs overtake it. Our command then names the version, and gives up after an hour, but one of 0.3.0 waits without a word.
`status` of 0.3.0 finds such a run only by `--run`.

**Open.** If a command of 0.3.0 repeats the run while a coordinator of 0.3.0 leads and most workers have 0.3.0, it is still started again: `test_it_does_not_see_that_run_after_a_command_of_0_3_has_repeated_it` is expected to fail.
No process of ours takes part in that, so only the record could stop it. 0.3.0 skips a record that it cannot read, but its commands could then neither wait for that run nor resume it under our leader,
and the runbook upgrades them last. That would fail sound nights in every upgrade, to guard one that has been undone on every machine.
