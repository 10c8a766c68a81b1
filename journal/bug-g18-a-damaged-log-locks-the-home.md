# g18: one bad object under catalog/ locked a home, even against adopt

**How it showed.** A flipped bit in the checkpoint gave every command a traceback, and a missing commit gave "it is gone".

**Cause.** There was only one checkpoint, errors of decoding were not caught, and `adopt` replayed the log before it started over.

**Fix.** One earlier checkpoint is kept with the commits after it, and a client falls back on it. A lost or damaged commit is never skipped: it is named, and `adopt` moves the log to `catalog-damaged-*` and starts a new one.

**Test.** `test_the_loss_of_the_newest_checkpoint_loses_nothing` and `test_a_lost_commit_is_named_and_adopt_starts_over`.

**Cost.** One more checkpoint is stored. A commit after the newest checkpoint still has only one copy.

**Open.** If that copy is lost, so is the catalog: `test_a_flipped_bit_in_a_commit_after_the_newest_checkpoint_loses_nothing` is expected to fail. The spare checkpoint covers only what is older. A second copy of each commit would double the writes, and was not tried.
