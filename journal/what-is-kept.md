# What can be opened is kept

**The problem.** Retention, repair, `verify` and `backup` each had an idea of what a home keeps. Steps counted as a cache, since a follower can make them again. But it makes only the current night's, and under other IDs. A night's lists were known to retention alone. Outside tests lost both by following the runbook (jo1, jo6, jo8, jo13, jo17, jh3).

**The rule.** `storage/kinds.py` gives each kind of blob its copies and its maker. `Inventory` lists all that the catalog leads to, and whatever has no maker must be there. A step leaves its night's line only with the night.

| Option | Why not |
|---|---|
| Forget a step that has lost a blob, so that `verify` passes once the follower has caught up | That is what hid these losses. An old disk may also bring the blob back |
| Let the follower's remake excuse the loss for `backup` | Nobody accepted it, and a loader may still need that step |
| Keep the steps' rows for as long as their night, so that a rollback needs no new line | They hold the input, which an erasure must be able to get rid of |
| Have `verify` fail for any cache that is missing | A backup has none, nor has a cluster whose catalog went back a night. So a cache counts if its index is there |

**Cost.** After a step is lost, `verify` fails and `backup` needs `--allow-missing` until retention takes that night. The same holds for a list that a home of 0.6 has lost already.
