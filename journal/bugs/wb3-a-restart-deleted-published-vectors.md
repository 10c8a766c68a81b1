# wb3: a revived run that started again deleted its published vectors

**Who found it.** An outside test of the fixes to restores.

**How it showed.** A catalog went back to late in a night whose predecessor was gone. After two repeats, and with the newest catalog back, the current run had lost 8 of 10 blobs.

**Cause.** A restart deleted all that it had abandoned, without the proof that retention asks for.

**Fix.** It deletes only scratch.

**Cost.** The abandoned partitions keep their room until the run ends.

**Test.** `test_a_run_that_starts_again_leaves_all_but_its_scratch_to_retention`.
