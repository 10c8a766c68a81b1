# A night was published with one copy of its list of files

**Who found it.** `test_lost_copies_are_repaired_and_too_few_stores_are_waited_for`, in a full run of the tests. On a busy machine its scene showed the bug in 10 of 16 tries, and in none of 12 after the fix.

**How it showed.** A store was wiped during the night. Right after publication `verify` missed one copy, which the leader made a few seconds later.

**Cause.** Since jh3's fix a complete night keeps its lists, but while it runs nobody repairs the list of files, since no task reads it.

**Fix.** The driver repairs the lists before it publishes. The test is unchanged.

**Still open.** Until then the list is not repaired, so two losses in one night can take both copies.
