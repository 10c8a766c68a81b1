# qd1: a sixth store let lost days pass

**Who found it.** An outside test of the checks.

**How it showed.** A log of visits to five stores lost two old days, and became current, since a sixth store had opened later.

**Cause.** [The fix of ze3](ze3-lost-days-passed-with-five-stores.md) counted each row by itself only if the whole table had under six nodes at that end.

**Fix.** That now holds wherever five nodes have most of an end's rows, and only for the rows of nodes that are still there, which nobody has erased.

**Cost.** One such node that removes all of an old day's rows, and keeps its others, needs a `promote`.

**Test.** `test_a_lost_day_is_held_though_a_few_more_stores_have_since_opened`.
