# hm3: a reader made a cut copy look whole

**Who found it.** The fix of [zc6](zc6-a-throttled-note.md), while it was being attacked.

**How it showed.** `restore` refused a plain copy that lacked a rollback. The copy was opened and closed, and was then restored, with the rolled-back run current.

**Cause.** `catalog/last-commit` names only a revision, and the reader's hold took the revisions that the copy lacked.

**Fix.** Before its first commit, each client reads the note. If that names a revision which the log lacks even after catching up, the client notes a revision that no log reaches. So holds and leases cannot fill the gap. A lasting change replaces the note, as it always did, and the copy is then a home of its own.

Two other ways were weighed. To deny readers their hold would let retention take a run from them in a home that was put back by hand. A note that names only lasting commits would have changed the format. A reader of an earlier release still fills the gap.

**Cost.** One read for each client that commits. A reader of a cut copy that may not replace the note gets no hold. A reader that is killed just after it has replaced a writer's note there leaves the home refused until its next change.

**Test.** `test_a_cut_copy_is_not_restored_though_readers_have_opened_it`, `test_a_reader_that_is_behind_a_writer_takes_the_home_for_no_cut_copy` and `test_a_late_reader_of_a_cut_copy_leaves_a_writers_note`.
