# uc7: `restore` took a `cp -r` that was cut short

**Who found it.** An outside test of backups and retention.

**How it showed.** It exited 0, and a confirmed upload was missing.

**Cause.** The fix of [op6](op6-a-copy-that-was-cut-short-was-restored.md) asked for a name that sorts after the log. But `cp -r` goes by inode, and those files are the oldest.

**Fix.** After each commit that changes something lasting, a folder's writer replaces `catalog/last-commit`, and the log itself says that this file exists. In any order, a copy then either lacks the file or knows how far it must reach. Holds and leases are not noted, so readers do not spoil a copy. The file is replaced, and not rewritten, since a copy may be made of hard links.

**Cost.** One more small, synced file for each such commit in a folder. A plain copy during which a run committed may now need `--allow-missing`.

**Test.** `test_a_copy_of_a_folder_that_lacks_only_its_last_commits_is_refused`.

## Buckets, and earlier releases

A bucket now has the file too. It is written after the commit, outside the client's lock, so no renewal waits for it.

| Option | Why not |
|---|---|
| A plain PUT | One that arrives late lowers the note. It is only the last resort, for a store that meets no `If-Match` |
| A new name for each commit | The older names must be deleted, or a cut copy has one of those. That takes three requests |
| **A PUT on the condition of the ETag that we last saw** | Chosen: one request, and three more if another client wrote since |

A log of an earlier release does not say where it ends, and SQLite's file does not say whether a `-wal` belonged to it. A cut copy of today has the catalog of a whole copy of yesterday.
So `restore` refuses both, and `--is-whole` settles it. Unlike `--allow-missing`, that waives no other check.

**Still open.** Take a home that 0.4 restored, and a copy that lacks every commit since. It has the same files as a backup by 0.4, which is a restore into a new place.
We built a refusal of both (297e577e), which closed this, and then undid it. It refused every backup that `graphquilt backup` made before the upgrade, on the day that one is needed, though what users stored must open unchanged.
It would also have put `--is-whole` into their scripts, where it waives this check for every plain copy of an earlier release. We judged that worse than this one case.

**Cost.** One more request for each lasting commit in a bucket. A store that allows one write a second to a name slows those commits to that. Neither was timed. Restoring an older plain copy takes a flag.

**Tests.** `test_a_copy_of_a_bucket_that_lacks_only_its_last_commits_is_refused`, `test_a_late_note_of_a_buckets_end_takes_nothing_back`, `test_a_plain_copy_of_an_earlier_releases_home_takes_the_users_word`, `test_a_backup_by_0_4_is_restored_as_that_release_said`, and the expected failure `test_a_copy_that_lacks_every_commit_since_a_restore_by_0_4_is_not_restored`.

**Since 0.6,** [sealed backups and one check for a cut](../sealing-backups.md) settle this.
