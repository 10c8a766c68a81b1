# c7: after a fresh night, a backfill became current

**Found by** a tester of the clients and connectors.

**How it showed.** Nights 1, 3 and 4 had no times, and night 5 was run with `--fresh`. Night 2, in new files, then replaced it. Without `--fresh` it was held.

**Cause.** [The test for a backfill](r24-a-backfill-became-current.md) forgot every night before a fresh or a promoted one, since that one may itself have gone back in time.

**Fix.** They are forgotten only if its edges do not move on from the two before it. Its own changes count too, unless they raise a concern: the night after a wreck may undo them.

**Test.** `test_a_backfill_is_known_after_a_fresh_night_that_moved_on` and `..._a_promoted_night_that_moved_on`.

**Cost.** None is known.

**Still open.** If the edges change too little to show that the fresh night moved on, or only one night came before it, the home knows as little as one that has just begun.
Edges without times have no direction: night 1, a fresh night 3 and a backfill of 2 look just like night 3, a fresh return to 1 and a sound night 2.
`test_a_backfill_is_known_after_a_fresh_night_that_followed_only_one` is expected to fail.
