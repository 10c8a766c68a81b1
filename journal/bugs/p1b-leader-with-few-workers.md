# A leader that reached only a few workers stayed

**Who found it.** The recorded histories, or whoever followed them up.

**How it showed.** With one worker of a hundred, the run finished tasks, so the leader's pulse beat. The night would have taken a hundred times as long.

**Cause.** A standby judged only whether there was progress.

**Fix.** The pulse says how many workers the leader has reached. While that is under half of the cluster's, a standby asks the workers' supervisors every 10 s which of them need nothing but a leader.
It takes over once the leader has had under half of those for 45 s, and has gained none. Workers that are down count for nothing, so their outage changes no leader.
Workers may answer and yet be able to join nobody. So each standby tries once, then after 5, 10 and 20 minutes and so on, until it sees a leader that has enough.

**Test.** `test_a_leader_that_reaches_one_worker_of_a_hundred_is_relieved` and the three tests after it.

**Cost.** The tasks that the few were running start again. A leader that has half of the workers stays, so that one sick worker of two changes no leader; such a night takes up to twice as long, and `cluster status` names the others.
The pulse has one more field.
