# Stores without their disks vouched for a snapshot (ud4)

**Found by** an outside test of the fix for [kn15](kn15-an-empty-machine-vouched-for-a-snapshot.md).

**How it showed.** Of three members, one was down while a run was published. After a power cut a second came back from a snapshot, and the volumes of the third and of the stores were late. `runs` exited 0 without that run.

**The cause.** Every store that answered counted as a witness, even with no mark of the member.

**The fix.** Such a store counts only if both other members still have their marks of it. Never counting it was tried first, and the test showed that the catalog then waited even once all three members were back.

**The cost.** With one member down and most witnesses replaced, a member that restarts waits for the one that is down.

**The test** is `test_stores_without_their_disks_do_not_vouch_for_a_snapshot`.

Silent stores were still done without if one member had run on: see [ud2](ud2-a-paused-member-vouched-for-a-snapshot.md).
