# jn2: a held day became current by itself

**Who found it.** An outside test of continued nights.

**How it showed.** A shuffled day was held, and was published two sound days later.

**Cause.** All the rows since the current run were judged as one pool.

**Fix.** Each new day that is not thin is also judged alone, by the rule for a night.

**Cost.** Up to 65,536 more rows are looked up, on a night with several new days.

**Test.** `test_sound_days_do_not_let_a_shuffled_one_in`.
