# A catalog member went on from beneath its volume (st9)

**Found by** an outside test of the catalog and the stores.

**How it showed.** Each of four members was rebooted in turn, and its volume was mounted after its node had started. All were ready, with no warning. After the next restart the catalog did not come back, and a published run was gone.

**The causes.** Only stores waited for their volume, so a member joined anew on the bare mount point. After the mount, its etcd went on writing to the hidden files, while its marks went by path to the old disk, which so looked up to date.

**The fix** has two parts, of which the second alone keeps the data safe.

- A member whose folder is empty waits for a volume that `/etc/fstab` names, or on which the catalog says that it last ran. `cluster write-off` ends the second wait. A catalog that is being restored takes no write-off, so nobody waits then.
- While etcd runs, marks are written through a descriptor of its own folder. If the path leads to any other folder, the member answers nothing and starts again. Its witnesses then show that the disk is old.

**The cost** is one commit when a member first runs on a volume.

**The test** is `test_a_member_never_runs_beneath_its_volume`, with real mounts.
