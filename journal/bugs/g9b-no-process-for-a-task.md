# g9b: a moment in which no worker could start a process failed the run

**Who found it.** Someone who was mending or attacking the fixes near it. Who it was is not recorded.

**How it showed.** For 25 s the process that starts tasks exited at once on every worker, as when the folder with the software is away. Within 3 s the run failed: "task parse/0 failed 4 times". A run that began in that time waited, and got through.

**The cause.** A process that could not be started was reported like one that had died, and four of those condemn a task.

**The fix.** Such a call is reported as *unstarted*, which the driver treats as an outage of that machine. The task is tried again, elsewhere first, and a machine that alone has the trouble is rested.

**The test.** `test_a_task_is_not_blamed_while_no_machine_can_start_a_process`.

**The cost.** If no machine ever starts a process again, the run says so and waits its hour, where it failed at once. A report has one more kind, which a driver of 0.3 takes for a crash.
