# A store's restart undid a write-off (kn13)

**Found by** an outside test of what the limits admitted.

**How it showed.** Two disks were lost and written off. A third store restarted, and the night waited again, for a write-off of that one.

**The cause.** The verdict on a blob was worked out afresh each time, from the list of disks. Each start of a store is listed as another disk, and none was dropped while any blob lacked a copy, which a lost one does for good.

**The fix.** `cluster write-off` now records its verdict in the catalog: a blob is *given up* if every disk that is still listed lacks it. Runs do without such a blob whenever no copy answers, and it keeps no disk listed.
The leader removes the record if a copy turns up, or no run keeps the blob. The command also says how many blobs are still waited for.

A note on the stores would have needed no new keys. But it goes with their disks, and could not be taken back from one that is away.

**The cost.** One commit for each hundred lost blobs, and one more read in the leader's pass. Earlier write-offs count as they did, and hold for good once they are repeated.

**The tests** are `test_a_write_off_outlasts_whatever_becomes_of_the_other_stores` and its neighbours.

## It came back for unreadable copies

After the fix of [wb1](wb1-a-write-off-took-an-unreadable-copy.md), a write-off recorded nothing of a blob whose last copy was unreadable, so any restart made the night wait again. A reading of that change gave the lead.

Now the record names the stores with such a copy. The blob counts as lost while those same stores show a damaged copy, and after its 15 minutes. If one is silent or has another disk, runs wait, and that disk stays listed.
The tests are `test_a_write_off_outlasts_restarts_though_the_other_copy_is_unreadable` and the one after it.
