# g32: a command that the machine hides was taken for dead

**Who found it.** Someone who was mending or attacking the fixes near it. Who it was is not recorded.

A developer who read the fixes found this.

**How it showed.** Shared machines often mount `/proc` with `hidepid`, which hides other users' processes. Two commands that were hidden from each other shared a folder home.
With `hidepid=2` each took the other's turn 229 times, and neither had ended after 100 s. With `hidepid=1` the second ended with exit code 2: "/proc/14/stat: Operation not permitted".

**Cause.** A process that `/proc` did not show counted as dead, and a dead leader is replaced at once. A refusal was not expected at all.

**Fix.** `turns.start_of` asks the kernel with signal 0 before it says that a process has ended. One that is there but hidden is treated like one on another machine, by its lease and its hold.
Both runs are now published, in order.

**Test.** `test_another_users_command_that_the_machine_hides_is_not_taken_for_dead`. It needs root.

**Cost.** None.

**Found later,** by the tester of this fix, from the code. A command that could not see its own process would have failed (`test_a_command_starts_where_it_cannot_see_its_own_process`).
