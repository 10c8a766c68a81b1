# ju9: a step believed the year 9999

**Who found it.** An outside test of two weeks of the teams' work, and another of the clients (jc9).

**How it showed.** That stayed the newest edge, froze a shopper's query, and stalled the server after the next night.

**Cause.** Dates were judged by the median of one step.

**Fix.** The night records its milestones, each step adds its own, and `end_of_log` judges them all. By that rule a morning's first rows would be strays, so any date is believed that is within two days of the night's end and not ahead of the clock.

**Cost.** A few kB in each step's record.

**Test.** `test_a_stray_date_counts_as_none`.
