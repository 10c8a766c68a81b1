# k17: a pair that last night trained on was scored as newest in another relation

**Who found it.** A tester of the fixes, in that of [k12](k12-old-pairs-were-scored-as-the-newest.md).

**How it showed.** A table of pure noise had each pair's last event, viewed or bought. On a night with no new pair, about 190 edges were scored, with a recall of .04 to .09 where chance is .01.

**The cause.** The record of pairs hashed the relation too, and between two types knew an edge only from its source. Training pulls two nodes together whatever joins them.

**The fix.** An entry is of the two nodes alone, and each watched end has one.

**The test.** `test_a_pair_that_is_renewed_in_another_relation_is_not_among_the_newest`, in `tests/pipeline/test_time.py`.

**The cost.** Between two types the record takes 16 bytes a pair, and took 8 an edge. Its limit is still 64 MiB. A purchase of what was viewed before last night's run no longer counts for the second score, or for the half-life.
