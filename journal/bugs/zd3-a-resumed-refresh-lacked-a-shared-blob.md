# zd3: a resumed refresh was published without a blob that it shares

**Who found it.** An outside test of the fixes to stores and holds.

**How it showed.** It was killed just before its commit, and a blob of its night was then lost. The repeat exited 0, and readers got an error.

**Cause.** Only the last task looked for the shared blobs.

**Fix.** The driver looks too, just before it publishes. If one is surely lost, the run fails and can be resumed.

**Cost.** One more question to the stores about each shared blob.

**Test.** `test_a_resumed_refresh_is_not_published_without_a_blob_that_it_shares`.
