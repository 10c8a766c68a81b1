# op1: one `run` of 0.4 deleted the current refresh's vectors

**Who found it.** An outside test of the operator's tools, at 9a4aec29.

**How it showed.** After a night and three refreshes in an upgraded folder, a job that still had 0.4 ran. The current run then raised `BlobLostError`.

**Cause.** 0.4 knows nothing of shared blobs, and sweeps the space of every erased run. Nothing kept it from leading in that home.

**Fix.** [Older releases are now shut out](../keeping-older-releases-out.md) before the first change to a catalog or its blobs.

**Cost.** Six small objects in each log. Older readers fail too, so they are upgraded first.

**Test.** `test_the_first_change_shuts_every_older_release_out` and the others in `tests/home/test_older_releases.py`, which run the real releases.
