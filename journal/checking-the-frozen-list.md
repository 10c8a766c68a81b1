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

## What changed in the checkers

- **One rule follows a change of the interface.** A `run` may exit with 3 and leave no export if it says that its run was rolled back, and a rollback to an earlier run can have left it.
  That was written before any history needed it, and a forgery covers it. The 14 earlier records have the same verdicts as before.
- `doctor.py` caught 54 of 54 forgeries on the record of seed 2, and 53 on that of seed 4, where the forged slow lookup falls into an outage that excuses it.
- **The planted bug `no-fencing`** now wakes the old leader only once its run has been seen to end. It was caught on 3bd8dba's driver, and then missed twice on the new one, which also reads who leads.
  The plant now blinds that too, and was caught in two trials of two on busy cores.
- **`test_simulation` is right to expect a saved partition's other outputs to stay.** If they are freed, as the older test demanded, the loss of one stitch's blob makes all ten partitions due for training.
  The test is still an exact equality, and now also demands those outputs after faults.

## Not shown

Lost unsynced writes, delayed packets, real buckets, your own etcd, five members, and any stall of over a few minutes. The histories of Dask and Ray are short.
