# x13: any local user could read a store's blobs

**Who found it.** The outside review of 3bd8dba.

**How it showed.** Blobs were 0644, in folders of 0755.

**Cause.** The supervisor and the store kept the umask.

**Fix.** Both close their folder to others when they start, which mends old disks too. The umask is left alone, since workers write exports for others to read.

**Test.** `test_only_its_owner_can_read_a_stores_disk`, `test_other_users_can_neither_read_a_nodes_data_nor_prepare_what_dask_imports`.

**Cost.** A backup must run as the node's user, or as root.

**Found later.** On an old disk that had become read-only, the failed `chmod` kept the supervisor from starting any role: `test_a_disk_that_cannot_be_closed_to_others_is_still_served`.
