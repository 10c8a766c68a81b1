# Checking Dask, Ray, backups and permits from outside

This was written on a branch from 9a4aec29 that was never merged. The commits, tests and changes of code that it names are that branch's.

**The problem.** [The last outside check](checking-zones-and-the-server.md#not-checked) knew neither Dask, Ray nor backups, and several of its records were thin. No fault test took the path by which a large fleet gets its permits.
Someone who wrote none of the code, nor that check, listed the promises again, extended [the recorder](../tests/outside/README.md), and recorded.

[The list](../tests/outside/PROMISES.md) gained P159 to P167, and the checker two rules. `doctor.py`'s 82 forgeries are all caught on seed 13's record.

## Every record

Each row is `record.py OUT` with those options. The load is the mean load average of 32 virtual cores. *Thin* means that `enough_evidence` was broken.
`--faults …` stands for drains of half, one and all of the workers, and the loss of the driver with half of them.

| Source | Options | Load | Faults | Runs | Calls | Rules broken |
|---|---|---|---|---|---|---|
| 9a4aec2 | `--seed 7 --harsh --minutes 20` | 30 | 9 | 49 | 10,538 | None |
| 9a4aec2 | `--seed 8 --dated --minutes 12` | 31 | 22 | 55 | 10,572 | None |
| 9a4aec2 | `--seed 11 --layout spot --faults spot --refreshes --serve --deliveries --minutes 18` | 38 | 7 | 50 | 44,491 | None |
| 9a4aec2 | `--seed 14 --layout four --lake --serve --deliveries --minutes 18` | 35 | 29 | 72 | 67,239 | None |
| 9a4aec2 | `--seed 16 --engine dask --minutes 16` | 40 | 11 | 39 | 14,763 | **`readers_are_served`**, **`drains_repeat_nothing`**, **`backups_are_of_one_moment`** |
| 9a4aec2 | `--seed 18 --layout spot --faults permits --one-member --minutes 10` | 45 | 8 | 29 | 4,978 | None |
| 9a4aec2 | `--seed 17 --engine ray --minutes 16` | 111 | 4 | 29 | 13,126 | **`readers_are_served`** |
| 9fa3004 | `--seed 0 --minutes 16` | 118 | 16 | 46 | 8,882 | None |
| 9fa3004 | `--seed 11 --layout spot --faults spot --refreshes --serve --deliveries --minutes 18` | 143 | 7 | 31 | 34,972 | **`one_fault_redoes_no_run`**, **`drains_repeat_nothing`**, **`checkpoints_hold`** |
| 9fa3004 | `--seed 13 --layout four --faults epochs --serve --deliveries --minutes 20` | 136 | 10 | 44 | 47,073 | None |
| 22954e2 | `--seed 1 --minutes 16` | 160 | 12 | 36 | 7,284 | None |
| 22954e2 | `--seed 2 --minutes 16` | 170 | 13 | 39 | 8,060 | None |
| 22954e2 | `--seed 3 --minutes 16` | 170 | 12 | 29 | 7,028 | None |
| 22954e2 | `--seed 17 --engine ray --minutes 16 --faults …` | 177 | 4 | 15 | 7,762 | **`drains_repeat_nothing`** |
| ad1e328 | `--seed 10 --layout zones --faults zones --serve --deliveries --minutes 16` | 134 | 9 | 34 | 33,152 | None |
| ad1e328 | `--seed 11 --layout spot --faults spot --refreshes --serve --deliveries --minutes 18` | 138 | 7 | 33 | 31,038 | None |
| ad1e328 | `--seed 12 --layout copies --faults copies --refreshes --serve --deliveries --minutes 16` | 138 | 6 | 18 | 23,670 | **`readers_are_served`**, **`runs_get_through_one_fault`**, thin |
| ad1e328 | `--seed 16 --engine dask --minutes 16` | 131 | 10 | 36 | 13,092 | None |
| ad1e328 | `--seed 17 --engine ray --minutes 16 --faults …` | 131 | 4 | 16 | 7,839 | None |
| ad1e328 | `--seed 18 --layout spot --faults permits --one-member --minutes 10` | 133 | 8 | 29 | 4,909 | None |
| ad1e328 | `--seed 4 --minutes 16` | 131 | 18 | 43 | 8,132 | None |
| ad1e328 | `--seed 5 --minutes 16` | 132 | 14 | 44 | 7,806 | None |
| ad1e328 | `--seed 14 --layout four --lake --serve --deliveries --minutes 10` | 132 | 9 | 24 | 26,698 | None |
| ad1e328 | `--seed 19 --layout four --stretch 2.4 --minutes 12` | 146 | 12 | 34 | 6,098 | None |
| ad1e328 | `--seed 12 --layout copies6 --faults copies --refreshes --serve --deliveries --minutes 7` | 152 | 3 | 13 | 15,981 | thin |
| ad1e328 | `--seed 16 --engine dask --faults isolate:worker,drain_all:worker,scheduler_lost:head` | 134 | 3 | 9 | 2,609 | thin |
| 7a8d15d | `--seed 0 --minutes 8` | 93 | 10 | 29 | 5,703 | None |
| 7a8d15d | `--seed 3 --minutes 8` | 93 | 11 | 28 | 5,656 | None |

`nights.py --seed 1` broke no rule in 47 runs at 9a4aec2. No record shows a wrong answer, a stale read, lost data, or a saved partition that was trained again.
7a8d15d differs from ad1e328 only in how biases are fitted.

## What broke

**A drain during a failover took a run back to its first step (seed 11; mended in 442d36d).** The leader, which was also a store, died as two workers got notice. They gave up after 10 s, and the new leader had never asked them.
So 137 finished tasks were redone, checkpoints included. A node now waits out a failover. The same seed had passed at 9a4aec2, so one clean record since then proves little by itself.

**A drain of every worker repeated finished tasks (Dask and Ray; mended in 97d32a1).** Nobody could take the scratch, and 31 and 14 tasks were redone. It is now parked in the home.

**`backup` exited with 2 when retention overtook it (Dask; mended in 54331a5).** No job repeats that code. It now begins again.

**Three catalog members stop if a zone and a witness's store are lost together (seed 12; not mended).** The layout `copies` has three members again, so it breaks rules. No design can go on there and also stay right when a member is resumed with its memory. [The proof](three-members-and-a-zone.md) was checked. Without that promise it would not hold.

**Seed 10 passed here, but it is near its limit on a busy machine.** [Another record of it](the-seconds-after-a-zone-is-lost.md) failed at 8f874cc, and that stands.

The new recorder had mistakes of its own:

- It asked an empty folder for its runs, and counted the refusal under `readers_are_served`.
- It wanted a drained Ray node to exit with 0, and Ray's own handler exits with 1.
- Ray's nodes shared a temporary folder at 9a4aec2, and often timed out as they started.
- Its first sleeping task was no partition: with the permits taken out of the source, it noticed nothing. **So seed 18 at 9a4aec2 shows nothing of permits.** The present scene caught that planted bug in three strikes of four, and reported that the fourth had set no scene.

Ray's head asks the clouds' metadata services at every start, even without usage statistics, unless its user has a `ray_bootstrap_config.yaml`. The tests now give it one.

## A second reading of the last check

| What | As strict? |
|---|---|
| The masking of `run_id` | Yes. Only the ID in `_EXPORT` is masked, so any other ID shows |
| A millionth for int8 | Yes. One step of int8 is at least 1/127 of the number |
| Six members for `copies` | **No.** It took the failing scene away. Six is now `copies6` |
| `checkpoints_hold` | **No.** It allowed any start within 5 s, which is half of a calm night. It now also reads each step's count of redone tasks |
| `smaller_exports_lose_nothing` | **No.** It ignored `query` and `partition`, which it now compares |
| `the_server_answers` | **No.** It excused outages of the catalog alone, and no longer does |
| `crowds_of_uploads_are_stored` | **No.** It ignored a listing that failed, and no longer does |
| The other five rules | Yes |
| The tests that changed from c3aaf2f to 9a4aec2 | Yes. Two are new, and two mocks gained an attribute |
| The tests that stood for r11, r13, p2 and g20 | **No.** Three have no real link, and g20's has neither Ray nor a bucket. But those scripts pass again: three with the gateway's port, p2 with a smaller packet too, and g20 if it allows one cached input |
| The tests that stand for x6 and x7 | Yes, in what may be lost. One of x6's needs `--accept-loss`, since two disks of three are gone |

The earlier adaptations of the reviews' scripts had not been kept, so they were made again: new names for what has moved, a `promote`, and a folder's name. Three more now aim at a closed port of their own. **With those changes, 177 of the 179 pass at 9fa3004.** x6 and x7 cannot set their scenes.

## Not checked

- Seeds 1, 2 and 13, `--dated`, `--harsh` and the reviews' scripts after the mends of drains. `--old` at all.
- A member that is resumed with its memory under one member's permits. [The limits](../docs/limits.md) admit that a saved partition may then be trained again. That is a choice for speed, and nothing proves it necessary.
- A notice that comes when a node already has no leader, and a driver that restarts while scratch is parked. Both are known to repeat finished tasks.
- A bucket as the home, a restore of a folder that is in use, zones on Dask or Ray, and a Ray node that is paused or cut off.
