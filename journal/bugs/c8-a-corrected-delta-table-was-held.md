# c8: a Delta table that was corrected in place was held as a backfill

**Found by** a tester of the clients and connectors.

**How it showed.** Half of last night's new rows were deleted from a Delta table without times, and the next run was held. The same correction of a Parquet file was published.

**Cause.** A correction may undo some of the current night only if it is made in place. A table's place includes its version, so no two versions had the same one. Iceberg shares that code.

**Fix.** The snapshot also records what was asked for. Two runs that both asked for a table's latest version are in one place. A run that names an older version is still held.

**Test.** `test_a_delta_table_is_corrected_in_place_by_its_latest_version`.

**Cost.** One more field in a snapshot's record.
