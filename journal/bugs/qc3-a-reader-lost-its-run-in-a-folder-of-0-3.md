# qc3: an upgraded reader loses its run in a folder of 0.3 (open)

**Who found it.** An outside test of shared folders, restores and upgrades.

**How it showed.** The readers were upgraded first, and 0.3 made three more nights. A live reader got `BlobLostError`.

**Cause.** A reader leaves the SQLite file as it is, so as to shut nobody out. It keeps its run by a mark, and 0.3 knows no marks.

**Why it is open.** A fix of 30 lines was built: the reader writes a lease and a hold into the SQLite file, as 0.3 does, and renews them. In the original case it read all 500 vectors after three more nights. It was not kept, since it risks the catalog to save a reader from an error. This version's readers may be on other machines. SQLite's write-ahead log is safe only on one, and that file's leases go by one machine's monotonic clock. Nothing in the folder tells a reader that it is on the machine of 0.3. A reader that is paused in its write would also stop those nights and the move. Neither harm was reproduced, for lack of a shared mount and of time.

To move the catalog would stop the nights of 0.3. To refuse the reader would leave an old folder unreadable until someone writes to it. The upgrade steps say to stop those nights first.

**Test.** `test_a_reader_holds_its_run_where_0_3_looks`, which is expected to fail.

**Since 0.6,** [one upgrade](../one-upgrade.md) settles this.
