# Settings that could not take effect were ignored in silence

**Who found it.** The outside review of 3bd8dba.

**How it showed.** `Viewed = 0` for the relation `viewed`, `as_of` on edges with no times, `stitches` and `start` all gave the default's digest
without a word.

**Cause.** Nothing compared the first two with the graph, and the others were dropped.

**Fix.** The first two stop the run with exit code 2 once the edges are counted, and free its ID (`runs/fitting.py`). A relation that one of the last
eight nights had is left to the checks. A retired setting gets a warning, since an upgrade should stop no night.

**Test.** `test_a_setting_that_cannot_take_effect_stops_the_run_and_frees_its_id` and `test_a_retired_setting_is_named`, in
`tests/runs/test_settings_take_effect.py`.

**Cost.** A home whose file weighs a relation that it has not had for a week must drop that name before its next night.
