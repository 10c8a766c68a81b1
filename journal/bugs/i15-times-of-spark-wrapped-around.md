# i15: Spark's times wrapped around

**Who found it.** Someone who was mending or attacking the fixes near it. Who it was is not recorded.

**How it showed.** Of 28 tables that a real Spark wrote, one had the usual stand-in for "no end", 9999-12-31, in a third of its rows. `--since 2026-10-03` dropped all those rows without a word, and the run exited 0. Without a window they counted as edges of 1816. The other tables were read exactly, or refused.

**Cause.** Spark and Hive write times in Parquet's old form of 96 bits. Arrow turns those into 64 bits of nanoseconds without a check, so a time before 1677 or after 2262 became another.

**Fix.** They are read as microseconds, which reach every year.

**Test.** `test_the_96_bit_times_of_spark_and_hive_do_not_wrap_around`.

**Cost.** None. A graph with such times has other vectors.
