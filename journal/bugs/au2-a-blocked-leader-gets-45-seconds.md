# A blocked leader was replaced only after 45 s (au2)

**Found by** [an outside reading of the promises](../settling-the-promises.md): P17, and contradiction 17.

**How it shows.** A leader that dies or is paused loses its lease in 5 s. One that keeps its lease and makes no progress is relieved after 45 s, or after minutes if the standby has itself just been relieved.

**The cause.** [A whole fleet must be able to join a new leader](../relieving-a-leader.md) in `RELIEVE_SECONDS`. That is a choice of a constant, and no proof.

**The fix.** The wait is 27 s, now that [workers stay loaded](../a-crash-costs-a-second.md) and a new leader beats once it has reached one. With that alone, a leader's successor was relieved just as soon, which two tests caught. So it gets half as long again. A standby that has just tried still waits for minutes, since it cannot tell an outage from a sick leader.

**The test** is `test_a_blocked_leader_is_relieved_within_30_seconds`.
