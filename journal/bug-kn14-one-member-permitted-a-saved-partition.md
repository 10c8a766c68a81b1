# In a large fleet, a saved partition was trained again (kn14)

**Found by** an outside test of what the limits admitted.

**How it showed.** With 32 workers in `cluster.toml`, one flipped bit in a catalog member let a paused worker train a partition that had been saved meanwhile.

**The cause.** From 32 workers on, a task took one member's word for its permit. That was [a shortcut for speed](where-a-fleets-time-goes.md#permits), which every real fleet took.

**The fix.** The shortcut is removed, so every task asks a quorum.

**The cost** is what the shortcut had gained: with 240 tasks at once, `train` took 8.4 s where its work took 2.5. A quorum answers about 150 tasks a second, which by arithmetic is under a minute for 8,192 partitions. No fleet has been timed since.

**The test** is `test_only_a_quorum_permits_a_partition_however_large_the_fleet`. It flips a bit in a real member, and needs no luck in timing. It replaces the test that required the shortcut.
