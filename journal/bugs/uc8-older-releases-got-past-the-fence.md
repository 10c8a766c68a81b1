# uc8: older releases got past the fence

**Who found it.** An outside test of [the barrier](../keeping-older-releases-out.md) found the first way. The other two were read from the code.

| The way | Its cause | The fix |
|---|---|---|
| `restore` of 0.4 switched an upgraded home to a generation with no barrier | It reads only its target's pointers and fences | It stops at a generation with several successors and no fence. So each writer leaves three decoy pointers, of which one may be lost. A single decoy would have let it confirm a restore that nobody reads |
| Its `cluster restore` | Members took any node's steps | The restore's token states its format, and a member refuses a lower one before it halts. A new field would have been refused by older members |
| 0.2 and 0.3 committed to etcd | They call it directly, and expect no key of ours | Our TLS handshakes offer one more protocol name, which is in the clear. Once a member has seen the key `format`, its proxy hangs up on any caller without that name, on open connections too |

Another CA for etcd was rejected: it would take a restart of every member at the moment of the bolt. The protocol name guards against forgotten jobs, and is no secret.

**Still open.** An etcd of the user's own has no proxy of ours, so only its owner can turn a client of 0.3 away. Ours does so from each member's first checkup after the bolt, and a member that still runs 0.4 does not.

**Cost.** One listing before a process's first write, and one read in each checkup. Late 0.4 now calls the fence damaged, which is a poor message. So do the builds of 0.5 from before this fix. `cluster backup` of 0.4 fails after the bolt.

**Tests,** with the real releases: `test_the_restore_of_0_4_does_not_switch_an_upgraded_home`, `test_the_cluster_restore_of_0_4_halts_no_member`, `test_a_client_that_calls_etcd_itself_commits_nothing_after_the_bolt`.

**Since 0.6,** [one upgrade](../one-upgrade.md) settles this.
