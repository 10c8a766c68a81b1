# Checks without excuses

## The problem

The checks compared summaries of a run with those of eight earlier ones, learnt from them what was usual, and excused a night that returned to
how things had been. Each excuse let some wreck through, and each patch bred another case: `checks.py` had 969 lines, and nine wrong answers and three
held sound nights were listed against it. Retired ids came back after a promoted change of ids. A peak day that left a window held every night after it.
Some tests demanded opposite verdicts on the same bytes, so patching could not end.

## The design

A run is compared with the current run alone, by fixed limits, and exceptions are declared. [The rules](../docs/checks.md) fit on a screen.

A run with times keeps three samples, each chosen by a hash, so that they add up over splits and two runs choose alike.

| Sample | What the next run learns from it |
|---|---|
| Rows, with each table's newest | Which are gone, which of those expired, and the counts on the days that both runs have |
| Events: one end and a time, with the count of rows and the sum of the other ends | Whether the same event now has another id |
| Nodes, with their newest time | What share of the nodes had only expired rows |

Only the newest rows are looked up, so a split reads about 8 kB for each table of the last run. The others are compared sample with sample, in one task.
Both steps run beside the numbering, and add no barrier. The exact counts still decide; the sample can only show that a fall was expiry.
So a run with no sample, as after an upgrade, needs no second set of checks.

## Options that we gave up

These were weighed on scenes, and not measured.

| Option | Why not |
|---|---|
| Compare whatever days both runs cover | An input with only its newest day would pass. So no more days may expire than have passed |
| A window begins at its oldest row | Late rows and one very old row stay behind. We take the oldest stretch in which two of three rows are gone |
| Judge hubs on the common days alone | A broken join in the newest day would pass. Tonight is taken whole, and only last night is trimmed |
| A row is rewritten if a new one has its other end and time | With times by the day, a cancellation and a late row match by chance. The event must keep its count |
| The newest rows of every split | 10,000 splits would send gigabytes to one task. Each sends its share |
| Match tables by their rows | That was the old design. A table's place, or its name, is needed only to see that it ends before it began |
| No imprints for dated rows | It would save the bytes below, but miss wrong ids on the night after an upgrade, and in tables that are dated by their load |

## How many neighbours make an imprint

The sum over all of a node's neighbours changes with any edge, so busy nodes never kept theirs. Our first guess, the three lowest hashes, was worse than that in dense
communities, whose nodes share them. Here are the imprints that passed to another id, in bold if that was beyond chance.

| Neighbours | 40 of 400 items swapped | The same, while a sixth of the rows return | 20 rekeyed, dense log | 1% of `synth`'s products rekeyed |
|---|---|---|---|---|
| 3 | 16 | 12 | 6 | Missed |
| 5 | **35** | 22 | 13 | **6** |
| 8 | **40** | **15** | **17** | **6** |
| 16 | **40** | 4 | **17** | |
| All | **40** | 2 | **16** | Missed |

The last column had a slightly stricter test of chance. We took eight. A node with no more than that has the imprint that 0.4 gave it, so the first night after an upgrade still held 8% of swapped ids.

## Real shops

`python -m benchmarks replays`, on Online Retail and Beauty, as windows of 7 and 28 days and as growing logs: 53 nights each, with late rows, cancellations, erasures, closed days and missed nights.
Beauty's growing log without times was not finished. The last two columns are Online Retail's dated 7-day window alone. The rules of order were not applied.

| Nights held | Dated | Undated | That window | That window, before |
|---|---|---|---|---|
| Sound | 0/424 | 11/265 | 0/53 | 0/53 |
| 1% of items rekeyed | 80/80 | 28/50 | 10/10 | 0/10 |
| 2% swapped | 80/80 | 34/50 | 10/10 | 0/10 |
| 5% of rows shuffled | 80/80 | 2/50 | 10/10 | 0/10 |
| A third of the users backfilled | 74/80 | 8/50 | 9/10 | 0/10 |
| All backfilled | 80/80 | 15/50 | 10/10 | 10/10 |
| Half of the rows lost | 80/80 | 50/50 | 10/10 | 10/10 |
| The newest day joined to one item | 35/80 | 21/50 | 8/10 | 9/10 |
| The newest day shuffled | 0/80 | 2/50 | 0/10 | 0/10 |

All 11 sound nights were of Online Retail's 7-day window without times, which loses over a fifth of its customers on some nights, and needs `max_turnover`. The old checks held 2 of them.
They also account for some of that column's wrecks. The newest day's join is seen only where a day is over a twentieth of the rows.

No night was held of 60 of the lake, at 50,000 and at 200,000 edges, or of 24 of `synth`, with and without times, at four sizes from 5,000 to 200,000. Those ran with five neighbours to an imprint.

A peak of five days' traffic held nothing as it left a 7-day window of either shop. In a 3-day window it moved 15% to 36% of the items far, in four trials of six.
So the limits to drift now widen by the share of the rows that expired. In one of the six, the peak's arrival made the run start from nothing, and that is still held.

## Measured again

With version 0.5, on the same three logs of each shop. The other two dated ones are Online Retail's 7-day window, with `--by-arrival` and with `--times day`.
Beauty and the undated logs ran before [the last fix](bugs/ng2-baskets-hid-an-old-copy.md), which changes only the check for lost dated rows.

| Nights held | Dated | Undated |
|---|---|---|
| Sound | 0/424 | 11/265 |
| 1% of items rekeyed | 80/80 | 28/50 |
| 2% swapped | 80/80 | 34/50 |
| 5% of rows shuffled | 80/80 | 2/50 |
| A third of the users backfilled | 76/80 | 8/50 |
| All backfilled | 80/80 | 15/50 |
| Half of the rows lost | 80/80 | 50/50 |
| The newest day joined to one item | 36/80 | 21/50 |
| The newest day shuffled | 27/80 | 2/50 |

The shuffled day was held in 7 of 10 nights of each log of Beauty, in 6 of Online Retail's growing log, and in none of its windows.

## Cost

A continued night of `synth --edges 4e6 --times`, once each, on a busy machine.

| | Before | After |
|---|---|---|
| CPU seconds of `parse`, `list_labels`, `number` and `census` | 2.56 | 1.91 |
| Of `sample_rows` and `compare_rows` | | 0.85 |
| Of the whole night | 21.4 | 20.5 |
| The shuffle of keys | 31 MB | 57 MB |
| All blobs | 577 MB | 611 MB |
| The kept sample | | 5.6 MB |
| The census, in the catalog | 72 kB | 9 kB |

The eight neighbours are what costs: 6.5 bytes an edge. The source lost 340 lines in all, and `checks.py` has 309.

## A second look

**A late run was held when a long peak left.** The time that had passed was rounded to days. After 35 hours, the other eleven hours of a two-day peak counted as lost, and edges "fell by 38.8%". Whole hours now count too.

**Two statements in the limits were false.** A log that lost its oldest files was said to be held. But if they lie within a day it passes, even with three quarters of the rows, since that is also a peak day that leaves.
A stated window could tell if the rows are still inside it, but would then hold the peak's exit from any lake that keeps less than the window asks for.
And a feed that stops beside another was said to be held once it had shrunk. Its rows expire one day at a time, so it passes until the last has gone. Its twin is a market that has closed, and not a table that seldom gains a row.

## Sixty nights

`python -m benchmarks lake --edges 5e5 --nights 60` held none of 61 runs with seed 0, and none with seed 7 at afc46c3.
