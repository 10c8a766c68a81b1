# i11: `embed` crashed on times that pandas keeps in Arrow

**Who found it.** The outside review of 3bd8dba.

**How it showed.** A bare `KeyError`.

**Cause.** `convert_dtypes()` raised it.

**Fix.** That of i2, which no longer calls it.

**Test.** `test_times_that_pandas_keeps_in_arrow_are_read`.

**Cost.** None.
