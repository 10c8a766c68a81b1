# K70: a lost hour passed

**Who found it.** A reading of the project's own records.

**How it showed.** A day could lose under a tenth of its pairs, even if those were all of one hour.

**Cause.** Losses were judged by the day.

**Fix.** The search that finds a doubled stretch also finds a lost one. It takes six nodes at each end, and older rows that have stayed, so neither an erasure nor a window's edge is one.

**Cost.** A burst of robots that is deleted from the lake needs a `promote`, if it was nine tenths of its time's orders.

**Test.** `test_an_hour_may_not_vanish_though_as_many_rows_may_be_cancelled`.
