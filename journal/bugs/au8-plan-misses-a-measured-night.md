# `plan` is a third under a measured night, and does not warn (au8)

**Found by** [an outside reading of the promises](../settling-the-promises.md): P111.

**How it shows.** For 4 B edges on 60 machines with fast links it gives 170 s at a slowness of 1, and the night took 256 s. That was version 0.3, on cores whose slowness is not recorded.

**The cause.** `plan` was fitted anew, and that night left `benchmarks/runs.csv`, with two others that it still meets: 358 s for 297 and for 342. That file has no continued night and no refresh.

**The fix.** `plan` is [fitted to this version's nights](../the-estimate.md#fitted-to-version-06), continued ones included. For that night of 0.3 it is still far off, now on the high side, and warns that no such fleet was measured.

**The test** is `test_plan_is_within_25_percent_of_the_night_of_4_b_edges_or_warns`.
