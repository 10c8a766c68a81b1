# o9: an upload counted copies on stores that had been taken out

**Found by** a tester of the operator's tools.

**How it showed.** Two stores were taken out in turn during a long upload, with `verify` passing in between. The upload exited with 0, and one of its blobs was on no store.

**Cause.** A writer counts its copies at the end, but it did so by the `cluster.toml` of its start, and the former stores still answered.

**Fix.** `secure` reads the file again first. What then lacks a copy is repaired, or written again. That covers `upload`, `synth` and a run's snapshot.

**Test.** `test_a_writer_counts_no_copy_on_a_store_that_was_taken_out_since_it_began`.

**Cost.** One more read of the file. The writer's own copy of it must be edited, as the runbook says of every machine.
