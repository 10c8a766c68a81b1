# K6: the loser of a race could not contradict the winner after 5 s

**Found by** reading the records of [d2](d2-a-disputed-result.md), which admitted it.

**How it showed.** A faulty machine won a race, and the sound one needed more than five further seconds. The wrong result was published.

**Cause.** The loser was killed after 5 s, and a result that came for a task that was done was dropped unread. A duplicate starts late, so for tasks of a minute hardly any race was compared.

**Fix.** The run still goes on after 5 s, but the loser is left to finish, and its result is compared whenever it comes. If it differs, the task is opened again as a dispute, which a third machine settles as it does for a receipt.
Nothing is published while a loser runs. A saved partition may never be trained again, so it is not acknowledged until then.

A loser may have hung, and must not stop the night. So it has 20 s, and as long again as the winner took, and is then killed. A partition does not wait for a machine that has just stalled.
Such a task has one result, like any that was never raced.

Waiting that long in every step was not built, since [such waits add up](p1d-waits-in-series.md).

**Tests.** `test_a_result_that_comes_late_still_contradicts_the_first`, `test_a_partition_is_not_saved_while_the_loser_of_its_race_may_contradict_it`.

**Cost.** A loser keeps its slot for longer. A slow or hung one can delay the training stage and the publication, each by that limit.
