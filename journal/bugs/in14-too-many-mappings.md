# in14: 66,000 compressed files could not be read

**Who found it.** An outside test of the input connectors.

**How it showed.** Exit 2, "Memory mapping file failed", of a sound file.

**Cause.** Each unpacked file kept a mapping, and Linux allows 65,530.

**Fix.** All share one temporary file, `inputs/spool.py`. Those that their folders place outside the window are no longer unpacked.

**Cost.** A read of unpacked text copies its bytes once more.

**Test.** `test_unpacked_files_do_not_each_take_a_mapping_or_a_descriptor`, `test_files_that_are_unpacked_side_by_side_keep_their_own_rows`.
