# With the leader cut off from the stores, no run got through in two minutes

**Who found it.** The recorded histories, or whoever followed them up.

**How it showed.** Three machines held every role, and the leader's packets to the other two stores were dropped. The outside check's `runs_get_through_one_fault` broke (seed 501). An earlier history had taken 108 s of the 120.

**Cause.** Waits in series. The run went on until the driver had to write a step index. That hung without an error, so the leader did not know what it lacked, and the relief came 55 s later.
The leader's machine was a worker too. Each step then waited 5 s for that loser of its race, and a lone task on it waited 15 s to be raced at all. The new leader had to learn that anew.

**Fix.**

- A leader's pulse says if its pings miss most stores, or leave too few for a blob. A standby that has them then waits 10 s for a beat, and not 45. While tasks run, the leader still stays.
- A leader whose scheduler has been silent for half a minute asks for relief.
- A machine that has lost a race or gone down, and has finished nothing since, is raced as soon as it is late, is not waited for as the loser, and is the last choice for a lone task. A relieved leader's machine starts as one.

With the same seed, that fault then took 69 s and 41 s, and a spinning scheduler 47 s in place of 75.
What is left after a fault to a leader is mostly computing: the workers start again, which took 7 to 15 s on a busy machine, and then two or three runs follow.

**Test.** `test_a_leader_without_stores_goes_soon_after_its_run_stops_if_a_standby_has_them`, `test_a_leader_whose_scheduler_has_fallen_silent_asks_for_relief`, and the last test of `test_blame.py`.

**Cost.** Such a machine's late result is not compared with the winner's, and a few more tasks are raced. The pulse has one more field.
