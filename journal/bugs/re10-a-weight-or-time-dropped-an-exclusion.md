# re10 and in7: a missing weight or time dropped an exclusion

**Who found it.** Outside tests of the readers and of the input connectors.

**How it showed.** The `Table` of the night was given as `exclude_edges`. 143 pairs whose orders had no time yet were offered, with no warning.

**Cause.** Only the tables of a TOML file were stripped of their columns for training.

**Fix.** Every table is. Under a window that is given in Python, a row without a usable time is kept. Python is warned of skipped rows, as the command was.

**Cost.** None.

**Test.** `test_no_weight_or_time_costs_an_exclusion`, `test_a_window_drops_only_the_exclusions_that_are_known_to_be_outside`, `test_python_is_warned_of_skipped_rows_too`.
