# s7: `verify` and the scrub checked the page cache

**Who found it.** The outside review of 3bd8dba.

**How it showed.** `verify` called a run sound after reading none of it from the disks.

**The cause.** The files were hashed through the cache, which the scrub itself kept warm.

**The fix.** Precious blobs are hashed with `O_DIRECT`, which also leaves the readers' cache alone. A file system that refuses it is read as before. The scrub is paced by bytes (p4).

**The test.** `test_a_deep_audit_reads_the_disk_and_not_the_cache`.

**The cost.** `verify` and the scrub go at the disks' speed.
