# A night was published with one copy of its list of files

**Who found it.** `test_lost_copies_are_repaired_and_too_few_stores_are_waited_for`, in a full run of the tests. On a busy machine its scene showed the bug in 10 of 16 tries, and in none of 12 after the fix.

**How it showed.** A store was wiped during the night. Right after publication `verify` missed one copy, which the leader made a few seconds later.

**Cause.** Since jh3's fix a complete night keeps its lists, but while it runs nobody repairs the list of files, since no task reads it.

**Fix.** At first the driver repaired the lists before it published. That left two losses in one night free to take both copies. Now they are secured, repaired and verified with the rest of the snapshot, and the driver does nothing for them.

**Test.** `test_an_unfinished_nights_list_of_files_is_verified_and_repaired`. The test that found it is unchanged.
