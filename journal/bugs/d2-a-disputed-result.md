# A result that another machine had contradicted was published

**Who found it.** The outside review of 3bd8dba.

**How it showed.** One worker flipped a bit in a task that was raced. If its result came first, the run failed, and the repeat published it. If it came second, the run failed for nothing.

**Cause.** The first result got its receipt at once. The mismatch was raised but not recorded, and nothing asked who was right.

**Fix.** The first result of a race now waits for the loser, which had 5 s anyway. So a dispute comes before any receipt, and costs no saved partition.
It is noted in the run's progress, so a driver that resumes the run needs two machines for that task.
`driver/opinions.py` settles it: two machines must agree. With only two, each is asked up to three times, and if both insist the run fails with no receipt for that task.
A machine that was wrong gets a strike and is named, and its later results need a second opinion for as long as that leader lasts.
A recomputed blob can contradict a receipt too. If the receipt loses and the saved partitions were made from it, they may be wrong, and must be neither published nor discarded: see the end.

**Faults of the first fix.** In 400 simulated runs where every receipt was right and one worker recomputed wrongly, 15 discarded their saved partitions, and 6 published with the dispute unsettled.
The run started again whenever nobody could decide, and whatever the step; and a new leader forgot the dispute if the lost blob had come back.
Now an undecided dispute fails the run, which keeps its partitions, and the next driver runs the task again. A wrong receipt that the saved partitions were not made from is taken back, with those of the steps that read it.

**Test.** `tests/driver/test_opinions.py`. It replaces `test_a_duplicate_with_another_result_fails_the_run`, which asserted the failure.

**Cost.** A raced task ends up to 5 s later. A doubted machine's tasks are run twice. The record of progress has one more field. Two workers that keep disagreeing need an operator.

**Limits.** A wrong result that passes the gate, and that no other machine computes within those 5 s, goes unnoticed. That is outside the faults that we promise to survive.

Two machines that disagree also wait a minute for a third that is down, where the run used to fail at once.

**Saved partitions that were made from a disproved result** used to be discarded, and nobody was asked. Now the run fails, says why, and keeps them until `cancel`. The reason is in its progress, so a repeat fails at once
and can never publish them. What was made from the result is now followed task by task. So a wrong input of a partition that is not yet saved is only made again, where it used to cost every saved partition.
The last three tests of `test_opinions.py` show this. It costs that night an operator, who must run the input under a new ID, and the record of progress one more field.
