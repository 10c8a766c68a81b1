# s15: one slow disk held up every repair

**Who found it.** The outside review of 3bd8dba.

**How it showed.** With one store taking 1 s for each `stat`, nothing of a lost store was copied in 100 s.

**The cause.** Any byte counted as progress, so a store that trickled was never late. The check before publication uses the same audit.

**The fix.** In a shallow audit, stores that give fewer than a hundred answers a second are late. A repair first copies what it has found, and only then waits for slow stores, about the blobs that it has not.

**The test.** `test_a_disk_that_trickles_its_answers_holds_up_no_repair`.

**The cost.** Such a store's blobs are copied elsewhere, as if it were away.
