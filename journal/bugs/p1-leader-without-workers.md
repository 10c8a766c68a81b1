# A leader that the workers could not reach kept leading

**Who found it.** The outside review of 3bd8dba.

**How it showed.** With the links between the leader and the workers cut, a night of 8 s had not ended after 420 s, and nothing was named.

**Cause.** The lease showed only that the leader could reach etcd.

**Fix.** [A standby relieves a leader that makes no progress](../relieving-a-leader.md). Its pulse stops while it has reached no worker, or its calls start nowhere. If its successor gets on, `cluster status` names it for an hour.

**Test.** `test_a_standby_finishes_the_run_of_a_leader_that_is[cut off from the workers]`.

**Cost.** If the workers really are all down, the leader changes needlessly. That page has the costs.

**Two faults of the fix, found later.** A beat whose commit had failed was written when the catalog came back, and counted as new. So where the leader's machine also led etcd and lost large packets, the two waits
came one after the other, and a standby led only after 85 s. A beat now carries its age (`test_a_beat_that_reaches_the_catalog_late_gives_the_leader_no_more_time`).
And a sound leader had no pulse while its run's tasks were queued behind an export's or a repair's, so an export of over 45 s was begun again by each standby.
A chore's running task now counts (`test_a_run_is_not_held_up_while_an_export_fills_the_workers`).

**Open.** Any running task makes the pulse beat, so a leader that reaches one worker of a hundred stays: `test_a_leader_that_reaches_one_worker_of_a_hundred_is_relieved` is expected to fail. A standby would have to tell that from workers that are really down, by comparing whom they can reach. That was not tried.
