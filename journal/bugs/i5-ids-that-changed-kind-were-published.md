# A night whose ids had all become strings became current

**Who found it.** The outside review of 3bd8dba.

**How it showed.** One skipped row of a CSV file made a whole column of ids into strings. The run exited 0, and knew 0 of last night's 120 products.

**Cause.** The reader judged a column by rows that it then left out. The pipeline took the type for new, so it had no drift, and no check saw it.

**Fix.** The census names each type whose ids have changed between integers and strings since the run that it continues, and such a night is held,
whatever made them change. So is one whose ids [do not return](r8-replaced-ids-were-published.md). Which rows decide a column's kind is a matter
for `inputs/text.py`, and the hold does not depend on it.

**Test.** `test_a_type_whose_ids_have_become_strings_is_held`.

**Cost.** The census has `other_kind_of_id`. A planned change of kind needs one `promote`.

**Found later.** Leaving unused rows out of the judgement had two faults. A time or a weight that was to be ignored, by the name `""`, was looked up under that name, which pandas gives its index. Every row then seemed bad, so `007` and `7` became one integer. And a time in a folder's name was not seen, so a row outside the window still made strings. `test_an_ignored_column_is_not_taken_for_the_nameless_one_that_pandas_writes` and `test_a_folder_outside_the_window_does_not_turn_the_ids_into_strings` show both.
