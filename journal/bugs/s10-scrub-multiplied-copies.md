# s10: one failing disk made the scrub fill the healthy stores

**Who found it.** The outside review of 3bd8dba.

**How it showed.** With one of five stores giving EIO, two scrubs left 86 copies of 23 blobs on the others.

**The cause.** The repair wanted a new copy for each corrupt one, and turned to a spare if that could not be replaced. A full or read-only store had the same effect.

**The fix.** Corrupt copies are replaced where they are, and spares are used only for what is then lacking. A disk that fails altogether answers "cannot tell", and is not written to. No corrupt copy is deleted.

**The test.** `test_a_failing_disk_has_each_of_its_copies_replaced_just_once`. Its first case also stands for a store that is full or read-only.

**The cost.** `verify` fails for as long as a corrupt copy can be neither replaced nor taken out with its store.
