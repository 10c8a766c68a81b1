# Outputs that the catalog vouches for

## The problem

`_SUCCESS` meant both "whole" and "not rolled back", and it lies where the catalog cannot fence it. An output was written in three ways: by a leader, by its client with a record, and by a client with none. Each had its own guards, and each guard had a hole.

| Id | The hole |
|---|---|
| le1 | A finished twin ended a paused writer's delivery, though it had another disk under that path |
| rb2 | A restore lost the deliveries |
| au9 | Once the run was deleted, a rollback that could not stop its writer only warned |
| tb1 | Only the bucket's list of unfinished uploads kept the next export from a late one, and keys may not see that |
| pu1 | Azure answers a copy before it has filled the file. We deleted the source, and checked only names: 0 of 560 vectors beside `_SUCCESS` |
| pu11 | A repeated request to complete an upload got 404, which passed for a refusal |

And `rollback` did not name finished tables or groups, since nothing recorded them.

## The options

| Option | For | Against |
|---|---|---|
| Write to `PLACE/RUN-HASH/`, and let only the catalog point there | No claims, drafts or hidden copies | Every user's paths change |
| A record for each writer, and direct writes in place of hidden copies | Deletes about 100 lines more, and Azure's slow copy with them | A reader's export, another home's and a worker whose task was raced are in no record. Each could add a late file to the next export, which hidden copies prevent today |
| Refuse a place until every recorded writer has ended | The simplest rule | One killed export stops every later night that empties a fixed place |
| **A record for each writer, and hidden copies too** | No promise is weaker | `places` stays large |

We chose the last. None of these was timed. An export makes four commits, where it made none to three.

## The choice

- One `Writer` serves every kind and every engine. It commits its record, the time of its claim, its leave to mark, and that it is complete, each on condition that the run is not rolled back.
- The time of `_EXPORT`, by the place's own clock, tells two disks under one path apart. A random word in `_EXPORT` would too, but two exports would no longer have the same bytes. A bucket's times are in seconds, so there an attribute of `_EXPORT` adds a random fraction.
- A copy of a catalog takes each unfinished writer, and each open export, to be marking. A restore adds the records of the catalog that it replaces. It reads them before its switch, and the fenced log once more after it. So does each rollback, since a restore may be killed in between.
- A writer that can be stopped keeps its place until it ends, is seen dead, or is silent for six hours. Safety does not rest on those hours.
- An upload that cannot be stopped is recorded first, and keeps its place for good. A finished twin proves nothing about it, and neither does its own success, since an earlier request may be on its way. That replaces `open_uploads.py`, and the signing that it needed. A client that cannot be recorded leaves a note beside the place instead.
- On Azure a copy must replace nothing, and we wait until the file has its size. The mark compares every size with what its task wrote. A table's tasks report none, so there each task checks its own, and the mark refuses an empty file.

## What failed

- Deleting a complete record when another output claims its place. A writer that was paused just after its claim would delete the record of a later, live one. So the listing compares the claims' times.
- Refusing a place for any unfinished record. Two exports that race for an empty place then refuse each other. Only a record with a claim counts.

## Fault tests that were replaced

| Was | Is | Why |
|---|---|---|
| `test_an_open_readers_export_outlasts_a_rollback` | `test_a_rollback_stops_an_export_which_its_open_reader_can_then_repeat`, `test_the_export_of_a_client_that_may_only_read_outlasts_a_rollback` | A rollback now stops every recorded output |
| `test_any_later_rollback_stops_the_mark_of_a_deleted_run_and_does_not_fail_for_it`, and au9's | `test_every_later_rollback_fails_until_it_has_stopped_the_mark_of_a_deleted_run` | The old behaviour was au9 |
| le1's and rb2's | The same names, in `test_rollbacks.py` | le1's rollback must now exit 1, and succeed on the writer's disk. rb2 has both sources of the record |
| `test_a_late_file_that_is_too_large_to_copy_spares_the_next_export`, `test_a_late_table_of_biases_is_seen_too`, and tb1's | `test_no_export_gets_the_place_of_a_late_file_that_is_too_large_to_copy`, `test_a_large_file_that_came_in_time_spares_the_next_export`, `test_a_client_that_may_only_read_exports_a_file_that_is_too_large_to_copy_and_keeps_its_place` | The catalog refuses the place, and not a list of uploads |
| Five tests of that list: in a fork, behind a proxy, throttled, with another program's upload, and of our names | None | Nothing lists or aborts uploads |

The tests that empty a paused writer's place and use it again now abandon that writer first, so that they still try the hidden copies. Their interleaver skips the home's own files, which an export did not touch before.

## Tried by an outside test

On real processes, with a folder and with a cluster of ten nodes: a restore paused just before its switch while a night reached its mark; a worker paused at the mark across `cluster restore`, with a backup and without; exports and nights killed, here and under another machine's name, whose place was then deleted and used again; a reader's credentials; and rollbacks among all these. With the mends below, no late mark appeared. The planted `short-export` is caught.

| Found | Mended by |
|---|---|
| A writer that began just before a restore's switch marked after a rollback had exited 0 | Reading the fenced log. That it cannot be read was only our client's refusal |
| With a fixed place and a lost catalog, `outputs --latest` named a place that held a later run, even one just rolled back | A rollback notes the claim that it saw, and `--latest` looks at the claim if it can |
| The export of a held run became live when retention deleted the run | The record keeps that it was held |
| A repeat that failed before its claim made the output that it had replaced live again | A writer inherits its twin's claim |
| Six hours, or a dead leader, freed a place in a store that will not copy. There nothing stops a late `_SUCCESS` | The claim tries one copy, and such a writer's place has no time limit. Elsewhere the hidden files do stop it, which is now tested at every step |
| A client that may only read could no longer export a file of over 5 GB to S3, as it could in 0.5 | The note beside the place |
| `cluster restore --accept-loss` trusted a record that said "writing", though the commit to mark may be among those lost | It takes such writers to be marking |
| Two servers' claims of one second looked alike | The random fraction |

What stays, and why:

- A writer that only a lost catalog knew. Nothing that is left names its place.
- A late upload, after a wrong `--abandon` or into another home's export. Only the place is shared, and emptying it erases any note there. The next export then loses its `_SUCCESS`, unless the late writer dies just then.
- A reader's export to a bucket waits for the catalog, which 0.5 did not. Only the catalog knows of a recorded upload, so waiting is the safe default.

**A paused twin's mark (ot1).** In a store that will not copy, a paused worker's `_SUCCESS` could land in a reused place after another worker had finished its task. Refusing every such place for good would have ended every fixed place in such a store. A mark that is never given to a second worker would have let one dead worker stop the export. A note beside the place needs rights that many do not have. What works is that the twin leaves its evidence while the export is still under way. Each try writes a note of its own in the place, then looks for `_SUCCESS`, marks, and ends its note. The try that reports success lists the notes after it has seen the mark. So either the twin sees the mark and does nothing, or the winner sees its note, and the catalog keeps the place until `--abandon`. A note is ended by writing to it, since an export needs no right to delete.

The replaced tests are as strict as the old ones. The five without a successor tried only the code that listed uploads. The interleaver still stops before every operation on the place.

**A second reader checked** the successor of `test_a_client_that_cannot_be_recorded_uploads_no_file_that_is_too_large_to_copy`. It keeps the promise that no other export gets the place, but nothing tried a client that cannot leave the note either. `test_a_client_that_can_leave_neither_a_record_nor_a_note_uploads_no_file_that_is_too_large_to_copy` now has the old assertion.
