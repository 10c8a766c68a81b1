# `max_turnover` did not settle a state's move (ze4)

**Found by** an outside test of the checks.

**How it showed.** In a state of 200 aisles with a `max_turnover` of 1, 12% of the products moved to one. The night was held, and told to give a `max_turnover`.

**The cause.** The declared share was taken off only one of the two measures of what hubs have gained.

**The fix.** In a state it is taken off both. A log keeps the second, since its turnover speaks of rows that go.

**The cost.** In a state, a broken join passes if it moves no more rows than were declared.

**The test** is `test_a_state_of_many_values_may_move_as_many_rows_to_one_as_is_declared`.
