# Repeating a run ignored changed settings

**Who found it.** The outside review of 3bd8dba.

**How it showed.** `seed` and `relation_weights` were changed in `graphquilt.toml`. The repeated run published vectors of the old settings, and exited
0.

**Cause.** Only flags were compared.

**Fix.** Every setting is compared, even one that has left the file, except for a flag that is not repeated. `low_memory` may be turned on, and then
takes effect: by hand, runs that were killed in `train`, `stitch-2`, `last_stitch` and `publish` and resumed so had the calm digest. It stays on,
since the receipts name its steps. A resumed run also takes the present `[checks]`.

**Test.** `test_a_run_is_not_repeated_once_the_file_has_other_settings` and `test_a_resumed_run_takes_the_settings_that_change_no_vector`, in
`tests/runs/test_settings_take_effect.py`.

**Cost.** The record lists which settings were flags. Clients that share a run must have the same `[run]`.
