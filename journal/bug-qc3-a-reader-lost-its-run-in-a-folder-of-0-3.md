# qc3: an upgraded reader loses its run in a folder of 0.3 (open)

**Who found it.** An outside test of shared folders, restores and upgrades.

**How it showed.** The readers were upgraded first, and 0.3 made three more nights. A live reader got `BlobLostError`.

**Cause.** A reader leaves the SQLite file as it is, so as to shut nobody out. It keeps its run by a mark, and 0.3 knows no marks.

**Why it is open.** It was found late, and no fix was built. Three were weighed. To move the catalog would stop the nights of 0.3. To refuse the reader would leave an old folder unreadable until someone writes to it. Left to try: hold the run in the SQLite file, as 0.3 does, which brings its leases and its locks back. The upgrade steps now say to stop those nights first.

**Test.** `test_a_reader_holds_its_run_where_0_3_looks`, which is expected to fail.
