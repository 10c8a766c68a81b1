# The cache took the room that published blobs needed (ta2)

**Found by** an outside test of repairs on nearly full disks.

**How it showed.** One store of three was lost. The others had half as much room again as its published blobs needed, but 12 of 20 stayed on one copy. Four fifths of the room went to the cache.

**The cause.** What cannot be made again was sorted first, but then cut into rounds of 64 GiB, within which the order was lost. The cache's copies of input files were not told from published blobs at all.

**The fix.** The two kinds share no round, and the leader's inventory says which blobs only a cache names. A cache that already has its room does not yet give it up.

**The test** is `test_published_blobs_have_their_copies_before_any_time_or_room_goes_to_others`.
