# yb2: `backup` and `restore` passed without a blob of the current run

**Who found it.** An outside test of the operator's tools.

**How it showed.** A night did without a lost blob, and did not become current. `backup` exited 0 with no warning, and its current run could not be read. Even after the blob was put back, a backup that lost it was restored in silence.

**Cause.** Any run's list of lost blobs excused them, for both commands, and they were not counted.

**Fix.** `backup` excuses a blob only if the current run or an earlier one did without it, and the current run does not keep it. It lists those that it really lacks in the copy's catalog, and `restore` excuses just these. Both warn.

**Cost.** A plain copy or an older backup that lacks such a blob now takes `--allow-missing`.

**Test.** `test_a_blob_that_a_run_did_without_is_never_left_out_in_silence`. It needs only one of the two conditions of `backup`, so `tests/runs/test_excused_blobs.py` has a test for each.
