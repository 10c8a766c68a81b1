# dr8: with 512 partitions, unsold products got almost no places

**Found by** an outside test of the driver.

**How it showed.** They had 0.012% of the places, against 0.98% with 4 partitions.

**Cause.** One task merged all the judges' scores, so each partition reported the fewer the more partitions there were. The one with the best sellers was cut short.

**Fix.** Each partition reports every judge's best 20 sold and 20 unsold scores. A new step, `hear_judges`, divides the merging among the shards.

**Test.** `test_with_best_sellers_in_one_of_many_partitions`.

**Cost.** One more step, which runs beside `write_directory`. Each partition writes 160 bytes for each judge.
