# A home of version 0.1 gave tracebacks

**Who found it.** The outside review of 3bd8dba.

**How it showed.** `status`, `verify` and `run` ended in `zlib.error`, and `export` in a validation error.

**Cause.** Its run records still parse, so nothing noticed the version before the receipts or the manifest were read.

**Fix.** A record without `terms` is of 0.1, and refuses the home with exit code 2. A folder's catalog is checked before it is taken over, so 0.1 can
still read it.

**Test.** `tests/runs/test_first_version.py`, on a catalog that 0.1 wrote.

**Cost.** None.
