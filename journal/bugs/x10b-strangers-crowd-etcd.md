# x10b: strangers crowded etcd's ports

**Who found it.** Someone who was mending or attacking the fixes near it. Who it was is not recorded.

**How it showed.** The members had 1,024 descriptors each, and 1,500 strangers at each one's port called again whenever they were dropped. At the clients' ports, commits
took 8 to 19 s or failed, and one etcd ended. At the peers' ports nothing showed at first, but none of the three answered there again, even after the strangers had left.

**The cause.** etcd 3.4 accepts any number of unfinished handshakes, and has no flag against that. Out of descriptors, it stops accepting peers for good.

**What failed.** The supervisor borrowed etcd's sockets with `pidfd_getfd`, and shut those that had been idle for 10 s. Strangers refill the places faster than any such look,
and containers may forbid the call.

**The fix.** etcd listens on loopback, and `membership/door.py` has its ports. It passes bytes on without decrypting them, so callers and members of 0.3 notice nothing.
A caller is a stranger until etcd has said more than its half of the handshake. Strangers get a sixth of the descriptors, or 2,048, and the oldest makes room after a tenth of a second.
It is a process of its own, because readers can keep the supervisor's threads busy. If it dies, the member starts again.

With the same crowd, on a busy machine, no commit failed and no etcd ended. A new client's commit and read took 1.7 s, and 5.6 s if each stranger also began a handshake.

**A busy member still shut everyone out.** With all nodes and the crowd on one core, etcd took over a tenth of a second to greet. So each caller was dropped first, etcd greeted only those who had gone, and nobody got in for a minute, in two tries of two.
Now nobody is dropped between a whole hello and etcd's greeting, and the stay then grows by twice that wait. The same scene took about 4 s, and passed four times of four.

**The tests.** `tests/cluster/test_idle_callers.py`.

**The cost.** One more process on a member's machine. A commit and a read took 22 ms and not 17, and 105 ms and not 96 if it was a lasting one, on that busy machine.
Sixteen writers made 310 commits a second and not 350. A rejoin with 120 MB took 4 s either way. A connection takes two descriptors there. etcd's log names loopback as every caller's address.
A user on the member's own machine can still crowd etcd's ports on loopback. Unix sockets would prevent that, but a data folder that holds one cannot be copied by every tool.

**A slow return after a pause.** On a very busy machine, a member once took 70 s to serve after its etcd was woken. We could not put that down to the door. With three nodes and six busy loops on two cores,
a leader or a follower served 1 to 6 s after pauses of 15 to 100 s. With a run and 14 busy loops on a single core it took 28 s, in one trial. A run also got through while the leader's door alone was paused.
