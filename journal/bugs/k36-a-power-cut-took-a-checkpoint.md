# K36: on bare machines, a power cut could take a checkpoint

**Who found it.** A reading of the project's own records.

**How it showed.** It was never seen. The promise had no such exception, but the guide did.

**Cause.** Checkpoints are scratch, which is not synced.

**Fix.** A store syncs them.

**Cost.** They always reach the disk, at up to 27 bytes an edge.

**Test.** `test_a_store_syncs_a_checkpoint`.
