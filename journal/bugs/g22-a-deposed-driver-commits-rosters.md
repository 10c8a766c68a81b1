# g22: a deposed driver committed its rosters

**Who found it.** The outside review of 3bd8dba.

**How it showed.** A driver was paused as it wrote `rosters`, and its commit landed after another had taken over.

**Cause.** That one commit expected no fence.

**Fix.** It expects the fence, like every other.

**Test.** `test_a_deposed_driver_commits_no_rosters`.

**Cost.** None.
