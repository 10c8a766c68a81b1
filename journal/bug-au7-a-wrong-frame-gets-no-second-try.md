# A frame that goes wrong once gets its run refused (au7, open)

**Found by** [an outside reading of the promises](settling-the-promises.md): P97.

**How it shows.** With one piece of the last round spoilt once, the run was refused before any partition was trained. No sound frame is known to be refused.

**The cause.** A partition is retrained, and a frame is not. Where there are several machines, a second must agree with the refusal. To refuse is safe, but so is another try.

**The fix.** None was tried.

**The test** is the expected failure `test_a_frame_that_goes_wrong_once_is_made_again`.
