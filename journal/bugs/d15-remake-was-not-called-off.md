# d15: machines that came back did not call off the remaking of their scratch

**Who found it.** The outside review of 3bd8dba.

**How it showed.** After two machines had been away for 48 s, 59 of 82 finished tasks ran again.

**The cause.** `Backlog.lose` had no inverse.

**The fix.** While blobs are given up, the driver looks for them every 3 s. It has those that seem to be there hashed, since a corrupt one would come and go for ever. `Backlog.regain` takes them back, and the tasks that are no longer due are called off. That also holds for a saved partition, which in addition is audited once more before it gets its permit back (d1).

**The test.** `test_a_remake_is_called_off_when_the_lost_blobs_come_back`.

**The cost.** One audit every 3 s during a remake.
