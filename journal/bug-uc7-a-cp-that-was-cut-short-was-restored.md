# uc7: `restore` took a `cp -r` that was cut short

**Who found it.** An outside test of backups and retention.

**How it showed.** It exited 0, and a confirmed upload was missing.

**Cause.** The fix of [op6](bug-op6-a-copy-that-was-cut-short-was-restored.md) asked for a name that sorts after the log. But `cp -r` goes by inode, and those files are the oldest.

**Fix.** After each commit that changes something lasting, a folder's writer replaces `catalog/last-commit`, and the log itself says that this file exists. In any order, a copy then either lacks the file or knows how far it must reach. Holds and leases are not noted, so readers do not spoil a copy. The file is replaced, and not rewritten, since a copy may be made of hard links.

**Still open.** A bucket has no such object: it would cost a request for each commit, and some stores allow one write a second to a name. A copy that has only an earlier release's commits has nothing to go by.

**Cost.** One more small, synced file for each such commit in a folder. A plain copy during which a run committed may now need `--allow-missing`.

**Test.** `test_a_copy_of_a_folder_that_lacks_only_its_last_commits_is_refused`.
