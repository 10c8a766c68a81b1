# One upgrade, which moves and mends

**The problem.** Seven open bugs came of old releases. Three needed a live 0.3 beside this version ([uc8](bugs/uc8-older-releases-got-past-the-fence.md), [qc3](bugs/qc3-a-reader-lost-its-run-in-a-folder-of-0-3.md), and a rolling upgrade in au4 and zb4). Three came of old *records* (rb8, yb4, qc4), which shutting out does not cure. Each had been patched where it showed: in the ledger, the exporter, the leader and the submission.

**The rule.** A home of 0.4 or earlier is refused until `graphquilt upgrade`. One of 0.5 is converted as it is read, and mended by the first write. The command is the same two steps, shutting out and mending, so a kill between them leaves what looks like a home of 0.5.

| Question | Options | Choice |
|---|---|---|
| Where to mend | In each command: there are a dozen, and the next would forget. In the ledger: it reads one record at a time, and two mends need all | A wrapper around the catalog, which every command gets from its home. It edits JSON, so today's models can drop old fields |
| How to know that it is done | By the format: a kill after the barrier would skip the mends. By looking each time: the hold on the next night would return after its `promote` | The key `mended`. It travels with every backup, so a restore needs no step of its own. A new catalog gets it with its identity |
| One projection (qc4) | A new manifest: receipts, completions and specs name the old one. The matrix in the record: 87 kB in every task's spec for a night | The record names another run's manifest, and retention keeps that run meanwhile |
| Rows that 0.3 rejected (yb4) | Counts of rows and nodes: their meaning changed between versions | Hold until one `promote`. The outside test below added the counts |
| The user's etcd (uc8) | Another prefix in `cluster.toml`: every machine needs the file, and the user's roles may not cover it | `catalog/` within the prefix. Clients follow by themselves, so 0.5 needs no command |
| A client's write during a rolling upgrade | Shutting out at once stops a leader of 0.5 in mid-run. Not shutting out lets it ignore what was written | It waits while the leader's claim states an older format |

**Raising the format was not enough to shut 0.5 out,** as [its entry](keeping-older-releases-out.md) had promised. Reading its code showed two ways in. Its `restore` reads only the pointers, and passes over the decoys that it knows, so five more lead it to a dead end. In a cluster its readers take a refused hold for a lack of rights, and read on, so the stores now refuse their reads. The first dead end began with a letter, and a folder lists only names that begin with a digit.

**Founding a catalog with its bolt showed a bug of 0.5.** A member took the bolt for a catalog that was still forming, since they share a key, and so did not wait for its volume. Every cluster with a leader had the bolt, and the test's had none.

**Left.** A run that 0.3 rolled back to the same input stays unmarked if it is over fifty runs old and has no open export, since 0.4 trimmed its list of runs. A plain `rollback` still asks for a name there.

## Tests that were replaced

| Gone | Its successor |
|---|---|
| `test_the_first_change_shuts_every_older_release_out` | `test_the_upgrade_shuts_every_older_release_out`, and `test_the_first_change_shuts_out_the_readers_writers_and_deleters_of_0_5` |
| `test_cluster_up_upgrades_a_cluster_of_an_earlier_version`, and the one for bare machines | `test_a_stopped_cluster_of_an_earlier_version_is_upgraded_whole`, `test_machines_of_an_earlier_version_wait_for_the_upgrade_and_may_gain_a_member` |
| `test_the_older_release_is_shut_out_only_once_the_members_have_been_upgraded` | `test_0_5_is_shut_out_only_once_the_members_have_been_upgraded_and_then_reads_nothing`, with every node of the real release |
| `test_a_night_does_not_write_the_export_of_a_run_that_0_3_rolled_back` | `test_a_retry_exports_no_run_that_0_3_rolled_back_to_the_same_input`, in which the real 0.3 leaves both kinds of rollback, and a night comes first |
| `test_a_leader_clears_the_current_run_if_an_earlier_version_returned_to_it` | `test_a_run_that_0_3_returned_to_is_no_longer_rolled_back` |
| Four in `test_catalogs_of_0_3.py` of reading or writing an unmoved catalog, and the reads in three more | `test_readers_and_writers_leave_the_catalog_to_the_old_version_until_the_upgrade`. The rest there give the command in place of a first write |
| Two of readers and gateways of 0.4 beside this version's | `test_a_cluster_with_refreshes_and_a_stored_graph_opens_whole_and_is_continued`, which sees such a cluster refused |

The tests that readers shut nobody out, and that a driver is left to end, now use a home of 0.5. A reader that gives no proof for another's hold is now refused, where it was ignored for the sake of 0.4. The hand-made request of `test_a_sweep_whose_sender_is_paused_halfway_takes_nothing_of_the_next_epoch` now states its format, as every client does: a new catalog has one from its founding, so the request was refused as 0.4's before it could be paused.

## Tried by an outside test

It gave ten commands of the real 0.5, `restore` and `adopt` among them, to a folder that this version had written: each failed and changed no byte. It killed `upgrade` on a bucket at every fourth write, and seven times on a cluster of 0.4, and repeated it. It gave it while a night of 0.4 ran, which was left to publish. It restored a `backup` and a `cluster backup` of 0.4. Dated nights of 0.3, 0.4, late 0.4 and 0.5 were each continued by a night and a refresh, and none was held. An open reader of 0.5 kept its hold through two nights, and read its run whole.

| Found | Mended by |
|---|---|
| With the manifest of a run that lends its axes lost, every night failed one task again and again, and `verify --run` called the borrower sound | The blobs that give a run's axes count among its own. A night does without them, by the borrower's own axes, and says so |
| The successors of qc4's test proved little. They used the last build of 0.4, whose runs had the same axes all along | They use 0.4.0, and check that a run's own axes differ |
| Such late runs were lent axes for nothing. That refused a reduced export of changes, and one that 0.5 had begun | Only code versions up to 100 lack axes. An export of changes compares the matrices |
| qc4 stayed under the default `keep_runs = 2`, which deletes the run of 0.4 at once | A run that is gone may have been of 0.4, so a branch from another one takes the current run's axes. If they were the same, that costs one kept run, and an unfinished reduced export of the branch must begin again |
| yb4: the proof was wrong. 0.3 kept the counts of nodes and edges, and on two graphs this version counted the same. Its sketch of the edges differed on the typed one, so that is no use | A night of just that size is held for good, unless the current run has it too |

**What stays of yb4.** Of a run that 0.3 had deleted there is only a hash of its files, so the one safe default would be to hold every night for ever.
A second reader found that this holds, since 0.3's `PastRun` has nothing else of the input. The excuse for a size that the current run has too did not: that is just the size of the rejected night's correction.
Such a night is now held too. A graph of a fixed size takes a second `promote`, which ends the check for that size. The kept run's signatures might tell even then, and were not tried.
Another reader checked both parts. The proof for a deleted run holds. For a kept one there is none, since its blobs do tell its rows from others, so that part became a known issue again.
Those blobs turned out to tell less than that. The signatures of 0.3 leave out the edges that it reserved, so equal rows differ by more than a small correction does, and a graph of a fixed size may well have fixed keys.
So the size now stays in doubt for as long as the rejected run is kept, at the cost of a `promote` on each such night. Once it has gone, the choice is that of a run which 0.3 had deleted: hold such a graph for ever, or go by two promotions.
Two promotions were chosen at first, and let the rejected rows pass. The size now stays in doubt for good: it costs only a graph that has exactly that many nodes and edges on every night.

**The other replaced tests** of shutting out are as strict. Two in `test_order.py` forged records of 0.3 in a current home. They now upgrade it, and assert the same.

**Outside the package** stay `cluster/upgrades.py`, which starts nodes and so lies above it, and two guards of the ledger that a mend cannot replace without rewriting every checksum of 0.4.

**A second reader checked** the new tests of projections, which are stricter. They had dropped one assertion, that all runs of late 0.4 have one projection, and it is back.
