# jg2: whoever could read a shared home got every row of the input

**Who found it.** An outside test of the guards.

**How it showed.** A second user copied the files that were open to them, and got 19,897 of 19,897 rows back from the stamps.

**Cause.** A list named the spaces that are closed, and the stamps came later than the list. So did the checks' samples. The signatures, which give away the neighbours of a node that has few, shared a space with the directory.

**Fix.** `is_for_readers` names the spaces that are open, and every other is closed as it is written. Signatures have a space of their own.
`close_to_readers` closes what earlier releases left open, at the start of each night, in `upgrade`, and in each backup and restore. It goes by the manifests too, since their signatures lie in an open space.

**Cost.** A night in a folder opens each closed blob once more. A user who may only read a shared folder can no longer `compare` runs whose edges have no times, which takes the signatures.

**Not covered.** A reader's keys of a bucket or a cluster still reach every blob, as docs/security.md says.

**Tests.** `test_a_shared_home_opens_only_the_blobs_that_answers_are_made_from` and `test_what_0_6_left_open_is_closed`.
