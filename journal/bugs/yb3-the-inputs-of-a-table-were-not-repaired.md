# yb3: the inputs of a table were not repaired

**Who found it.** A reading of the code gave the lead, which was reproduced on a real cluster. An outside test found it too.

**How it showed.** A table's client was killed, and one copy of its exclusions and its stock list was deleted. They stayed on one copy, so a second loss would have failed the table.

**Cause.** Retention kept those blobs, but the leader's inventory did not list them.

**Fix.** It lists them while the table is open, so they are repaired, scrubbed and verified. Backups still leave them out, or `restore` would demand them of older ones.

**Cost.** One scan of the exports for each listing.

**Test.** `test_the_inputs_of_a_table_are_repaired_while_it_is_under_way`.

## Two other leads, which cost no data

Both are real, and `tests/runs/test_late_surprises.py` sets their scenes.

- **A paused `make_room` sweeps a resumed run's cache.** It can take one space of scratch or cache, but neither a partition nor the new snapshot. Losing those costs only time.
- **A queued run takes its kinds of id from the run that was current at its submission.** If the run before it then publishes strings, it fails on its first word, or is held if it may skip such rows. Submitted again, it has strings and is published.
