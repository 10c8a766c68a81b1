# jh4: the steps that a rollback returned to were forgotten

**Who found it.** An outside test of the core under faults.

**How it showed.** After a rollback to a step of the night before, the follower's next step made that step and all before it unknown.

**Cause.** Retention had deleted their rows, so the follower began again. `Tip.without_steps` cleared the last step, and did not note it among the dropped ones.

**Fix.** Every change of a line goes through `Line.back_to`. See [what is kept](../what-is-kept.md).

**Cost.** The night's line has one more end in the catalog.

**Test.** `test_the_steps_that_a_rollback_returned_to_outlast_the_next_step`.
