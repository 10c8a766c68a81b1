# Checking zones, spot machines, tables and the server from outside

**The problem.** The [outside check](../tests/outside/README.md) knew no zone, notice, table or server, and none of its refreshes was small enough to share its night's blobs.
Someone who wrote none of that code listed the promises, extended the recorder, and recorded.

## The promises

[The list](../tests/outside/PROMISES.md) gained P139 to P158, and the checker nine rules. `doctor.py`'s 75 forgeries are all caught on seed 13's record.
Every new scene is an option, so seeds 0 to 5 have the faults, limits and workloads that they had.

P133 is weaker than it was: an erased person now leaves the cache with the next full night, and not with a refresh. So a lake's record ends with a full night before the disks are searched.

Exports now name their run, so no export has a calm run's bytes. The calm runs have IDs of the same length, and the comparison masks only that ID.

## Every record

The machine has 32 virtual cores, and its load was 130 to 310 for most of each record. A night took 30 to 45 s, in place of 12 to 15. Seeds 10 to 14 also had `--serve --deliveries`, and 11 and 12 `--refreshes`.
*Thin* means that `enough_evidence` was broken, since the record ended before some kind of request or fault had come.

| Commit | Seed, layout and faults | Faults | Runs | Calls | Rules broken, of 48 |
|---|---|---|---|---|---|
| 88e1460 | 10, `zones` | 3 | 10 | 14,198 | **`runs_get_through_one_fault`**, three times; **`smaller_exports_lose_nothing`**; thin |
| 88e1460 | 11, `spot` | 3 | 14 | 15,980 | **`readers_are_served`**; thin |
| ca38201 | 12, `copies`, with three members | 4 | 18 | 35,346 | **`readers_are_served`**, **`runs_get_through_one_fault`**, **`a_zone_takes_nothing_with_it`**; thin |
| ca38201 | 13, `four`, `--faults epochs` | 7 | 31 | 35,656 | None |
| e68e9f4 | 0, `split` | 12 | 33 | 6,804 | None |
| e68e9f4 | 1, `runbook` | 11 | 35 | 6,687 | None |
| e68e9f4 | 2, `apart` | 13 | 37 | 7,086 | None |
| e68e9f4 | 3, `three` | 11 | 30 | 6,593 | None |
| e68e9f4 | 4, `split` | 12 | 33 | 6,765 | None |
| e68e9f4 | 5, `runbook` | 11 | 34 | 6,420 | None |
| e68e9f4 | 10, `zones` | 4 | 12 | 11,845 | **`runs_get_through_one_fault`**, once; thin |
| e68e9f4 | 11, `spot` | 3 | 14 | 12,305 | Thin |
| e68e9f4 | 14, `four`, `--lake` | 5 | 16 | 14,957 | Thin |
| e68e9f4 | 15, `spot`: drains of one, half and all, and the loss of all | 4 | 17 | 3,309 | None |
| e68e9f4 | 12, `copies`, with six members | 4 | 18 | 21,517 | Thin |
| 6d40c4c | 6, `four`, `--stretch 2.4` | 6 | 18 | 3,149 | None |

No record shows a wrong answer, a stale read or lost data.

## What broke

**A wrong result was published (mended).** An earlier review's script for [a disputed result](bugs/d2-a-disputed-result.md) showed its bug again. Since 7074474, a duplicate that lost its race had 0.1 s to answer, so a wrong original was not contradicted.
The loser has 5 s again, whichever it is, and the script passes. A raced task may end that much later. The test that demanded the short wait became a second case of `test_nothing_is_made_from_the_first_result_of_a_race_while_the_other_may_contradict_it`, which fails without the fix.

**No new run got through the loss of the leader's zone in 120 s (seed 10, at both commits; not mended).** A standby led within about 10 s, and the night under way was published a minute after the loss. It had been submitted before, and does not count.
Then came a run that is cancelled, and bad input. In the first record's two other faults, the run that counts had done 266 and 282 of its 291 tasks.
A profile found that a silent zone costs `run` two waits of 2 s, and `cancel` about 3 s. The rest is likely the starved machine, but no record on a quiet one shows that. Both records stand as failures.

**Three catalog members stop if a zone and a witness's store are lost together (seed 12; not mended).** With `copies = 3` nothing was lost, and the catalog went on when empty machines came. zones.md now says so.
That layout was then given six members, as `cluster up --zones 3` has, so no later record has the scene with three.

The other failures were mistakes of the recorder:

- It wanted int8 times its scale to give the same bits, and that is up to two units of float32's last place off. It now allows a millionth.
- Two of its threads raced inside Typer.
- Its operator rested all through the loss of a zone and a disk.
- It blamed a zone for steps that a spoiled cache had repeated.

In the first record of seed 11, one node got a SIGKILL that no fault had sent. The machine's process IDs were wrapping every ten seconds, so another program may have killed by an old one.

## The earlier reviews' scripts

Of 179, 161 passed as they were at 88e1460, and four more once Ray was installed. One showed the bug above. Seven could not set their scenes, and passed once they were given new names for what had moved, or a `promote`. These six are left:

| Script | Why it does not pass | What holds its promise |
|---|---|---|
| g20 | It takes the current run's cached copy of the input for a leftover. No scratch was left, and two nights left one copy | `test_what_a_killed_driver_left_is_cleared_up_in_time_unless_another_has_taken_over` |
| r11, p2 | r11's relay leads to etcd, which clients no longer ask. p2 sees no packet as large as it expects of a commit | `test_a_command_whose_answer_is_lost_takes_effect_once`. It has the same verdict, but no real link |
| r13 | As r11 | `test_a_graph_is_stored_and_removed_whichever_answer_is_lost`, likewise |
| x6 | A plain restart no longer rejoins | `test_a_power_cut_during_a_restart_of_one_of_three_needs_no_operator_either`, `test_losing_a_disk_while_there_are_two_voters_loses_nothing` |
| x7 | Two machines of three wait after a common stop, which is a stated limit | `test_a_snapshot_of_a_stopped_machine_loses_nothing_when_the_late_member_boots` |

## Not checked

- Any record on a quiet machine, and seeds 0 to 5 on the last source, which differs in attributes' names and in filters.
- Drains, checkpoints and zones on Dask or Ray. On bare machines a storage node has a copy of all scratch, so these records ask little of a drain or a checkpoint.
- The approximate index, `--dimensions`, a stock list that changes, and losses beyond the promises. Tests alone hold those.
- `--dated`, `--harsh`, `--old` and `nights.py`. `lost_answers` of `--harsh` picks a commit by its size, as p2 does, and may no longer find one.
- Backups have no rule. One trial on a folder backed up under a run, killed restores, and reused a run ID after a restore. A server on that home gave each run's own vectors, in order, with no error.
