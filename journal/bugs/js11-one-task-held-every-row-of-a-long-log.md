# js11: one task held every row of a long log

**Who found it.** An outside test of the limits.

**How it showed.** Ten years of 30 small relations, with 2 M rows, took 4.7 GB in `compare_days`.

**Cause.** Each table, relation and day kept up to 512 keys of six kinds, however many days there were.

**Fix.** A split, a shard and a night each have a bound on their sampled rows. The latest days keep half of it, and the others are sampled at one rate, with about two rows each at least. The largest process of that log then took 1.5 GB.

**Cost.** Beyond that bound, a loss of some of an old day's pairs is seen less often. Its rows are still counted exactly, so memory still grows with tables times relations times days.

**Test.** `test_a_long_log_is_sampled_thinly_and_still_judged`.
