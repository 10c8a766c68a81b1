# st10: stores that were down changed how a night's ids were read

**Who found it.** An outside test of the stores.

**How it showed.** With both copies of the current manifest out of reach, a sound CSV exited 2: "among integers, an id must be a plain integer".

**Cause.** A manifest that could not be reached was taken for one with no strings. Likewise, a snapshot that was taken again asked whichever run was current by then, and could contradict its own tasks' results.

**Fix.** The client waits, unless the manifest is surely lost. The answer is recorded in `Snapshot.kept_strings`, and a retry uses that.

**Cost.** Such a night waits for the stores even with `--fresh`, unless it gives `csv_ids`.

**Test.** `test_a_night_waits_to_learn_which_ids_are_strings`, `test_a_snapshot_that_is_taken_again_has_the_same_kinds_of_ids`.
