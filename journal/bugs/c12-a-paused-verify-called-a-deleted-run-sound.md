# c12: a paused `verify` called a deleted run sound

**Found by** a developer who tried to break the fix for a paused reader (c6).

**How it showed.** `verify` was stopped for over two minutes while four runs were published. It then said "run n4 (published) is sound: 0 blobs", and exited with 0. The run was gone.

**Cause.** Its hold had ended, so retention deleted the run with its receipts, and an empty list of blobs has no problems.

**Fix.** In a folder it marks the run, as a reader does. In any home it fails if the run's record has gone by the time it has read the blobs.

**Test.** `tests/runs/test_paused_verify.py`.

**Cost.** One more read of the catalog.
