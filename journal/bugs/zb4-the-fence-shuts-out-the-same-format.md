# Upgraded members shut 0.5.0 out of etcd (zb4)

**Found by** an outside test of a rolling upgrade from 0.5.0.

**How it shows.** With two members upgraded, `cluster backup` of 0.5.0 exits 1, and its `cluster restore` is refused. An emptied member of 0.5.0 was once seen not to join until it was upgraded.

**The cause.** A member's proxy hangs up on callers that do not offer `graphquilt-heeds-the-bolt`, once the catalog states a format. 0.5.0 has stated format 5 already, and offers no such protocol, so its handshake is like that of 0.3.

**It stays open, and no fix was built.** Fencing only from a new format on would shut 0.5.0 out of every home, and leave etcd open to 0.3 until then. The changelog says which machines to upgrade first.

**The test** is the expected failure `test_a_format_that_an_earlier_build_stated_raises_no_fence`.

**Since 0.6,** [one upgrade](../one-upgrade.md) settles this.
