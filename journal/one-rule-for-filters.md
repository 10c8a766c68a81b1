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

This undoes [ya3](bug-ya3-a-null-froze-the-stock.md) in part: a null in a stock list is again refused, unless `--max-bad-rows` allows it. A null is often an id that a cast has lost.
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
Those limits are judgement, and were not tried on real stock feeds. A command, or a server that is starting, has nothing to compare with, and takes such text.

## Tests that changed

| Was | Is |
|---|---|
| The three tests `test_the_server_takes_no_...` | `test_no_list_is_taken_that_is_plainly_half_written` has all their files, for the command and a table too |
| `test_a_null_or_a_count_at_the_end_of_a_list_is_no_failure` | `test_a_header_a_rule_or_a_count_is_no_bad_row`, and `test_a_null_or_a_rounded_id_is_a_bad_row` |
| Those that expected a bad row to be skipped, or an empty stock list to be taken | They expect a refusal, and then pass `--max-bad-rows` |
