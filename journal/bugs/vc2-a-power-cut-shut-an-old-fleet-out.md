# vc2: a power cut early in an upgrade shut the old fleet out

**Who found it.** An outside test of upgrades, at e2e021fd.

**How it showed.** The upgraded members and a standby booted before the old workers. The standby was elected, shut older releases out, and then stood aside again and again for a coordinator that could no longer commit.

**Cause.** It counted only the nodes that answered, and none of those was old.

**Fix.** Half of the workers in `cluster.toml` must answer with the new format, unless a run of this version is already complete, which needs the protection. And no leader stands aside for a standby that is shut out.

**Cost.** A fleet whose workers are mostly down shuts older releases out only within seconds of its first run.

**Test.** `test_silent_workers_and_failed_runs_may_still_need_an_older_release`, and `test_a_leader_does_not_stand_aside_for_a_standby_that_is_shut_out`.
