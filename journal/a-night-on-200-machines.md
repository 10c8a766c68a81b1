# A night on 200 machines

**The questions for real machines.** One machine counts requests and bytes, but its nodes share cores and send over loopback. It cannot say:

1. Where do a task's process, a store and the driver spend their time when each of 200 machines has one core?
2. Does a calm night gain from leaving out the shares by speed, from two slots for a core, or from equal priorities for a task and its store?
3. How long does the third night take after the changes, beside f82213be on the same machines?

The tails [showed on 240 machines and not on 120](where-a-fleets-time-goes.md), so 200 are the fewest that answer these.
