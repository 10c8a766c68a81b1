# Checking the cache and the new driver from outside

**The problem.** Runs gained a cache, borrowed copies of the input, a new published format, shares, scratch with one copy, two-step sweeps and multiplexers.
Every run of the [outside check](../tests/outside/README.md) read a folder of its own, with one split, on three or four stores. So no seed could meet the cache or a multiplexer.
Someone who wrote none of that code listed the promises, extended the recorder, and recorded.

## The promises

P1 to P129 of [the list](../tests/outside/PROMISES.md) stand.

| | Promise | Recorded under faults? |
|---|---|---|
| P130 to P132 | The cache decides no bit, its loss costs only time, and a run reads only what is new | Yes |
| P133 | An erased person leaves the cache | In part: once, at a record's end, and not inside packed keys |
| P134 | A shared blob stays with the run that shares it | For copies of the input. No refresh shares a published blob yet |
| P135 to P138 | Repair and backups of the cache, proof of loss, paused deletions, slow workers | No. Tests only |

`--lake` moves one folder through nine states. Its calm runs have no cache, so every run is held against one that read everything, and some also have a twin with `--reread`.
Splits of the real size would need millions of rows a night. So the recorder sets two constants: a split has 12,000 rows, and any fleet has multiplexers.
The first trial broke two rules by mistakes in these additions: it ranked by the vector where a graph with times has a query, and took one cache's four spaces for four caches.
On seed 2's record, `doctor.py`'s 60 forgeries are all caught.

## Were the fault tests left as strict?

No seed or time limit was eased. Most changes since 162af8d only follow a new name.

| Change | Verdict |
|---|---|
| A small night has 220 to 290 tasks, where it had 173 | **Weaker, with no edit.** The recorder's cancels and "ending" faults come after at most 145 tasks, which is now mid-run. The seeds are unchanged; `--stretch 2.4` aims at the end again |
| `late_volumes.py` no longer has new disks prove a loss | It follows the safer rule, but left the usual question unasked. It now also asserts that nothing is lost before a write-off, and that the blob is after one |
| The simulated engine drops a queued call at each tick, where it moved one | As strict: no engine moves a call now |
| A lost shard's test no longer damages the record of unseen pairs | As strict: no run writes one, and another test damages that of 0.3 |
| The deadline's test compiles for real; a store's test lost its 5 s of grace; a member's test has a third case | Stricter |
| The new test of faults under multiplexers | It does not assert that one ran. A record with `--lake` does |

## Every record

The machine has 32 virtual cores. The first eight records ran side by side, for 16 minutes, beside the whole test suite. The load was 250 to 300 for most of that, and a night took 30 to 45 s in place of 12 to 15.

| Commit | Seed, layout and options | Faults | Runs | Calls | Rules broken, of 39 |
|---|---|---|---|---|---|
| 98c4c1f | 0, `split` | 10 | 29 | 5,155 | None |
| 98c4c1f | 1, `runbook` | 9 | 28 | 5,014 | None |
| 98c4c1f | 2, `apart` | 12 | 31 | 5,649 | None |
| 98c4c1f | 3, `three` | 9 | 24 | 5,647 | **`runs_get_through_one_fault`** |
| 98c4c1f | 4, `split` | 10 | 28 | 5,267 | None |
| 98c4c1f | 5, `runbook` | 9 | 27 | 4,950 | **`runs_get_through_one_fault`** |
| 98c4c1f | 6, `four`, `--stretch 2.4` | 11 | 28 | 5,243 | **`runs_get_through_one_fault`** |
| 98c4c1f | 1, `runbook`, `--lake --stretch 2.4` | 9 | 26 | 5,249 | None |
| 02066b3 | 0, `split`, three deaf workers and one that is cut off, in turn | 4 | 11 | 2,825 | None, but a night took 89 s |
| 02066b3 | 5, `runbook`, stopped after 8 minutes for the next commit | | | | **`runs_get_through_one_fault`**. The other rules were not judged |
| 02066b3 | 4, `four`, `--lake --stretch 2.4`, stopped likewise | | | | Not judged |
| 2c44a6d | 5, `runbook`, 12 minutes, at a load of 60 to 120 | 11 | 37 | 6,517 | None |
| 2c44a6d | 4, `four`, `--lake --stretch 2.4`, likewise | 14 | 35 | 7,346 | None |

No record that was judged shows a wrong answer, a stale read or lost data.

## What broke

**No run got through a deaf store in 120 s (seed 5, twice; mended).** There were two causes.

- Resuming a failed run read every copy of its snapshot, and so waited 15 s for a silent store. It now waits only if the other stores lack a sound copy.
  The resumption took 24 s before, and 10 s after. `test_resuming_waits_for_no_silent_store` fails without the fix. That was not enough.
- Scratch with one copy had no second node to turn to. So when a worker fell silent, a night stood still for up to 18 s, where the same faults had cost at most 3 s in the last round's records.
  A worker that can call out, but cannot be called, fails no task, and so was never rested. The night moved on only as each reader of its scratch was raced onto that same machine.
  Resting such a worker would have left the first 15 s of every silence. So all scratch has two copies again (2c44a6d). A run then got through that fault in 55 s, though at a lower load.

**No run got through the loss of the leader in 120 s (seeds 3 and 6; not mended).** A standby led within 8 s, and both times two nights were published during the fault. But they had been queued before it, and do not count.
Then came a night that is meant to be refused, or bad input. The first that counts was submitted after 94 s and 91 s, and took 44 s and 43 s. No wait of the system's was found, so the likely cause is the starved machine. Both records stand as failures, and neither was repeated.

## Not checked

- Seeds 0 to 4 on the last commit, and any seed on an idle machine. The six seeds met 59 of the menu's 77 faults.
- `backup` and `restore` of a folder or a bucket with a cache, under faults; `--changed-since`; a moving `--window`; the cache on Dask or Ray.
- `--faults epochs`, so two-step sweeps met no restore here; nor `--dated`, `--harsh`, `--old` or `nights.py`.
- A multiplexer with several tasks at once, since these workers have one slot.
