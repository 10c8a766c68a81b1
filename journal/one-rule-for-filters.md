# A filter is obeyed or refused, by one rule

**The problem.** Outside tests found that each interface had its own idea of a sound filter.

| Case | What happened |
|---|---|
| Nine exclusions in ten had rounded ids (pu6) | The table was marked complete, and 3,294 of its 4,000 offers had been bought |
| A stock query failed after 12 of 160 rows (pu7) | The server refused the file, and a table took it |
| The server was told to exclude `"1032.0"` (pu12) | It offered 1032 |
| `exclude` was a sparse matrix (pu13) | Its counts were taken for ids |
| `--relation bought`, with a lake of views too | All views were excluded, and Recall@20 fell from .168 to .107 |

**The choice.** `published/filter_rule.py` judges rows for the client, the fleet and the server, and the server's own rules are deleted.
A bad row is refused as in a run's input. The client of a table reads about a million exclusions, so small mistakes show at once, and a step of the table judges all of them before a list is written.

This undoes [ya3](bugs/ya3-a-null-froze-the-stock.md) in part: a null in a stock list is again refused, unless `--max-bad-rows` allows it. A null is often an id that a cast has lost.
A failed writer's message is never skipped, since it stands for all the rows that did not come. Among string ids it is a line that the run lacks, and is told by its words.

## A list that is cut at the end of a row

The first n lines of a list are also a sound list of n ids. So whatever takes plain text takes both or neither.

| Option | Why not |
|---|---|
| Demand a count or Parquet always | It refuses every documented `--only stock.txt` |
| Trust a rename, or gzip | `query > new; mv new stock` and `query \| gzip` both finish after the query has died |
| Refuse any list that is a beginning of the last | The last product may sell out. A refusal keeps it on offer, which is wrong too |
| Take a list when it is written a second time | A full disk cuts it twice |

So a count is checked wherever there is one. The server, which has a last list, also refuses text without one that lacks that list's end beyond chance (1 in 10,000), or that halves in place.
A later version with other ids that ends alike is taken all the same (see below). Those limits are judgement, and were not tried on real stock feeds. A command, or a server that is starting, has nothing to compare with, and takes such text.

## Tests that changed

| Was | Is |
|---|---|
| The three tests `test_the_server_takes_no_...` | `test_no_list_is_taken_that_is_plainly_half_written` has all their files, for the command and a table too |
| `test_a_null_or_a_count_at_the_end_of_a_list_is_no_failure` | `test_a_header_a_rule_or_a_count_is_no_bad_row`, and `test_a_null_or_a_rounded_id_is_a_bad_row` |
| Those that expected a bad row to be skipped, or an empty stock list to be taken | They expect a refusal, and then pass `--max-bad-rows` |

## Tried by an outside test

It tried about 50 containers, 36 real messages of failed writers, 111 ways of saving a file, 2.4 M exclusions on a cluster, and made stock feeds.
Among 300,000 targets, Python and tables agreed with NumPy, with and without filters, and the server with Python.

| Found | Now |
|---|---|
| The server refused a sound feed for ever once its last products were withdrawn, and went on offering what sold out: 450 and 250 of 500 versions in two feeds of five | A later version with other ids that ends alike is taken. They now lose 45 and 5, never two running. The cost is a list that is cut twice in one place |
| `readlines()` among strings excluded nothing. A dict of quantities allowed what had none, and `value_counts()` or a mask of mostly ones gave its values as ids. A set of lists went to the wrong sources | Refused |
| Rows of the relation `Bought`, or of the type `product ` with a space, were not excluded | Refused, unless the run has that name |
| `Killed` after a table was skipped under `--max-bad-rows`. Among strings, PostgreSQL's message of several lines, and `MemoryError`, passed | Refused. Other messages can still pass among strings |
| `# 1,000 rows`, or a count under a comment, was not checked. A counted list that was cut within its last id passed | Checked, and refused |
| No file could say that nothing is in stock | `# 0 rows` does |
| A table from a pipe was "no such file" | Read |
| A table that the fleet refused left its place claimed, so the advised command failed | The error says to delete it. A task that freed it could run late, and free another's |
| A whole write of today hid what yesterday showed of the zone, and refused a night that 0.5 ran | Both count |

**The proof about cut text** shows that no reader can tell, but not that no safe default exists: to refuse all text without a count is one.
It would refuse every list and every CSV of exclusions that works today, so it was not taken, and the limit now says so.
The proof about zones holds. Late rows refused the night in 0.5 too, so only a day with no row in its last hour is new.

**The replaced tests** have all the old files. The fault tests of tables had come to cover exact ones alone, and now run for both kinds, with the same faults.
