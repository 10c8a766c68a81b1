# A frame that went wrong once got its run refused (au7)

**Found by** [an outside reading of the promises](../settling-the-promises.md): P97.

**How it shows.** With one piece of the last round spoilt once, the run was refused before any partition was trained. No sound frame is known to be refused.

**The cause.** A partition is retrained, and a frame is not. Where there are several machines, a second must agree with the refusal. To refuse is safe, but so is another try.

**The fix.** A round that fails its check is computed once more in the same task. A sound one has the same bits on either try.

**The test** is `test_a_frame_that_goes_wrong_once_is_made_again`.
