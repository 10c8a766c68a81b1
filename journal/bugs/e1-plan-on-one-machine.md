# e1: `plan` was half too low on one large machine, and its test had lost its rows

**Who found it.** The outside review of 3bd8dba.

**How it showed.** `plan` said 54 s for 300 M edges on 32 cores, without a warning. They took 89, 92 and 114. Its test could not see that: `benchmarks/runs.csv` had no night on one machine,
and its seven nights of version 0.2 had been dropped at the last fit. So only three nights held it to 25%, and it had been fitted to all three.

**Cause.** One machine was priced at its tasks' 5.2 µs an edge alone, as if its cores never waited for a straggler, the disk or each other. Every large night that we had timed on one machine took 7 to 12.

**Fix.** One machine pays 3.4 µs besides, fitted to the five nights on one machine that are now in the file. Version 0.2's nights are back. Their tasks took 2.8 µs an edge by their own trace,
so they are given a `slowness` of 2.8 / 5.2, and today's constants were not fitted to them. Five of the seven are within 13%, and `plan` warns of the other two.

Four nights of 83ae151 on a faster machine were not fitted to. Its tasks took 3.7 µs an edge at 300 M, which is a `slowness` of 0.7. It was busy with other work for all but the first, so they are not in the file.

| Edges | Cores | Measured, s | Estimate | With `--slowness 0.7` |
|---|---|---|---|---|
| 20 M | 32 | 8 | 10 | 9 |
| 20 M | 4 | 19 | 48 | 35 |
| 100 M | 16 | 38 | 59 | 43 |
| 300 M | 22 | 92 | 122 | 87 |

So it now errs on the high side there, and most for a small graph on few cores.

**Test.** `test_it_warns_of_the_fleet_that_it_gets_wrong_and_is_within_25_percent_of_the_others` keeps its limit, and has 16 rows in place of 4. The four rows of 300 M edges fail without the fix.

**Cost.** None. Only the estimate changes.
