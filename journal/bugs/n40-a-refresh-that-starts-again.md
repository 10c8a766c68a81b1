# n40: a refresh that starts again as a full night may lose as many nodes as full nights do (open)

**Who found it.** A tester of the fixes.

**How it showed.** Full nights lost half of the visitors, and refreshes none. A refresh had so many wrong ids that over a tenth of its nodes were new. It started again as a full night, and became current.

**The cause.** It is then compared with the full nights.

**What we tried.** We went on judging a run that had started again as a refresh. That held the wreck.
But it also held a sound refresh that moved the window after a missed full night, and brought many new visitors. That one becomes current today. So it is left out.

**The test.** `test_a_refresh_may_not_lose_as_many_nodes_as_a_full_night_by_starting_again` is expected to fail.
