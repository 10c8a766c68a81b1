# Five members stop while two are down (au1, open)

**Found by** [an outside reading of the promises](../settling-the-promises.md): P10.

**How it shows.** Their quorum is four, where it was three. Nothing confirmed is lost meanwhile.

**The cause.** Two quorums must share two members, so that one may have gone back. For five machines in all that is the proof of x7 again. With other machines it proves nothing: witnesses could stand in for the second member, as they do for three.

**The fix.** None was tried.

**The test** is the expected failure `test_five_members_with_stores_apart_go_on_without_two`.
