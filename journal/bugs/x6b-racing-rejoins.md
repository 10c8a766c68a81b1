# x6b: a rejoining member could remove a voter

**Who found it.** Someone who was mending or attacking the fixes near it. Who it was is not recorded.

**How it showed.** Two of five members were restarted together, 61 times. Four times a running etcd ended with exit code 0, as one does that has been removed. Another run had logged tracebacks. All recovered.

**The cause.** A member listed a learner, asked its owner, and removed it if that was no longer catching up, which is also true of one that has just been promoted.
Also, a request to join that is granted late left it no free slot, and it took any learner in the answer for its own.

**The fix.** It lists the members again after asking. In the other two cases it starts again, and says why.

**The test.** `tests/cluster/test_racing_rejoins.py`. After the fix, no etcd ended so in 70 such restarts.

**The cost.** None.
