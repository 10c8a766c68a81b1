# f9: a copy of a cluster's disks joins the live catalog (open)

**Who found it.** Two testers of the fixes to the catalog's members.

**How it shows.** A home was copied, given new hosts in its `cluster.toml`, and started beside the live cluster. The live members crashed, stalled or had their disks set aside in eight tries of nine.
In two, with one live machine down, `graphs --remove` in the copy removed the graph from the original.

**The cause.** The copied etcds keep their identities and the live peers' addresses, so they join the live Raft group as doubles. [o2](bug-o2-members-that-moved-together.md)'s correction of moved hosts then rewrites the live list,
without asking whether the member still runs at its old address. The tester's script also exits 1 on 3bd8dba, three times of three, and an etcd crashed in one of those.

**What was tried.** Nothing yet. A member whose disk names other addresses than `cluster.toml` could ask whether its own name still answers there, or a quorum that has not moved, and wait if so.

**The test.** `test_a_copy_of_the_catalogs_disks_at_other_addresses_leaves_the_live_one_alone` is expected to fail. The bug is a race, so a pass does not fail CI.
