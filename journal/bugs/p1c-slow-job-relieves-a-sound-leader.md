# A slow job of the driver's own had a sound leader relieved

**Who found it.** The recorded histories, or whoever followed them up.

**How it showed.** While no task ran, the pulse stopped for as long as the driver did anything itself. After 45 s a standby took over, and began the same job again. On a real cluster whose count of copies was made to take 70 s, a run took 133 s and two leaders; it now takes 78 s and one.

**The jobs.** We went through all that the driver does, and timed the computing with production's plan (172,000 tasks, 600 machines, no real stores) on a busy machine.

| Job | How long | Now |
|---|---|---|
| Counting and repairing copies for a saved partition and before publication, auditing what a task missed, proving a loss, writing a step index | As long as the stores take: one silent store costs 60 s, and a lost disk minutes | The pulse beats for 15 minutes, unless the job has met an error or the leader is cut off from the stores |
| Taking over: reading the receipts twice, and taking them in | 2.5 s each, and 12 s | It beats after each job, and for each receipt |
| Taking back receipts | A commit for each batch, of which there may be thousands | It beats at each commit |
| Starting 20,000 tasks, less Dask's part; finding what a loss makes due | 0.4 s; 0.3 s | As before |

**Test.** `test_a_run_is_not_held_up_by_a_slow_job_of_the_drivers_until_that_seems_blocked` and the three tests after it.

**Cost.** If one of the first row's threads blocks for good, without an error, while the rest of the leader works, the relief comes after 16 minutes and not 45 s.
A link that drops only large packets would look like that, so a coordinator's pings now fill a packet.
