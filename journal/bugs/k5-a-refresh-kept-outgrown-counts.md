# K5: a refresh lifted best sellers by their share of an outgrown count

**Found by** an outside reading of the code. The records name a bug in the bias, without its trigger, and this may be it.

**How it showed.** After a refresh had grown a relation from 66,000 edges to 86,000, its best sellers' new degrees were still divided by 66,000.

**Cause.** A refresh kept its base's ranking, whatever had happened to the counts in it.

**Fix.** It reckons every bias anew if a count that lifts best sellers has moved by over an eighth.

**Test.** `test_a_refresh_does_not_lift_best_sellers_by_their_share_of_an_outgrown_count`.

**Cost.** Such a refresh is scored, and shares no blobs.
