# k12: pairs that last night trained on were scored as the newest edges

**Who found it.** A tester of the core.

**How it showed.** A table of pure noise had one row for each pair, with the time of its last event. On the second night 5% of the rows had today's time, and
`holdout.newest.recall` was .65, against .005 by popularity. The half-life was fitted on the same edges, and went from 10 days to 30.

**The cause.** Every row that was later than last night's latest counted as unseen, unless its pair had an older row in tonight's input. A sliding window lost that row too.

**The fix.** A run with times adds a hash of each edge to the record that it hands on: see `pipeline/index/seen.py`. A newest edge that is in the record is neither scored nor fitted on,
and counts as a known target. In a large graph the record is of a fixed sample of the nodes, and the night's draw is made among those.
Last night's checksums would have needed no record, but cannot tell a row that moved from one that expired, and so would have left a dense window unscored.

**The tests.** `test_a_pair_is_not_among_the_newest_though_its_table_keeps_only_its_last_event` and those after it, in `tests/pipeline/test_time.py`.

**The cost.** A run with times keeps 8 bytes an edge more, or 16 between nodes of one type, and at most 64 MiB. It writes 8 bytes more of scratch for each key of a split.
Beyond 4 million rows, the same sample of the nodes takes turns to go without its newest edges, and there are fewer test edges than before if a night adds under 0.2% of the rows.
Sources with 65,536 edges are not tested.

After a night of 0.3, or if the record is lost, one night has no second score.

**Open.** The first fix kept the pairs of every night since the last fresh run, and so [kept erased ones](k15-erased-pairs-stayed-in-the-record.md). The record is now of one night.
A pair that leaves the input and returns is scored again: `test_a_pair_that_left_the_input_and_has_returned_is_not_among_the_newest` is expected to fail.

**Why no fix is left.** Take two homes that differ only in one pair, which one of them had and then lost. If erasing works, their records are the same, so both must score that pair when it comes, or neither.
So a record that keeps no trace may allow only pairs that no night would have trained on. Those are the random sample, which has about 60 of the newest edges before any node is drawn. Dates do not help: the row that returns is truly later than last night's.

**A second attempt** kept a coarser trace: a node that had lost any pair was never tested again, like a hub. No returning pair was scored. But in a window of six days the scored edges fell from 170 to 81, 41, 16, 10, 7 and 1 on successive nights,
where they stay between 150 and 180. That ends the second score and the fit of the half-life for every sliding window, and the record would still name an erased person. It was dropped.

**How much it matters.** In that window up to a fifth of the test edges had returned. In a window of pure noise in which all of them had, after one night's absence, three seeds scored .012, .016 and .010.
With new pairs they scored .010, .012 and .019, and the standard errors were .004 to .008.

**Since then,** [reserved pairs](../reserved-pairs.md) have replaced the record, and closed what was open here.
