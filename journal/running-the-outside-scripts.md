# Running the outside scripts against the new night

**The problem.** Outside tests have left a script for each bug that they found, which drives the command with real processes. This version replaced the refresh, the write-off,
the rolling upgrade from 0.4 and the quorum of three. Our own tests were rewritten along with those designs, so they could not show that an old bug had come back.

**The method.** Each script ran once against a831d925, in a loopback network of its own, on a machine of 32 cores at a load of 60 to 200. Ray's head was told that it has no provider, so that it asks no metadata address.
Where a script could not set its scene, we changed a copy as little as we could, or else named the test that holds its promise.

| Scripts | |
|---|---|
| Held | 279 |
| Showed a bug | 4 |
| Fail for what was decided since | 6 |
| Held only as a changed copy, or at a second try | 18 |
| Have lost their scene | 26 |
| Not run | 3 |
| All | 336 |

We ran no controls, so a script may hold because its fault no longer strikes. We found two such, below. Of the four stress scripts, sx1 and sx4 held on a later commit of the same day. sx2 times a night and sx3 needs twelve stores, so they were not run on so busy a machine.

## Bugs

| Id | What it showed | Now |
|---|---|---|
| op5 | **A loss.** A restore that dropped a step could not be undone once retention had passed | [Mended](bugs/op5-a-restored-catalog-deleted-a-later-refresh.md), and the script holds |
| pu2 | A known cost in stores that take one write a second to a name | [Mended](bugs/pu2-a-note-a-second.md), and the script holds |
| s13 | A removed graph stayed on a returned store for over the script's 130 s | **Not mended.** A copy that waited longer saw it go after 140 s. The leader gives retention at most a fiftieth of its time, so a pass of 3 s puts the next off for 150. That is our guess at the cause |
| s15 | With one of four stores lost and another taking 1 s for each `stat`, 16 blobs still had one copy after 100 s | **Not mended.** In a second run all 15 such blobs were of the cache, which can be made again. Probably they wait behind the third copies, which only the slow store can take |

## What was decided since

| Id | Why it fails | The test |
|---|---|---|
| kn10, kn16, x8 | [Three members must all answer](../docs/catalog.md) | `test_two_wait_after_a_power_cut_and_go_on_by_themselves_beside_an_empty_third` |
| kn29 | A night waits for lost published blobs until an operator [names them](losses-by-name.md) | `test_one_acceptance_frees_the_night_and_can_be_repeated` |
| s11 | The only blobs that keep a third copy are an upload's two confirmations, which belong on every store | `test_a_third_copy_is_removed_only_while_two_others_are_sound` |
| kn30 | [`12.0` among integer ids is 12](bugs/kn30-the-documents-differed-on-12.0.md) | `test_an_integer_may_be_spelled_in_any_exact_way` |

## A changed copy holds

| Id | The change |
|---|---|
| op11, op12, kn28 | It gives `graphquilt upgrade` |
| de9 | It gives `restore --is-whole` |
| x4, p1, p3 | It has four members. Three wait while one differs or is cut off |
| x9 | It reads through the gateway, where it had asked etcd |
| g1 | It passes over `last-commit` when it lists the log |
| g29 | It makes the shared folder itself, since a new home is private |
| hub_change | It promotes the night, which the checks now hold |
| m7, m8, d13, hung_task_stalls_embedded | It has the new name of a function, a module or a process |
| r19 | It no longer makes one folder twice, as it did once no setting was ignored |
| second_cluster | It waits for the sweep, with which its own listing had raced |
| u11 | None. The first time, stock Ray did not answer the script within 25 s, before any command of ours |

**Two scripts would hold without their fault,** since they look for processes by an old name and find none: one_sick_worker and hung_task_stalls_for_ever. Copies that insist on finding them hold.

## The scene is gone

| Id | Why | The test that holds its promise |
|---|---|---|
| kn18 | The step sets the noise aside, and keeps the night's digest. The script wants exit code 3 | `test_shuffled_rows_are_set_aside_and_reported_and_the_others_go_on` |
| st6 | A step has no stitch, and needs no cache | `test_a_night_that_has_lost_its_cache_still_takes_steps`, `test_a_cache_that_is_lost_in_mid_run_costs_no_saved_partition` |
| us10 | A step is listed with its night's date. Its ID is not misread | `test_minutes_are_never_taken_for_a_zone_or_dropped` |
| us12 | A step saves no partition at which to catch it | `test_a_step_is_refused_if_anything_has_moved_since_it_began` |
| ni12 | The section that had the hashes is gone | `test_erased_pairs_leave_no_record` |
| op1 | A home of 0.4 needs `upgrade` | `test_the_upgrade_shuts_every_older_release_out` |
| op15 | Likewise | `test_older_clients_neither_commit_nor_delete_even_after_a_restore` |
| op3, op4 | `accept-loss` has replaced the write-off of blobs, and four stores keep three copies | `test_one_acceptance_frees_the_night_and_can_be_repeated` |
| kn13 | Likewise | `test_an_accepted_loss_outlasts_whatever_becomes_of_the_other_stores` |
| kn15 | Three members commit nothing while one is down | `test_an_old_disk_and_an_empty_one_outvote_nobody` |
| x7 | Likewise | `test_a_snapshot_of_a_stopped_machine_loses_nothing_when_the_late_member_boots` |
| x15 | Likewise | `test_a_current_disk_that_lost_its_seal_votes_before_an_old_copy` |
| s1 | Three copies do not fit its disks | `test_a_plain_verify_covers_stored_graphs_and_the_snapshots_of_other_runs` |
| s5 | With three copies, no two stores have a blob alone | `test_a_store_that_cannot_open_a_file_does_not_say_that_it_is_lost` |
| s10 | It takes a third copy for one too many. The count stayed the same over three scrubs | `test_a_failing_disk_has_each_of_its_copies_replaced_just_once` |
| s2 | The upload ended before the script's last step, since its lease on a file lasts only 45 s | `test_an_upload_writes_again_what_was_lost_while_it_ran` |
| s3 | Its first probe was repaired. `cancel` then exits 1, as it must while the workers are paused | `test_partitions_that_a_run_saves_with_no_change_to_its_record_are_repaired` |
| g18 | It copies the log back between its cases, which is now refused | `test_any_one_object_can_be_lost` |
| g20 | A run keeps two lists in its snapshot's space. No scratch and no directions were left | `test_repeating_the_command_clears_what_a_driver_that_died_after_publishing_left` |
| dr2 | It looks for the writers by an old name | `test_an_export_ends_without_its_paused_writers` |
| r11, r13, p2 | Clients no longer call etcd, and a rollback is smaller than the packet that p2 waits for | `test_commands_whose_answers_are_lost_on_a_real_link_take_effect_once` |
| x14 | It asks etcd itself, and gets no answer | `test_a_renewal_does_not_rest_on_a_member_that_has_stalled` |
| x6 | A plain restart no longer reaches its crash point | `test_losing_a_disk_while_there_are_two_voters_loses_nothing` |

## Not run

Each points the command at an address that it does not serve itself.

| Id | The test |
|---|---|
| x12 | `test_a_url_with_a_secret_is_refused_before_anything_names_it` |
| r21 | `test_doubled_slashes_in_a_url_count_as_one_and_dots_are_refused` |
| empty_s3_url | `test_other_urls_are_refused` |

## Dask and Ray

Ray's 21 tests passed at a831d925, on Ray 2.61. The oldest releases of Dask and Ray were not tried.

[A week](../tests/engines/test_a_week.py) of all four kinds of output, `follow`, a pin, an erasure and two killed drivers gives the same digests and the same files on Dask, on Ray and embedded.
It showed that a killed `run` keeps its run in a bucket for `hold_hours`, as a killed reader does, which delays an erasure.

**`erase --status` could wrongly say finished.** If a driver was killed and the later nights ran elsewhere, its workers still had the ids. There were two ways to know of them:

| Option | |
|---|---|
| Keep each run's list of workers beyond its record | It misses tables and published runs, and spot machines would never leave it |
| **Look for a driver's directions in the home** | Chosen. A driver deletes them as it clears its workers, so any that remain are of one that is at work or was killed |

The next driver deletes those too, even if it is on another scheduler. [The page on erasing](../docs/erasing.md#what-is-left) says so.
