# A scheduler that spun was never replaced

**Who found it.** The outside review of 3bd8dba.

**How it showed.** An endless loop in the leader's scheduler stopped every run, and a deadlock did so for five minutes.

**Cause.** The scheduler was judged by its use of the processor.

**Fix.** Every coordinator connects to its scheduler every 2 s, and kills one that has greeted nobody for a minute. Meanwhile the leader writes no pulse, so [a standby relieves it](../relieving-a-leader.md), and a standby with a silent scheduler relieves nobody.

**Test.** `test_a_scheduler_that_spins_is_replaced_though_there_is_no_standby` and `test_a_leader_whose_scheduler_admits_nobody_is_relieved`.

**Cost.** A scheduler that is so overloaded that it admits nobody for a minute is now killed. This was not tried with hundreds of workers.
