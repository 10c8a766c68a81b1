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

**Open.** The first fix kept the pairs of every night since the last fresh run, and so [kept erased ones](bug-k15-erased-pairs-stayed-in-the-record.md). The record is now of one night.
A pair that leaves the input and returns is scored again: `test_a_pair_that_left_the_input_and_has_returned_is_not_among_the_newest` is expected to fail.
