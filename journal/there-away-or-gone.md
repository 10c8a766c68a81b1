# There, away or gone

**The problem.** One error stood for a blob that no disk has and for one whose stores were silent. Each handler had to look at a field to tell them apart, and most did not. A store that waited for its volume answered like an empty one. So outages dropped steps, failed runs and gave readers another run (jh1, jh2, jh7, jh8, jh12, jh14).

**The rule.** `Blobs.locate` says where a blob is. It is *gone* if every store has answered from its listed disk, or an operator has accepted the loss. A read raises `BlobLostError` only then, and otherwise `BlobUnreachedError`, which is no subclass of it. Code that can make the blob again, or that keeps more when in doubt, catches their common base on purpose.

| Option | Why not |
|---|---|
| A store without its volume refuses reads | One miss would fail a whole request, and stores of 0.6 would go on as before during an upgrade |
| Tasks tell gone from away too | Thousands would ask every store and the catalog. They report what they missed, and the driver asks once |
| A night does without a part of the last one as soon as it is gone | That changes vectors, and a replaced disk may return. It still takes an operator |
| Wait for every store before the steps' rows count as freed | Retention deletes them when a night is left, so one dead store would stop the follower after each rollback. It goes on if too few stores are away to hide a saved blob. Readers keep the old steps meanwhile, so a wrong guess loses nothing |

**Cost.** While any store is silent, a blob that is really gone looks away, so whatever would do without it waits for that store or for `accept-loss`.
