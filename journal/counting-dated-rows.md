# The checks on dated input count, and guess nothing

**The problem.** The checks had one sample of 16,384 rows for each of the 64 largest relations. From it they guessed which rows had expired, and which table went on from which.
Each guess had a counter-example: a lost day passed after a thin one (kn34, ze3, ra1, ra2), a stopped feed passed beside an archive or a new table (kn3, qd2, ra3), and sound nights were held (ze5, ze6, qd6).
A lost day in the 65th relation passed, and so did a day that was loaded again, and a small shop's shuffled day (kn5). The sample also took a pass over all the kept arcs.

## The options

| | Result |
|---|---|
| A checksum for each table and hour | In a trial it held all 249 sound real nights, since one erasure or late row changes it |
| Exact counts, and the 256 lowest pairs of each day | In the same trial it held all 498 wrecks, and none of the sound nights. It was told the window |
| The same, with three more samples of each day | Chosen. Pairs alone lost what older tests hold: see below |

`parse` counts its split, and each shard merges the counts of some days with those of the kept splits. Each sample keeps the keys under a limit, which is halved until few enough are left, so it does not depend on how the rows are divided.

| The sample of | Shows |
|---|---|
| Pairs, without times | A lost or rewritten day, an old copy, rows that have moved to another table, and a day that repeats another |
| Rows | A load that ran twice, and the new rows that must beat chance |
| Events | Another id in 0.3% of the rows. Erasures and late rows together look like that among pairs |
| Nodes | The guests that leave with a peak day, and so may be missing from the counts of nodes |

## Decisions

- **With no declaration, only the oldest days may leave.** One day may go in any run, since a lake's folders go at another hour than its rows come.
- **One fact is handed on: the day before which days were seen to leave.** Without it, a replay of Online Retail in a lake of seven days that goes by arrival held 22 of 53 sound nights, since late baskets outlast their day. With it, none. kn34 is still held, since its basket's day was never seen to leave.
- **Up to five nodes that go altogether excuse their rows.** The trial held a night that erased the owner of most of a day.
- **A deal of the day is held until it is declared (ue2).** A broken join of its size has the very same rows, so holding is the only safe default. `max_turnover` settles it, and the allowance for expired hubs is gone.
- **New rows must beat chance by three standard errors** once they have 100 known sources, or sooner if an earlier lead says that they should. Nights with fewer are pooled. The cost is one `promote` for a log whose customers have no habits.
- **The first night after 0.5 makes counts from that version's sample.** To compare it whole would pass a lost day, and to hold it would stop every upgrade. Beyond 16,384 rows a day's count is a lower bound, and replaced ids are found only by the nodes' imprints.

## What failed

- The first sampler looked for distinct keys among all the rows, and took 2.0 µs a row on a busy machine. Lowering the limits on every third key first took that to 0.5, for 500,000 rows of one day and three relations. Only new splits pay it.
- One sample for the events of both ends missed 16 replaced ids of 800 in four shapes. Each end now has its own.
- A night of `synth --lake` was held on a dozen or so new rows of its smallest relation. A verdict now takes 20 rows, as it did before, and the spread that earlier nights had.
- `synth --times` replaces a few per cent of every day's pairs each night, so one small day lost 16% by chance. A day's loss must now stand out from those of the feed's days that lost under a tenth.
- A placeholder date in 2099 made a table seem to have moved on by decades, so that an old copy passed as expired.

## Sound nights

All were whole runs, with no declaration and no `--window`. In the real logs one customer was erased each night, a fiftieth of the rows came up to five days late, and 28 days were kept.

| Nights | Held |
|---|---|
| `synth --lake --edges 5e4`, nights 0 to 60, through `embed`. Night 38 forgot | 0 of 61 |
| The last 30 of each of Online Retail by the day and by the minute, Beauty, Ta-Feng and Amazon's office reviews | 0 of 150 |
| `benchmarks replays` of Online Retail, with `--window 14 --by-arrival --nights 30` | 1 of 26, at its start, before any run had seen a day leave |

That replay held all 28 nights of seven kinds of wreck, and none of the four whose newest day alone was shuffled. Of 15 more such nights this design held one, and 0.5 none.
The others had under 12 known customers, but for one that kept a third of its lead. So kn5 is closed only where there are enough to tell.

## Tests that were replaced

Every night that a test held is still held, but for the corrected zone below. These sound nights now need their declaration, which each test gives:

| Test | Now |
|---|---|
| `test_a_window_may_roll_in_a_table_that_keeps_older_rows_too` | `test_a_declared_window_may_roll_in_a_table_that_keeps_older_rows_too` |
| `test_a_late_basket_is_not_taken_for_the_start_of_a_window`, `test_a_few_baskets_that_were_seen_to_come_late_are_not_taken_for_the_start_either`, `test_if_no_run_saw_it_come_late_the_night_is_held_and_a_window_settles_it` | `test_a_day_may_leave_before_an_older_late_basket_only_if_that_is_declared` |
| `test_a_log_that_keeps_a_very_old_row_may_be_trimmed_by_a_fifth` | `test_a_log_that_keeps_a_very_old_row_may_be_trimmed_to_its_keep` |
| `test_so_may_one_that_has_a_table_for_each_period`, `test_rows_that_were_deleted_from_a_log_do_not_excuse_its_backfill`, `test_a_backfill_is_held_though_its_log_loses_far_more_rows_than_it_gains_on_every_night`, the very old row of `test_any_refresh_may_move_a_dated_window_and_none_may_lose_as_many_nodes_otherwise`, the scene `the_tables_of_some_days_are_joined_or_dropped` | The same, with a `keep` |
| `test_a_table_that_is_no_stopped_feed_holds_nothing`, `test_open_orders_may_stay_behind_when_rows_move_to_an_archive`, `test_an_archive_may_take_a_weeks_rows_in_another_form` | The same, with a `feed` |
| `test_a_live_table_is_its_archives_heir_and_not_that_of_another_feed` | `test_a_live_table_goes_on_from_its_archive_and_not_from_another_feed` |
| `test_a_table_that_has_taken_over_stays_the_heir_once_its_own_rows_are_archived` | `test_a_feed_may_get_a_new_live_table` |
| `test_a_table_that_is_kept_by_arrival_is_an_heir_though_its_rows_come_days_late` | `test_a_feeds_tables_may_be_kept_by_arrival_though_rows_come_days_late` |
| `test_the_deal_of_the_day_may_take_the_place_of_one_that_has_expired` | `test_a_deal_of_the_day_is_held_like_a_broken_join_until_it_is_declared` |
| `test_a_window_of_one_day_may_have_another_deal_each_day_but_no_larger_one_and_no_second` | `test_a_window_of_one_day_may_have_a_declared_deal_each_day_but_no_larger_one_and_no_second` |

The others that changed:

- `test_a_day_that_keeps_some_of_its_rows_is_not_called_lost` is reversed, as `test_a_day_that_keeps_only_a_few_of_its_rows_is_held`.
- The two that said a table "is no heir" and "is not its heir" only have new names, which begin with `test_a_stopped_table_is_held`.
- `the_zone_of_a_table_is_corrected` moves a log that is dated by the day across midnight, since times may now change within their day.
- `test_the_sample_does_not_grow_with_the_graph`, and the test that an erased person leaves no trace in it, measure the stored bytes.
- The random logs of `test_lost_rows.py` have no habits, so it turns the check of recall off.
- Tests that shrank the sample to 100 to 4,000 rows of a relation now shrink it to 256 keys of a day, or 512 in `test_every_shape.py`.
- The expected failures of the eleven ids are in `test_dated_days.py`. Those of ze6 and qd6 declare their feed: undeclared, they have the same rows as a stopped feed.

## Tried by an outside test

These got the right verdict: unnamed tables that change places while they roll, missed nights, a table that is dropped, a lost and a shuffled day under `--forget`, and every day losing a third of its rows.
`keep`, `--window` and `kind = "state"` each settled the night whose reason named them. These were wrong:

| Found | Now |
|---|---|
| One task held every split's counts. A split that mixes a year of four relations has 108,000, so 1,000 such splits would take 9 GB | Each shard merges some days. The merged counts still grow with the number of days, tables and relations |
| Beside hundreds of splits a small table had at most 16 pairs of a day, so it could lose its last six hours unseen | A table's own splits share 512 |
| Eleven days that each lost a sixth explained each other's losses | Only days that lost under a tenth say what is usual |
| One day could leave in every run, so hourly refreshes could drain a lake | If runs have dates, no second day leaves within twelve hours. Without dates that is also a closed shop, and passes |
| The second night of 69 nodes that are hubs of 2,500 relations took over 10 GB, in code that 0.5 had too | It takes 0.5 GB, and a lost day in the last relation is held |

**The proof for kn5 fails.** It said that a shuffled day of under a dozen known customers may be a sound one. So may any shuffled day, and the question is how likely that is.
Eleven customers with twenty rows each, who have always kept to one group of twenty, are enough to tell, and passed. The check counts sources and not rows. kn5 is a known issue again.

**The replaced tests.** The scenes of the five files of wrecks were compared with those of 0.5. No bad night was dropped, and those that need a `keep` are judged with it as strictly.
One night that was held now passes, and its scene was changed: a log that is dated by the day, all of whose times move within their day. That follows from mending ze5.
The successor of the test of the sample's size no longer bounds what the splits send, which is how the first finding got by.

**Sound nights.** Before these changes, `python -m benchmarks lake --edges 5e4 --nights 60` held 0 of 61 nights. After them, three nights and a refresh of that lake with a window passed, and so did four nights of `synth --times`.
The sixty nights and the real logs were not run again.

## Two more bad nights

**A day that is there twice.** Only the whole relation's share of distinct rows was judged, so one day of ten could be doubled. The sample of rows already counts each row's copies.

| The rule for a day | |
|---|---|
| Its distinct share falls | Not built. In a log that is dated by the day, it also falls on any busy day |
| The rows that the last run had of it have more copies | Not built. So they have as such a day fills up, and a new day that is loaded twice would pass |
| **Nine tenths of its rows have 2, 3, 5 or 7 times their copies,** among those that the last run had of it or among all | Chosen. Rows that recur by chance come an even number of times in at most half of the cases, however busy the day is. A log that always writes each row twice is excused |

A day that is in both tables of a feed is such a day, and is now held. One that comes again in a table of another feed still passes, as does a part of a day.

**A corrected zone,** in a log that is dated by the day. Mending ze5 had let times change within their day, and with that all of them. Now a feed is held if most of its days, and more than have passed, have other times for the same pairs.
Rounding is told by leaving fewer distinct times, so an archive may take a week at once. `the_zone_of_a_table_is_corrected` is again the scene that 0.5 had, and the one across midnight stands beside it.

**ue3 and ue4** were read again. Each has a wreck with the very same rows, which a test holds, so they have moved from the known issues to the limits, and their expected failures are gone.

**A kernel for the sampler** made one pass, and halved each limit as soon as it had too many keys. For a million rows of five days and four relations it took `count` from 640 ns a row to 415 as one of 15 splits, and from about 280 to 235 as one of 100.
That is half a per cent of a large fresh night, and less of a continued one, for 35 more lines. It was left out.

**A second reader tried these rules** through `embed`. The replays below were not run again afterwards.

| Found | Mended by |
|---|---|
| A day that came again in a table of another feed passed, with no proof for that | The relation's tables are also judged together |
| In a log that writes each row twice, a day passed with four copies | The log's usual copies are the unit, where they were an excuse |
| Only 2, 3, 5 and 7 copies were tried, so a day passed with eleven | Any number that enough rows have is tried |
| A log that began to write each row twice would be held until half of its rows were such | Two of the last 14 days make a habit |
| An archive that cut a day's times was taken for a second load, if each pair came twice a day | A day must have grown |
| A weekly archive that cut sparse times to the minute was taken for a new zone, in a window of ten days. That left as many distinct times | Rounding also shows in a coarser unit with uneven shifts |

An archive that cuts most of a window to the day at once is still held if its pairs recur within their days, since the relation's distinct rows fall by over a fifth.

**A second reader checked** ue3 and ue4. Each pair has the same home, command and rows, so no rule passes the one and holds the other, and both are already held, which is the safe default.

**After these changes,** `benchmarks replays` of Online Retail by the second and by the day, Beauty, Ta-Feng and the office reviews held 1 of 117 sound nights: the same first roll of a lake by arrival as above.
`benchmarks holds` called nights sound in which 1% of the nodes got new ids, and those had been held since before these changes. It now keeps the ids.
