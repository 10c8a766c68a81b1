# x9: idle connections killed etcd

**Who found it.** The outside review of 3bd8dba.

**How it showed.** A stranger opened as many connections to a supervisor as it had descriptors. It could then not read its disk's seal, and killed a healthy etcd.

**Cause.** The supervisor accepted without limit, and a store did too. Any error in reading the seal counted as a changed disk.

**Fix.** `storage/handshakes.py` lets unfinished handshakes have a quarter of a process's descriptors, and at most 2,048. The oldest is dropped to make room. A lack of descriptors or memory no longer counts as a changed disk.

**Test.** `test_idle_strangers_use_up_no_ports_descriptors`, `test_a_lack_of_descriptors_is_no_changed_disk`.

**Cost.** A lock and a `getrlimit` for each connection. A node's handshake is dropped, and repeated, if 2,048 newer ones begin before it ends.

**Found later.** The fix paused for 10 ms after *any* failure to accept. A stranger can cause one by sending a byte and a reset, and a few hundred of those a second made every caller wait 11 s. It now pauses only for want of descriptors: `test_a_caller_who_leaves_abruptly_does_not_slow_the_supervisor`. And a *reader's* idle connections still took all of a supervisor's descriptors, so that it neither answered nor recorded heartbeats. Readers now have a third of them, and the oldest makes room: `test_readers_have_only_a_share_of_a_ports_descriptors`.
