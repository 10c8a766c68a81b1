# `plan` is a third under a measured night, and does not warn (au8, open)

**Found by** [an outside reading of the promises](../settling-the-promises.md): P111.

**How it shows.** For 4 B edges on 60 machines with fast links it gives 170 s at a slowness of 1, and the night took 256 s. That was version 0.3, on cores whose slowness is not recorded.

**The cause.** `plan` was fitted anew, and that night left `benchmarks/runs.csv`, with two others that it still meets: 358 s for 297 and for 342. That file has no continued night and no refresh.

**The fix.** None was tried.

**The test** is the expected failure `test_plan_is_within_25_percent_of_the_night_of_4_b_edges_or_warns`.
