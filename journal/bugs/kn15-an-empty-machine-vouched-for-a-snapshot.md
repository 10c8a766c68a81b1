# On three machines, an empty one vouched for a snapshot (kn15)

**Found by** an outside test of what the limits admitted.

**How it showed.** C was down while A and B published a night. A then came back from a snapshot of its volume, and B came back empty. The catalog went on within seconds, without that night.

**The cause.** A member started from its disk whenever both others answered, whatever they knew.

**The proof that this could not be mended was wrong.** It said that the same disks are left by a single loss, that of B, after which the others must go on.
But after a single loss A is still running, and knows that it wrote its own mark. A disk goes back only with a restart, which A can see. That is a second fault, so A may wait.

**The fix.** With three machines in all, another member vouches for a restarted one only if it still has a mark of that member.

**The test found a second hole.** If C was only paused, it tells the empty B of its own marks when it wakes. `cluster restore` counted any machine with any mark as a witness of every member, and so dropped the commit without `--accept-loss`. It now asks the same question as a start does.

**The cost.** If one of three machines loses its disk, and another restarts before it has run without that one for five seconds, the catalog waits for that disk, or for `cluster restore --accept-loss`. An empty machine no longer ends that wait. That caused [ud1](ud1-a-replaced-machine-stopped-three.md). Four members are not affected.
The other option was to have `cluster init` refuse this layout, which would have left existing clusters as they were.

**The test** is `test_an_empty_machine_does_not_vouch_for_a_snapshot`.
