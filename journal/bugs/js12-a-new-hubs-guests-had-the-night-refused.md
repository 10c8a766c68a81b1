# js12: a hub that appeared overnight had a sound night refused

**Who found it.** An outside test of the limits of size.

**How it showed.** Partitions that held only the guests of one product failed all three attempts.

**Cause.** The hub was held out, so nothing held it. It wandered off with its 600 leaves, at a cosine of .9997 with them, and they counted as 600 witnesses of a turn.

**Fix.** The leaves of a hub that has no place from the frame or from last night are no witnesses. Counting the leaves of every hub as one was tried first, and let a crowd that was rotated away from its anchored hubs pass.

**Cost.** One more count of a partition's arcs.

**Test.** `test_a_hub_that_gains_a_crowd_of_guests_overnight_is_not_refused`.
