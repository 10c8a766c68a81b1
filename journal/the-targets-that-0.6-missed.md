# The targets that 0.6 missed

Ratios are to version 0.5.1, on the same input and machine.

| | Target | Measured | Method |
|---|---|---|---|
| A usual night's CPU time | 0.35 | 0.41 | [88 M rows on 32 cores](what-the-new-night-costs.md#cpu-time) |
| A fresh night's CPU time | 0.85 | 0.87 | The same |
| The mean CPU time of a month's nights | 0.45 | About 0.6 | [6 M rows](quality-after-the-new-night.md#what-the-month-costs) |
| Recall after 1, 7 and 30 nights | 1% lower at most | Up to 1.8% lower | [Four graphs](../docs/quality.md#a-month-of-nights) |
| The bytes that a usual night sends | 0.3 | 0.75 | [6 M rows on 16 workers](what-the-new-night-costs.md#bytes-and-slow-links) |
| Its time on slow links | 0.35 | 0.80 | The same |
| A night's time on many machines | Within twice the hardware's limit | 17 times the limit, and no faster than 0.5.1 | [1.3 B rows on 192 machines](the-fleets-table.md#after-the-new-night) |
| A night of 40 B edges | 2 minutes on 600 machines | Not run on 0.6. `plan` estimates several times that | [Sizing](../docs/production.md) |
| A night in which 5 of 32 machines fall silent for good, over a calm one | 1.3 | 2.7, and 1.05 to 1.23 if they are killed and restart | [On one busy machine](a-crash-costs-a-second.md#five-crashes-on-32-workers) |
| The client's memory for a million input files | 2 GB | 3.3 GB | [One snapshot](a-lake-that-changes-under-a-night.md#many-files) |
| The server's slowest 1% of requests, at half of full load | 20 ms | 49 ms, and 80 with faults | [Serving](../docs/serving.md) |
| Lines of source | Under 68,817 | About 82,000 | [Where they are](where-the-lines-are.md) |

Some [quality floors](../docs/quality.md#the-floors) are narrowly missed too: on two generated markets, and by one seed's lift of unsold products. We [found no bug behind them](bugs/k38-missed-floors.md).
They are too slow for a test, so `python -m benchmarks` shows them, with `nightly --seed 41 --partitions 32`, `quality` and `unsold`.
