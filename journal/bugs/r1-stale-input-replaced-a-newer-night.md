# Stale input replaced a newer night

**Who found it.** The outside review of 3bd8dba.

**How it showed.** Two paths took turns. Once new data on `a` had been promoted, the unchanged `b` became current with exit code 0.

**Cause.** New data on an old path took that path's age, and kept it once it was current. Every stale input was then younger.

**Fix.** A run has two ages: `data_first_submitted`, which is certain, and `first_submitted`, which includes the guess from its ID and path. The
current run counts only by the first.

**Test.** `test_new_data_on_an_old_path_is_not_replaced_by_stale_input`, in `tests/runs/test_known_input.py`.

**Cost.** One more field in a run's record and in `past/`. A current run of 0.3 counts by its own order.
