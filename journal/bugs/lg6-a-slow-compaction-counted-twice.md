# lg6: a slow compaction counted twice until the next night

**Who found it.** The author of the rule for copies, as its known gap.

**How it showed.** A compaction split its originals, added many rows, and left the originals for over 30 s. Or a follower first saw both, with one time of writing. The repeats then counted, and stayed when the originals went.

**Cause.** While both files are there, nothing tells such copies from real repeats. Once one has gone something does, but a step only adds.

**Fix.** Each step records how many of the repeats that it counted each file has. If a file goes of whose rows that was a tenth or more, and no other has taken them all, the follower makes the night's steps again, as it does for lost ones. The rule for a file that has gone then excuses the copies.
To do so for any repeat was rejected: a feed that delivers a few rows twice, and is compacted hourly, would replay its day every hour. So under a tenth of a file's rows can still count twice until the next night, as when only the first few parts of a compaction are over 30 s early.

**Cost.** While the steps are made again, readers keep the old ones and get no new rows. That takes as long as a follower needs to catch up on the day.

**Test.** `test_a_slow_compaction_counts_once_when_its_originals_have_gone`, and the next one for real repeats. What is left is in `tests/known_bugs/test_slow_compactions.py`.
