# An older client's folder had no stamp (vc3)

**Found by** an outside test of upgrades.

**How it showed.** A client of late 0.4 queued a night with an export to a folder. An upgraded leader published it, and nobody wrote the export.

**The cause.** Workers demanded [a stamp](kn22-an-export-landed-on-a-workers-disk.md) that this client never gave. They left the export to it, and it was shut out by then.

**The fix.** A record with no stamp gets the rule of its own version: a worker takes any folder under that path, and the client looks for the mark.

**The test** is `test_an_export_that_an_earlier_version_recorded_is_finished`.
