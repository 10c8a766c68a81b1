# Every command spun a thread for each core

**Found** by timing 0.7 beside 0.6. On 32 cores every run cost 3.7 CPU seconds more, whatever its size, and no more wall time. A step took 7.2 for 3.6.
A first search did not see it, since its shell set `OPENBLAS_NUM_THREADS`.

**Cause.** The command sets that variable before it imports NumPy. But the package imports `inputs/tables.py` first, and that had begun to import the conditions, and so NumPy.

**Fix.** It imports them where they are used. That costs nothing. The gain was not timed again.

**Test.** `tests/cli/test_start.py`.
