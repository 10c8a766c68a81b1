# wb1: a write-off gave up a blob that another store still had

**Who found it.** An outside test of the fixes to write-offs.

**How it showed.** That store gave I/O errors during the write-off, and was then stopped to be mended. The night went on without the blob.

**Cause.** The write-off took an unreadable copy for a hopeless one at once.

**Fix.** It does not. Such a copy gets its 15 minutes, as elsewhere.

**Cost.** None.

**Test.** `test_a_write_off_spares_a_blob_whose_other_copy_is_only_unreadable`.
