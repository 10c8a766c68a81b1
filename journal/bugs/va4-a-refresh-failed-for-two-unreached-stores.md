# A refresh failed for two unreached stores (va4)

**Found by** an outside test of a cluster under faults.

**How it showed.** The leader could not reach the two stores with the cache's index. The refresh failed after its last task.

**The cause, the fix and the test** are those of [st6](st6-a-refresh-could-not-end-without-the-cache.md). An index that is out of reach counts as lost.
