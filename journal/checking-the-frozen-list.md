# Checking the frozen list, while its bugs were fixed

[The list](../tests/outside/PROMISES.md) and [the outside recorder](../tests/outside/README.md) are now part of the project. The list has 19 additions, and says what holds each
of the 37 promises that had no rule. P15 cannot be checked on one machine. P13, P36, P76, P86 and P88 can only in part.

**No history after 3bd8dba lost data or gave a wrong answer. One fault still stops runs and readers, and did not before:** where three machines hold every role, a power cut
that one does not survive waits for `cluster resume`. That is the price of the fix for x7, and a known issue.

## The new requests and faults do catch the old bugs

These are on 3bd8dba, whose 14 earlier histories had lost nothing.

| History | Request or fault | What broke | The bug |
|---|---|---|---|
| `--harsh`, seed 200 | Two stores replaced under an upload | 7 of its 14 blobs had no copy | s2 |
| | I/O errors on every store | The night started from nothing | s5 |
| | A flipped bit in a member's record | The current run was deleted, and the history could go no further | x4 |
| `--harsh`, seed 201 | Lost answers | `rollback` and `promote` exited with 1 | r11 |
| | One upgraded worker | 16 saved partitions were trained again | d11 |
| | A flipped bit in `current` | Readers went back | x4 |
| | Stores replaced under a requeued run; an upgraded standby; I/O errors on one store | Nothing | |
| `--harsh`, seed 204 | The requeued run again, now seen by the leader before it had saved anything | 4 of 12 saved blobs had no copy, and the run never ended | s3 |
| `nights.py`, seed 1 | All seven stories | Each broke its rule. Night 15 had a cosine of .49 with the first, and .76 once turned back | m1, r1, r14, r4, r6, r8, g3, i1, g19 |

The reader that forks on a cluster caught nothing there, so r16 rests on its own test.

## The histories of the fixes

None was rerun on the same commit. *Plain* is the recorder as it was before the additions. The earlier checker was run on every record of a cluster too, and gave the same verdicts.

| Commit | History | Faults | Runs | What broke |
|---|---|---|---|---|
| b56ddcf | `--harsh`, seed 202 | 9 | 33 | `sound_nights_are_not_held`, 7 times (1) |
| b56ddcf | `--old`, seed 203, from 3bd8dba | 8 | 22 | The same, once (1) |
| bc11bdd | Seed 301, with faults chosen for leaders | 9 | 40 | `readers_are_served` (2) and `runs_get_through_one_fault` (3), under `blackhole:etcd_leader` |
| bc11bdd | `nights.py`, seed 2 | | 47 | Two rules, by a mistake in the story (4) |
| bc11bdd | tests/faults with `--mishaps`: a folder, seed 11; a bucket, seed 12 | 11; 11 | 27; 27 | Nothing |
| a1e4224 | Plain, seeds 0 and 1 | 11; 11 | 31; 32 | Nothing |
| a1e4224 | Plain, seed 3 | 9 | 25 | `runs_get_through_one_fault`, under `kill:leader` (5) |
| 8deb033 | Plain, seeds 2, 4 and 5 | 24; 20; 20 | 63; 62; 53 | Nothing |
| 8deb033 | Plain, seed 302, with `blackhole:etcd_leader` twice | 3 | 9 | Nothing. Runs got through in 42 and 44 s |
| 8deb033 | `--old`, seed 205, from 3bd8dba | 8 | 20 | Nothing |
| 8deb033 | `nights.py`, seed 3 | | 47 | Nothing |
| 8deb033 | tests/faults: Dask, seed 13; Ray, 14; a folder, 15; a bucket, 16 | 5; 6; 11; 10 | 8 each | Nothing |
| 785575f | `--harsh`, seed 206 | 8 | 37 | Nothing. It ended before `eio_all`, and `rot_current` was cut short by an error of the recorder's |
| 785575f | Plain, seed 307, on three machines | 12 | 38 | `runs_get_through_one_fault` and `readers_are_served`, under `kill_all_but_one_returns` (6) |
| 23e5034 | Plain, seeds 1 and 3, on six cores each. One of the fixes' authors started these | 32; 24 | 85; 70 | Nothing. That does not settle (5) |

1. The first fix of r4 knew input by a checksum of its rows, and the recorder sends the same rows in new files. That checksum was taken out again.
   Seed 203's right answers were worked out twice from the one record, since the first try could not tell the releases apart.
2. The fix of x4 asks two members. With a wrong MTU on etcd's leader only one could answer, and 11 calls failed in 39 s. Such a read now waits until the leader has stood down.
3. The same machine also led the coordinators, and its two reliefs came one after the other, in 85 s. The next runs happened to be a refusal and two cancels. That member now stands down sooner.
4. Retention had rightly removed the night that the story looked at last. The story now keeps five runs.
5. The standby led after 12 s, and runs went on. But four recorders shared six cores, a night took 40 s, and two were queued. We take it for that load, and have not shown it.
   For the same reason seeds 0, 1 and 3 met only about half as many faults as the others. **Give each recorder three cores.**
6. Both survivors waited for the third, and said so, and 39 calls of readers failed meanwhile. Seed 104 of 3bd8dba got through the same fault. In this history a leader that was cut from the stores also cost 108 s of the 120 allowed.

## The histories of ba28d0f

None was rerun, and none lost data or gave a wrong answer. Each had five cores of a busy machine with 32. *Load* is that machine's mean load, and how busy the five were.
Other checks shared those cores during seeds 0 to 5, and the test suite did for the first seven minutes of seeds 0 and 1.

| Commit | History | Faults | Runs | Load | What broke |
|---|---|---|---|---|---|
| ba28d0f | Plain, seed 0 | 16 | 45 | 144, 95% | Nothing |
| ba28d0f | Plain, seed 1 | 18 | 48 | 144, 95% | Nothing |
| ba28d0f | Plain, seed 2 | 17 | 46 | 112, 95% | Nothing |
| ba28d0f | Plain, seed 3 | 10 | 26 | 112, 95% | `runs_get_through_one_fault`, under `kill:leader` (7) |
| ba28d0f | Plain, seed 4 | 23 | 58 | 78, 85% | Nothing |
| ba28d0f | Plain, seed 5 | 20 | 58 | 78, 87% | Nothing |
| ba28d0f | Plain, seed 610, with `blackhole:etcd_leader` three times | 3 | 12 | 131, 60% | Nothing. Runs got through in 30, 57 and 40 s |
| ba28d0f | `--harsh`, seed 611, with all nine faults | 9 | 44 | 83, 73% | Nothing |
| ba28d0f | `--layout three`, seed 612, with four pauses of catalog members | 6 | 14 | 71, 49% | `runs_get_through_one_fault` and `readers_are_served`, under `kill_all_but_one_returns` (8) |

7. The same seed and fault as (5). The standby led after 9 s, and tasks ran again after 25 s. Two nights were already queued, and they ended after 54 s and 119 s, so no later one could begin in time.
   The cores were 99% busy, in part with tests and scenes that had a higher priority than tasks, which run at `nice` 19. With nothing beside it, seed 612 got through that fault on that layout in 30 s.
   That points to the load. Seed 3 itself has not passed on this commit. **Run nothing else on a recorder's cores.**
8. The known issue, as in (6). Both survivors waited for the third, and said so, and 38 calls failed meanwhile.

Scenes beside the histories found three bugs that no rule sees. The later commits were not checked here.

| Promise | The bug | Since |
|---|---|---|
| P53, P54 | A plain `rollback` chose its run outside its commit. Beside `rollback ID`, it made a run current that had just been rejected. The recorder never gives two such commands at once | 59519df |
| P59, P72 | A reader that is paused for over two minutes loses its run. No reader of the recorder lives that long on one run, except those that fork, and none is paused | A known issue |
| P43 | `cluster status` did not warn of a dead link to etcd's leader | f7a6c48 |

### What checked each promise

*Rule* is the rule that the list names for it, over the histories above. *Scene* is a script that was written for this check and is not kept: real nodes, each with its own network, unless it says otherwise.
The scenes of input, reading and exports ran under 17 faults, in each of which a node was killed, paused, cut off or emptied. *Test* is what [the list](../tests/outside/PROMISES.md#what-holds-those-that-had-no-rule) names: 53 tests with 135 cases, which all passed. Its six integration tests were not run.

| Promises | Checked by |
|---|---|
| P1, P7, P9, P17 to P19, P21 to P24, P27 to P29, P46, P48, P73, P78, P80, P81 | Rule |
| P2 to P4, P12, P55, P94 | Rule, and further rules over the records: counts of nodes, of saved partitions and of trainings, and whether each command told the truth |
| P5, P32 | Rule. Scene: a chain with times and string ids has the digests of an embedded one. Another processor cannot be had on one machine |
| P6, P10, P20, P25, P35 | Rule, in part. Not checked: a retraining that succeeds, lost unsynced writes, five idle minutes, a sick worker, a task that kills its workers |
| P8, P26, P31 | Rule. **Broken** in (7) and (8) |
| P11, P33, P38 | Test. Scene: with both copies of last night's only large blob deleted, the night said why it started again, and ended held in 26 s |
| P13 | Test. Embedded scene: with a hub of 20 M edges, repeated among 296,000 shoppers, the largest partition had 1.13 times the median's work |
| P14 | Test. Scene and further rule: anchors and errors of every partition, with 8 and 16 partitions only |
| P15 | Cannot be checked on one machine, since it is a time on 600 |
| P16 | The recorder itself, and test |
| P30, P34 | Rule, in part. Scene: one store saves nothing. With every store silent, `status` gave its reason only after 70 s, so a further rule that wants one in 30 s flagged seed 2. The hour was not waited for |
| P36, P37, P41, P44, P64 | Test only |
| P39, P40, P42 | Test. Scene: blank members found nothing, a new catalog deletes nothing, copies are counted on the disks, and three stores are added and two taken out |
| P43 | Test, further rule and scene. **Broken:** a dead link between etcd's leader and a follower got no warning, 3 times of 3 |
| P45, P47, P50, P52, P60, P62, P67 | Rule, and scene |
| P49, P51 | Rule for a shrunken night. Scene: old input, rejected input, permuted ids and a broken join are held. The known issues were not tried again |
| P53, P54 | Rule, and scene. **Broken:** a plain `rollback` beside `rollback ID` made a rejected run current, 23 times of 30 |
| P56 to P58 | Rule. Scene: `cancel` with no coordinator frees every disk, and a deadline outlasts two leaders. A failed run kept, besides its partitions, what `set_random_exam` keeps |
| P59, P72 | Rule, and a further rule that surplus runs go. Scene: readers outlast 190 s of a paused etcd leader and a power cut. **Broken:** a reader that was paused for 140 s lost its run, 2 times of 2 |
| P61, P63, P68 to P71, P77, P83 | Test, and scene |
| P65 | Scene: the metrics of the current run's date, held runs, no leader and lost blobs. The alert rules were not run |
| P66, P74, P75, P79, P82 | Rule. Scene: odd strings and extreme integers as ids, degrees by relation, 180 searches of each kind against brute force, and five races of exports |
| P76 | Test. Embedded scene: the index found 99.2% of the exact top 20 among 296,000 |
| P84 | Not checked this time. It needs histories of tests/faults on Dask and Ray |
| P85 to P87, P92, P93 | Test only, and not on Ray. Real buckets cannot be checked on one machine |
| P88 | Not checked: its tests are integration tests, and need Airflow, Slurm and containers |
| P89 to P91 | Test. Scene: every port with no certificate and with a reader's, a reader's commands that write, and a renewal |

## The histories of 3f3f6aa and dcd723d

None was rerun. Each had six cores, and no other check was put on them. *Load* is as above. The plain ones were judged by the checker as it was before the additions.

| Commit | History | Faults | Runs | Load | What broke |
|---|---|---|---|---|---|
| 3f3f6aa | Plain, seed 3 | 24 | 65 | 138, 59% | Nothing (9) |
| 3f3f6aa | Plain, seed 701 | 25 | 77 | 138, 69% | Nothing |
| dcd723d | Plain, seed 0 | 30 | 78 | 38, 65% | Nothing |
| dcd723d | tests/faults with `--mishaps`: a folder, seed 711 | 12 | 27 | 36, 64% | Nothing |
| dcd723d | tests/faults with `--nightly`: a bucket, seed 712 | 7 | 9 | 38, 39% | Nothing |
| dcd723d | tests/faults: Dask, seed 713, with three minutes of faults | 7 | | 57, 53% | No verdict. It was stopped for lack of time, after its faults and before its end |

9. A run got through `kill:leader` in 31 s, where (5) and (7) had none in 120 s. That fits the load as their cause, but the code has changed too.
   The slowest fault was `loss:etcd_leader`, at 72 s.

No history here met `kill_all` or `kill_all_but_one_returns`, so the known issue of (6) and (8) was not tried again. Ray, `--harsh`, `--old`, `nights.py` and the scenes were not repeated.

## At de5b858

A new tester recorded these, and none was rerun. Those with * shared their cores, at a load of 60 to 150.

| History | Faults | Runs | What broke |
|---|---|---|---|
| Plain, seeds 0 to 5 | 151 | 414 | Nothing |
| `blackhole:etcd_leader` three times, seed 812 | 3 | 11 | Nothing |
| Plain, seeds 814 and 815, of only 5 and 4 minutes | 13 | 40 | Nothing |
| `--harsh`, seed 811 | 9 | 40 | Nothing |
| `--old` from 0.3.0, seed 813 | 8 | 20 | Nothing |
| tests/faults: Dask, and Ray, seed 1 | 32 | 20 | Nothing |
| tests/faults with `--mishaps`: a folder, seed 2 * | 20 | 27 | Nothing |
| tests/faults with `--nightly`: a bucket, seed 3 * | 7 | 5 | **Four rules** (10) |
| tests/faults with `--nightly`: a cluster, seed 4, with a power cut * | 13 | 10 | Nothing |
| `nights.py`, seed 1 * | | 46 | Nothing |
| Two scenes of the tester's own * | 46 | 82 | Four checks of P90 in the first, by a mistake in the scene |

10. `runs_finish_unaided` broke on [h4](bugs/h4-corrupt-scratch-again-and-again.md), and the recorder killed that night. The later nights then continued an earlier run than the checker assumed, which broke three rules of bits.
    A calm chain without that night gives the digests that were seen.

The known issues were shown again too. No rule checked P13, P15, P33, P41, P44, P64, P76, P85, P88, P92 or P93.
At 68f28c2, 160 of the review's 163 scripts held, and g7, r19 and x7 could not set their scenes.

Another tester repeated two of them at b4e3512. Plain seed 3 held through 22 faults and 59 runs. The bucket's seed 3 held through 17 faults and 9 runs, though its rot met another run than before.
Four more held: `--harsh` with seed 922 (0ef5583; 9 faults, 41 runs), plain seeds 921 (8dcb762; 21, 61) and 924 (08e6f08; 5, 16), and `--old` with seed 923 (6c6180e; 4, 10). Together they met only part of the faults.

## At db55730

Another new tester recorded these, and none was rerun. Together they met every fault of the recorder's menu. Those with * shared their cores, at a load of 30 to 225.

| History | Faults | Runs | What broke |
|---|---|---|---|
| Plain, seeds 0 to 5 and 1027 | 177 | 483 | Nothing |
| `blackhole:etcd_leader` three times, seed 1028 | 3 | 11 | **`enough_evidence`** (11) |
| `--harsh`, seed 1029 | 9 | 42 | Nothing |
| `--old` from 0.3.0, seed 1036 * | 10 | 26 | Nothing |
| tests/faults: a bucket with `--nightly`, a folder with `--mishaps`, Dask and Ray; seeds 1031 to 1034 * | 48 | 52 | Nothing |
| `nights.py`, seed 1035 * | | 47 | Nothing |
| The tester's own scenes, for P13, P33, P41, P44, P64, P76, P85, P88, P92 and P93 * | 53 | 69 | **P85** ([h5](bugs/h5-a-paused-dask-worker-kept-its-scratch.md)) and **P64** (the known issue of a pair that returns) |

11. It lasted 207 s, and had 7 complete runs where 8 are needed. The other four were meant to be cancelled, refused or given bad input. The other 30 rules held.

Two of those scenes were repeated after the tester had mended its own script: one had crashed, and the other's probe had itself sent a key, which broke P92's rule.
The known issues still broke P8, P26, P48, P49, P51, P59 and P72. This time nothing checked P14, P15, P36, P40, P61, P63, P65, P68 to P71, P77, P83, P89 or P91, nor the Slurm example.
At 6c85f7f, 161 of the review's 163 scripts held, and r19 and x7 could not set their scenes.

## After the last fixes

A tester who wrote none of them recorded these, and none was rerun. The plain ones together met all four layouts and every fault of the menu. None lost data or gave a wrong answer.

| Commit | History | Faults | Runs | What broke |
|---|---|---|---|---|
| 068a958 | Plain, seed 0 | 20 | 61 | Nothing |
| 068a958 | Plain, seed 2 | 19 | 54 | **`runs_get_through_one_fault`** (12) |
| a6eb8ad | Plain, seed 159 | 20 | 59 | **That rule, and `readers_are_served`** (13) |
| 24ed266 | Plain, seed 81 | 25 | 75 | Nothing |
| e47c713 | Seeds 1340 and 1342, of 8 minutes and chosen faults, with `blackhole:etcd_leader` | 23 | 66 | Nothing |
| a044041 | `--old` from 0.3.0, seed 1336 | 10 | 25 | Nothing |
| 935fc35 | `--harsh`, seed 1329 | 7 | 30 | Nothing |
| 068a958, 935fc35 | tests/faults: a bucket with `--nightly`, seeds 1331 and 1337 | 18 | 18 | Nothing |
| 068a958, a6eb8ad | tests/faults: Ray, a folder and Dask; seeds 1332 to 1334 | 64 | 33 | Nothing |
| aaf25e6, fa565b3 | `nights.py`, seeds 1335 and 1338 | | 94 | Nothing |

12. That was [h6](bugs/h6-bad-input-waited-for-a-worker-that-was-cut-off.md), which 0.3.0 has too. After its fix a developer recorded seed 2 again, at 935fc35, and it held through 23 faults and 63 runs.
    fa565b3 then narrowed that fix. The bug's own script held on it, but no history of a cluster was recorded.
13. Three machines held every role, and one did not return from a power cut. That is a known issue: the other two waited until it was back.

At 935fc35, 55 of the review's 56 scripts of the driver, the runs and the inputs held, and r19 could not set its scene.

## What changed in the checkers

- **One rule follows a change of the interface.** A `run` may exit with 3 and leave no export if it says that its run was rolled back, and a rollback to an earlier run can have left it.
  That was written before any history needed it, and a forgery covers it. The 14 earlier records have the same verdicts as before.
- `doctor.py` caught 54 of 54 forgeries on the record of seed 2, and 53 on that of seed 4, where the forged slow lookup falls into an outage that excuses it.
- **The planted bug `no-fencing`** now wakes the old leader only once its run has been seen to end. It was caught on 3bd8dba's driver, and then missed twice on the new one, which also reads who leads.
  The plant now blinds that too, and was caught in two trials of two on busy cores.
- **`test_simulation` is right to expect a saved partition's other outputs to stay.** If they are freed, as the older test demanded, the loss of one stitch's blob makes all ten partitions due for training.
  The test is still an exact equality, and now also demands those outputs after faults.

## Not shown

Lost unsynced writes, delayed packets, real buckets, five members, and any stall of over a few minutes. The histories of Dask and Ray are short.
