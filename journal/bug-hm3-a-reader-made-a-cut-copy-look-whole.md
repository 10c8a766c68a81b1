# hm3: a reader makes a cut copy look whole (open)

**Who found it.** The fix of [zc6](bug-zc6-a-throttled-note.md), while it was being attacked.

**How it showed.** `restore` refused a plain copy that lacked a rollback. The copy was opened and closed, and was then restored, with the rolled-back run current.

**Cause.** `catalog/last-commit` names only a revision, and the reader's hold takes the revisions that the copy lacks.

**Why it is open.** `verify` and `backup` now look first, and refuse. No fix was built for readers. To deny them their hold would let retention take a run from them in a folder that was put back by hand. Left to try: a note that names only lasting commits, which `restore` can compare with the log's last such. That changes the note's format, since today's may name any commit.

**Test.** `test_a_cut_copy_is_not_restored_though_a_reader_has_opened_it`, which is expected to fail.
