# In a large fleet, a saved partition was trained again (kn14)

**Found by** an outside test of what the limits admitted.

**How it showed.** With 32 workers in `cluster.toml`, one flipped bit in a catalog member let a paused worker train a partition that had been saved meanwhile.

**The cause.** From 32 workers on, a task took one member's word for its permit. That was [a shortcut for speed](../where-a-fleets-time-goes.md#permits), which every real fleet took.

**The fix.** The shortcut is removed, so every task asks a quorum.

**The cost.** 240 new processes that ask at once have their permits in 0.64 s (0.57 to 0.66), where it was 0.19 (0.18 to 0.21). Those are three alternating runs each of ba93399c and 9a4aec29, with four members on one idle machine of 32 cores.
On 240 real machines, before the shortcut, `train` took 8.4 s where its work took 2.5. No fleet has been timed since.

**The test** is `test_only_a_quorum_permits_a_partition_however_large_the_fleet`. It flips a bit in a real member, and needs no luck in timing. It replaces the test that required the shortcut.
