# k14: a hundred refreshes made the home forget every full night

**Found by** a tester of the core.

**How it showed.** After 100 `--incremental` runs, the sound night that moved the window was held. Hourly refreshes left four of the eight nights by which a backfill is known.

**Cause.** The remembered nights were chosen from the list of runs that were current, which kept only the last hundred.

**Fix.** That list also keeps the nights that are remembered.

**Test.** `test_the_full_nights_are_remembered_behind_any_number_of_refreshes`.

**Cost.** A few more IDs in one key.
