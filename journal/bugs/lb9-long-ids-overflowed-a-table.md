# lb9: long ids overflowed a table

**Who found it.** An outside test at the limits.

**How it showed.** With products' ids of 2 kB, `recommend --all` failed four times in `write_lists`.

**Cause.** A group of a million rows spelled out its ids in one column, which holds 2 GiB.

**Fix.** A group has only as many rows as fit in 256 MB, by the longest id.

**Cost.** None for ids of up to 256 bytes. One very long id makes all of its file's groups small.

**Test.** `test_a_long_id_that_everyone_is_offered_fits_every_group`.
