# o12: workers could not read what lay on new stores

**Found by** a tester of the operator's tools.

**How it showed.** Three stores were added, and a run was started before any worker was restarted. It waited with `no sound copy`, though the blob had two.

**Cause.** The command and the leader wrote to the new stores, and a worker asked only those that it had known at its start. The leader found the copies, so nothing was trained again. But the run waited for the restart.

**Fix.** Before a client says that a blob cannot be read, it reads `cluster.toml` again, and asks any new stores. It does the same before it calls a blob surely lost, which the leader may otherwise have done by a file that was five seconds old.

**Test.** `test_workers_that_were_not_restarted_read_saved_partitions_from_added_stores`, `test_a_client_finds_a_blob_on_stores_that_were_added_since_it_began`.

**Cost.** A read that fails also reads the file. The worker's own copy must be edited, as the runbook says of every machine.
