# Late rows of an expiring day were taken for rows with other ids (ng1)

**Found by** `benchmarks replays` of Online Retail, with `--by-arrival --window 3 --first 150 --times day`.

**How it showed.** 11 of 53 sound nights were held, since rows had "another id at one end".

**The cause.** Where rows are dated by the day, all of an item's rows of one day are one event. On the oldest day, an item lost a row by expiry and gained one that came late, which looks like a replaced id.

**The fix.** The events of a day that has expired are left out, as its rows are from every other count. Two of those nights are still held, for other reasons: the window is so short that a closed or missed day leaves two runs little in common.

**The cost.** A short window has fewer events to judge by. With three days and times in seconds, 1% of the items rekeyed was held in 8 of 10 nights, in place of 9.

**The test** is `test_late_rows_of_a_day_that_expires_are_not_its_old_rows_with_other_ids`.
