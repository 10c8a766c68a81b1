# lc3: `cancel` left the blob that a killed run was writing

**Who found it.** An outside test of the operator's tools.

**How it showed.** It exited 0, and raw rows stayed in `blobs/.incoming`.

**Cause.** A draft did not say whose it was.

**Fix.** Its name has its space, and `cancel` deletes the run's in a folder, and in this machine's scratch. On a cluster's workers they still go only with a sweep after ten minutes.

**Cost.** None.

**Test.** `test_cancel_deletes_what_an_earlier_try_has_left`.
