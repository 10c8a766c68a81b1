# A spring between nights

## The problem

A refresh with one new hour cost 0.78 of a night (88 of 113 CPU s in `day.py`, on a lake of 20 M rows), since it collected every arc and shared the night's plan.
So fresh vectors came hourly at best, and at a cost that grew with the graph. We wanted each event served within a minute, at 15,000 a second.

## The method

A prototype compared these, on a day's new rows:

| | CPU µs a row | Beauty, touched shoppers | Gowalla's takeovers | |
|---|---|---|---|---|
| The old refresh | 1,000 to 10,000 | .165 | .35 | |
| New nodes, queries and biases only | | .158 | 0 | |
| The trainer, on all of a touched node's arcs | 59, before any reading | .167 | .32 | It needs a standing adjacency |
| A spring on a step's own rows | | .165 | .69, and .22 in six steps | It forgets a slow takeover |
| **A spring on the latest 32 arcs since the night** | 8 to 11 | .164 | .69 either way | A night scores .166 and .46 |

What we changed in building it:

- **Nodes move one at a time,** sources first, in one kernel. The prototype moved blocks of one type, which in a graph of one type lets neighbours swap places.
- **The night publishes nothing more.** The prototype wanted four numbers a node, to fade a query and to know a head start. A node's popularity over its degree tells both.
  Our first guess took a query's edges to weigh as much as the node's popularity, and lost .0045 on Beauty's days 72 to 77. With 0.3 of that it lost nothing (.1575 each).
  A `reach` of 1.3 or 1.1 in place of 1.6 gained .003 and .0035 by itself, and nothing beside the 0.3, so it was the same mistake. None of these moved Online Retail by more than its noise, and nor did a stiffness of 0.9.
- **Weights** are tempered by the night's own moments, which the manifest now has. The spring is stiff against the node's usual weight, so only ratios matter.

On days that took no part in tuning, by `benchmarks springs`:

| Recall@20 of the shoppers that a day touched, over 12 days | The night before | With a step | The next night | Error of the difference |
| --- | --- | --- | --- | --- |
| Beauty, the next 6 days | .124 | .160 | .157 | .001 |
| Online Retail, the next 20 days | .121 | .145 | .153 | .006 |
| Online Retail, the rest of the basket | .145 | .191 | .192 | .003 |

Online Retail's 20 days miss our aim of .005, though by little more than their error. They did on the days of tuning too, by .012, and we did not find why.
With the first guess, and fresh nights to start from, the three gaps were -.003, -.008 and -.007. We made both changes and then scored the same days again.

Gowalla's takeovers score .69 in one step and .705 in six, for two seeds, where a night scores .47. In lakes of 3 M and 5 M rows, `groups` lists 19 and 20 of 20 such accounts, and all 12 of a new ring.
Those are one ring of each kind in each lake, so they show only that the stiffness is not far off.

## The ranking check

A file is set aside if its targets suit their sources no better than each other's. On six days each of Beauty and Online Retail:

| Sound | Targets shuffled | Ids permuted |
|---|---|---|
| .42 to .52 | .93 to 1.03 | .92 to 1.06 |

The limit is .85. A ring's rows score as chance does, so as first designed the check would have hidden what steps are best at. Rows whose target has over five times its usual share are therefore no probes,
and a file in which under a third are probes passes. Permuted ids make targets surge too, but their long tail still fails.

## Which rows are new

- **Files, and not times, say what has been taken.** Rows come out of order, so a mark in time would lose some. The night's snapshot lists its files in the cache, and each step records its own.
  We did not put that list in the manifest, since it has inodes, and a task's result must not depend on those.
- **A compaction often shows its copy before the originals go.** So "a file has gone" is no test for it. A set of all the day's rows would be one, at a random read for each row, and would drop true repeats.
  Instead each step records its rows' sorted hashes, and keeps 16 of each file's in memory. Only a file that overlaps another in time, and hits such a sample, has the hashes read.
- **The night has no such hashes,** so they are made from its files when needed: see the simulated week.

## The cost

Rows drawn from a lake of 30 M, in steps of 150,000, on a machine whose load was two to four times its cores:

| Change | CPU µs a row | What it did |
|---|---|---|
| Lookups in the directory | 21.5 | 7.3 of it was the directory, which was read whole in every step. In a huge graph that is 200 for each lookup |
| A copy of the night on the follower's disk; records assembled once; new records written and not mapped; freed memory kept | 11.8 | Lookups fell from 7.3 to 0.6, and the kernel's time from 7.8 to 2.4. The last three were not measured apart |

The copy is made from the parts, in large reads, for 1.4 µs and about 400 bytes a node. The night stores nothing for it. One step alone starts it only after reading the directory twice over.

| Through `benchmarks follow`, with a real server | Mean delay | Worst | CPU µs a row | Own memory |
|---|---|---|---|---|
| 3 M rows, 15,000 a second | 7.9 s | 12.7 s | 6.3 | 0.4 GB |
| 30 M rows | 8.8 s | 13.9 s | 13.3 | 1.0 GB |
| ... killed once | 9.9 s | 18.9 s | 16.7 | 0.9 GB |
| ... 75,000 a second | 14.5 s | 22.0 s | 9.8 | 1.5 GB |
| 6 M rows on a local cluster, killed once | 7.9 s | 13.1 s | 13.4 | 0.5 GB |

**The cost is by the node, and a larger graph has more of them in a step.** A step of 45,000 rows touched 0.9 nodes a row in the small graph, and 1.6 in the large one. The ratio of the costs is 2.1, where we wanted 1.5. A row has only two nodes, so at 10 µs each it should not pass 20.

The roofline is about 2 µs a row. Of the 11.8, writing the segment takes 2.7, the spring 3.3, finding and reading nodes 1.6, the journal and the table 1.5, and listing and parsing 1.7. No part is over 30%, so we stopped.

An hour by `--incremental` took 4.1 CPU s on the lake of 20 M, which is 0.036 of the old night. About 3 s of that is starting Python and loading kernels, whatever the size.

## What stands in the way

- **The first half hour of a huge night.** At 2.1 B nodes the copy takes about 50 minutes of one thread, and lookups are slow until it is whole. Several threads, or using the parts that are done, would mend that.
- **A follower without its files** takes the day's steps again: up to four hours at the full rate. So does each `--incremental`. A second follower is the remedy.
- Nothing here was measured with a table larger than memory.

## A simulated week

Seven nights of a lake of 300,000 rows ran on a local cluster of four stores, with a server, followers, rollbacks, a killed store and a deleted blob. A second run had the hourly recipe, an erasure and two restores.
After each event every node's degree was compared with a count of the files, and each export of changes was applied to the last export. Those found nothing. Odd inputs found three bugs, all in which files count as new or gone:

| Bug | Cause | Mend |
|---|---|---|
| Without a window, `--incremental` erased nothing if the oldest files were rewritten | They were older than all the *known* files that remained, so they had expired, and their rewrite was a late file | New files count among those that remain |
| A file that a killed step had half taken could be rewritten unnoticed, and its compaction doubled rows | Only finished files could be gone | So can those that steps have begun |
| After a rollback, `follow` doubled the rows whose dates the night had not believed | With no list of files it took all after the newest edge | Of a file from before the night, it takes only what is after the night's very last time |

Two more came from one cause: `follow` told a compaction of the night's files from new rows by a threshold on time. That must either double some copies (a wrong clock, or no times) or leave out some new rows (one fast clock).

| Option | Why not, or what it costs |
|---|---|
| Know a copy by its last time, or by its having no new node | It drops every file with the same placeholder date, or a closed population's files |
| The night keeps a hash of each row | 320 GB at 40 B edges, and 11 GB more each night, for an event that most days lack |
| The night keeps a sample of each file's hashes | It says that a file is in a compaction, but not which rows are |
| **Read the night's files again, when new rows fall among their times** | Nothing for fresh rows. The rule that steps already had for their own files now covers the night's, and three cases by time went |

A file is read from the lake, or else from the home's copy or its pinned object. So the snapshot's two lists now stay with the run, and a rollback keeps them.
Against a whole night, true repeats are far likelier than against a day, so a file must now be nine tenths repeats to count as a copy, and not half.
What cannot be read again (a deleted object, or over 30 M rows for one late file) makes the late rows among its times wait: a delay until the night, and never a doubled row.

On a lake of 5 M rows, two hourly steps read none of the night's files. Ten days were then compacted and sorted by shopper, with the originals left. The step added no row, and took 5.5 CPU s, of which 2.1 went to reading 1.7 M rows of 320 files.

At 15,000 rows a second on a night of 3 M rows, a new shopper was served 9 s after its file came on average, and 20 s at worst, over 40 files on a loaded machine. The follower was killed once.
