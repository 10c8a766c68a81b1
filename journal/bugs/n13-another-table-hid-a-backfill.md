# n13: a table that caught up, came or went hid the backfill of another

**Who found it.** A tester suspected it, and a developer reproduced it.

**How it showed.** Of two tables of one relation, one went back by three days while the other, which had been four days late, caught up. The night was published. So it was if a table was added or removed.

**The cause.** [A table was judged](n5-a-dated-table-excused-a-backfill.md) only if the tables' ends, in order, showed that one must have gone back.

**The fix.** The tables of a relation have a sample of 1,000 rows among them, in order of time. A table is matched by those first, and judged if its newest ones are gone from the whole relation.
The ends decide only where the sample shows nothing. We first tried the sketches of edges, which got 61 of 100 variations wrong, since edges recur and rows do not.

**The tests.** The scenes `one_is_backfilled_while_...` in [the table](../which-table-is-outdated.md).

**The cost.** One more hash of each dated row, and 8 kB in the census for each relation that has several tables, of which there are at most four.

**Still open.** It is missed as before if the table has lost too few rows to be sampled, or shares none with last night's.
Such a night has the samples and the ends of a sound one, on which a few rows are split off, or an old table is added.
We tried judging those tables whatever the other ends are. That held 23 of 40 nights that split a day off a small table, and 28 of 40 that joined two tables and added others.
`test_a_backfill_that_the_sample_does_not_show_is_held_while_a_table_is_added` is expected to fail.
