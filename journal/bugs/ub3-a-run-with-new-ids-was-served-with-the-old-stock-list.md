# ub3: a run whose ids were all new was served with the old stock list

**Who found it.** An outside test of the fixes to the server and the filters.

**How it showed.** Its list was in place 8 s before `promote`, yet answers had no item for 3 s.

**Cause.** A list was judged only against the served run, which knew none of its ids.

**Fix.** A list that the served run refuses is judged against the coming run too, and is kept for that run alone. The switch waits for this verdict, or for a look that fails.

**Cost.** A list that hangs or never settles delays a new run by up to 10 s. A verdict that takes longer comes after the switch.

**Test.** `test_a_run_with_other_ids_comes_together_with_its_stock_list`.
