# vc6: a killed table's scratch stalled the night on a full disk

**Who found it.** An outside test of the operator's tools.

**How it showed.** Neither the night nor `adopt --delete-unknown` freed it.

**Cause.** Since holds last a day, only those of uploads and snapshots were ended for their room.

**Fix.** So are those of tables.

**Cost.** A table that was only paused must then be repeated.

**Test.** `test_a_killed_tables_scratch_is_freed_for_its_room`.
