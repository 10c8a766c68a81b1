# Sealing backups, and one check for a cut

**The problem.** `restore`, `backup`, `verify` and each client's first commit had four different ways to guess whether a copy was whole, and readers had none. Each mend of one opened a gap in another (uc7, rd2, rd3, rd4) or refused something sound (rb4, zc5).
A reader of a cut copy got a run that had been rolled back, and one `upload` made a refused copy pass.

**The rule.** A copy never passes for more than it is.

- `backup` ends with a seal. `restore` takes anything else only with `--is-whole`, and first shows how far it goes.
- `cuts.require_whole` runs at every opening, on a replay that mends nothing. A cut copy is never written to, so its cut stays in sight and the copying can be finished. The note that was put out of reach, and the guesses from file names and nonces, are gone.

| Option | Why not |
|---|---|
| Tie a home to its inode and birth time, or to its URL | People move and copy folders |
| A backup that nothing can open | People verify backups, and put a folder back by copying one |
| A writer deletes the seal | Its keys may not delete, and an older release would not. So the seal has a digest of the lasting keys, which readers' holds leave alone |
| `--is-whole` also waives a visible cut | Every script that restores plain copies now has that flag. So undoing a restore takes `verify --accept-cut` |
| Show the time of the last commit's file | `cp -r` sets it to the time of the copying, so an old copy would look new. A lasting commit now records its time. For older logs we show the file's, and say what it is worth |
| Keep the note twice, so that a home outlasts its loss unaided | One more write for each commit, and a copy with one stale note would be read. Not built |

**rb4 and zc5 are now the rule.** A home that has lost only `last-commit` has the very bytes of a copy that lacks that file and a rollback, so both are refused or both are read. Refusing loses nothing, and one flag ends it. The price is that the loss of this one file now stops new readers and runs, which it did not.
A backup by 0.4 has no seal, verified or not.

**A cluster's backup** is one gzip file, whose length and checksum come last. That is its seal, and `test_a_file_that_is_no_whole_backup_is_refused_before_any_member_stops` already cuts one.

**Cost.** An opening replayed the log twice, at first. In a folder with 400 files of it, on a busy machine, the check took 43 to 57 ms of the 93 to 151 that a reader needed to open and close. A bucket's opening also makes four more requests, and the end of a command four.

**Tried** on 250 copies of a home with a restore and a rollback, each cut at a random point in one of four orders. A reader got the right run from 151, an error from 99, and the rejected run from none.

**Done [later](bugs/pu2-a-note-a-second.md), and only where the store asks for it:** writing `last-commit` less often, for a store that takes one write a second to a name. A driver that is killed would leave more commits that a copy can lack unseen, and a write that trails could land in a bucket that was put back.

## A bucket that is copied back (kn19)

A deletion names an object, and the copy puts the same bytes under that name. [The store cannot tell them apart](bugs/kn19-the-runbook-restored-a-bucket-by-hand.md#a-third-attempt), and none of our code need run before the request arrives. So unless every blob is always stored twice, that object can go.
The data is still in the copy's source, though. It is lost only if the bucket passes first, and the user lets the source go. That could happen in two ways: a reader passed before `verify`, and `verify` passed without spares once the copying had removed `deleting/`.

| Option | Why not |
|---|---|
| Copy each blob aside until its deletion is confirmed | Each night copies a whole run, and emptying the home takes those copies too |
| Compare the store's times with a writer's clock | A skewed clock or a slow write would refuse a sound home |
| **Record the time that the store gave `last-commit`, and the URL** | Chosen. The same note at the same URL with another time was put back. No clock is compared, and a move has another URL |

Such a bucket is refused for as long as a request can be late, or until `verify` has given every blob a spare. The notes in `deleting/` stay, for a copy that has no such record: one of 0.5, or one taken after a command was killed.

## A deletion that a test repeated

`test_a_precious_blob_that_the_home_lacks_is_lost` had come to repeat its deletion until it worked. A deletion only frees room early, and stops waiting for a store after 2 s. With one store paused for 3 s it returned after 2.12 s with the cached copy still there, and the store deleted that when it woke. With a longer wait it returned after 3.01 s, and nothing was left.
So the test had raced that limit. It now deletes once, with a client that waits, and also asserts that no cached copy is left.

## Fault tests that were replaced

| Was | Is |
|---|---|
| `test_a_cut_copy_is_neither_verified_nor_backed_up`, `test_verify_gives_no_note_to_a_copy_that_lacks_it`, `test_a_cut_copy_is_not_restored_though_readers_have_opened_it`, `test_a_late_reader_of_a_cut_copy_leaves_a_writers_note`, `test_verify_commits_nothing_to_a_copy_that_it_refuses`, and rd2 | `test_nothing_opens_a_cut_copy_or_writes_to_it_and_so_it_can_be_finished` |
| `test_verify_reads_the_blobs_of_a_copy_that_it_refuses`, and kn19 | `test_a_bucket_that_was_copied_back_is_refused_until_no_late_deletion_can_harm_it`, `test_a_bucket_that_a_late_deletion_reached_first_never_passes` |
| `test_a_note_that_cannot_be_read_stops_no_commit` | `test_a_failed_read_of_the_note_hides_no_cut`. It stops no client that is open, and now stops an opening |
| rb4 | `test_a_cut_copy_is_taken_as_far_as_it_goes_on_request` |
| `test_a_backup_by_0_4_is_restored_as_that_release_said`, and zc5 | `test_a_backup_by_0_4_takes_the_users_word_and_is_then_restored_whole` |
| uc7, rd4 | `test_a_copy_that_lacks_every_commit_since_a_restore_by_0_4_is_not_restored`, `test_a_copy_that_lacks_its_homes_last_restore_is_refused` |

The tests that put a log back by hand now put `last-commit` back with it.

## Tried by an outside test

**False refusals: none.** Two writers committed, compacted every 8 commits and were killed about once a second, while a third process opened the home, a fifth of the times with `--accept-cut`. All 1,429 openings of a folder and 359 of a bucket passed.
No power was cut. But a note is written after its commit is synced, and by a rename in the same folder. A night whose note was deleted 20 times a second still published and exported.

A home of 0.4 was backed up before its upgrade, and restored whole. A cut copy of one was refused by `upgrade` too. Backups kept their seals through `cp -r`, `cp -al`, `tar`, a move, a link and keys that only read. Those of 0.5 needed `--is-whole`, and were continued. A copy of a home whose restore was killed after its switch, if it lacks just the fence, passes for the home before that restore until something writes. It has that one's bytes.

| Found | Mend |
|---|---|
| The rest of rd2: readers' holds in a copy reached the number in a later note, and a reader got the wrong run | The note says that its commit is a lasting one, which no hold is. The few notes that cannot say so are judged as before |
| A `verify` that failed let a put-back bucket in. Blobs that were copied afterwards got no spare, and the next `verify` passed | Only a `verify` that passes does |
| A put-back bucket was not refused if its copy had been verified, or was taken after a restore or a failed night | Each URL keeps its record, and those two make one |
| The first `graphs --remove` in a bucket exited 1 | A decision to delete gives the catalog its identity |
| Each opening replayed the log twice | The client goes on from the check's replay, unless something needs mending |

**The proof of kn19 holds** for the time before `verify`. Its second half, that the bucket never passes first, failed in the two ways above. It still does not cover a copy that was changed elsewhere, or taken after a killed command, and the limits say so.

**Refusing a home without its note is right.** A second note would keep it open, but would also pass a copy that lacks a rollback and one of the notes. The price is a command, and in a bucket a spare of each blob.

**The replaced tests are as strict,** with one exception that the rule implies: an unreadable note now stops an opening. The deletion's test waits longer for a store, but asserts more, and what it proves does not rest on that wait.

**A second reader checked** that `test_backups.py` may upgrade its home once per process. Each test still gets a copy of its own, from the real command, and no assertion or limit changed. `test_late_deletions.py` lost only a line that hid the failure of a first removal.
