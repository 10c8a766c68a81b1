# Which table is outdated

Three fixes of the rule for [one old table beside today's others](bugs/n5-a-dated-table-excused-a-backfill.md) each caused a bug. So `tests/runs/test_stale_logs.py` now has the scenes side by side.
Each is drawn with 1 to 12 runs a day, a young or an old home, refreshes or full nights, a window or all history, edges that recur or not, dates by the day or the second, and placeholders.

| Scenes | Judged wrongly before, of 100 | Now, of 200 |
|---|---|---|
| A daily, weekly, weekdays', quiet or late table is backfilled | 50 to 68 | 0 |
| One of two tables is | 57 to 74 | 0 |
| ... while another catches up, comes or goes | 100 | 0 |
| A sale ends | 31 | 0 |
| Rows move to another table | 59 | 0 |
| Tables go on, are split, joined or added, or their dates are corrected | 0 | 0 |

A sale that ends in a table that gains a row now and then was held once in 300, and before in none of 100.

The rule is that a log which ends before last night's is stale, unless its dates were wrong or its rows have moved, if

- it went on in most of the runs or of the days that the home remembers, or
- it lacks a stretch of days, and either its own dates keep a pace or the home remembers too few days to tell.

## Real nights

We judged the drifting market, and Online Retail and Amazon Beauty with windows of 7 and 28 days and all history. The shops were parted into four relations, four tables, or a live table and an archive whose boundary moves once, and run once or twice a day.
Each night was judged by these two rules alone, as if in an old home, on a second night, and in a home of refreshes.

| | Judged | Held before | Held now |
|---|---|---|---|
| The market | 174 | 0 | 0 |
| The shops | 4,752 | 30 | 0 |
| The shops, with one table four days old | 624 | 516 | 624 |

These counts are from before [n15](bugs/n15-a-live-table-older-than-its-window.md) and [n16](bugs/n16-hourly-runs-and-an-old-file.md), which added four scenes.
