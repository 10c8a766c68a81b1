# A standby that missed the upgrade deleted the current run (tc5)

**Found by** an outside test of the operator's tools.

**How it showed.** A coordinator came back with 0.4. Within 20 s of the leader's death, the current refresh had lost its vectors.

**The cause.** Nothing kept it from leading, and its retention knows nothing of shared blobs.

**The fix.** That of [op15](op15-an-old-client-deleted-from-upgraded-stores.md): 0.4 can neither commit nor delete in an upgraded cluster.

**The test** is in `test_older_clients.py`.
