# n28: one wrecked full night among refreshes excused the next

**Who found it.** A tester of the nightly run.

**How it showed.** A home's second full night had wrong ids, and was promoted. Three sound refreshes followed. The third full night had the same wreck, and became current.

**The cause.** A full night may lose as many nodes as the other full nights did, since they may move a window. The wreck was the only other.

**The fix.** A run is no such peer if the current one has gone back to how things were before it. A window that has moved does not move back.

**The test.** `test_a_full_night_shows_what_the_next_may_lose_unless_its_refreshes_undo_it`.

**The cost.** If a relation's nodes take turns from day to day, a young home with refreshes may need one more `promote`.
