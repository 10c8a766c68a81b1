# Checking epochs and dates from outside

**The problem.** The catalog was rebuilt (four members, marks, restores into a new epoch), and runs gained dates and backfills. The
[outside check](../tests/outside/README.md) gave no `cluster restore`, no seed had four members, and no run had a date. So seeds 0 to 5 could pass without
meeting any of it. Someone who wrote none of that code listed the promises from the documents, extended the recorder, and recorded.

## The promises

P1 to P113 of [the list](../tests/outside/PROMISES.md) stand. The new documents add these, and the list gives each one's source, rules and tests.

| | Promise | Recorded under faults? |
|---|---|---|
| P114 to P116 | Four members lose nothing and answer nothing stale with one down and one gone back; an old disk does not vote; one loss needs no operator | Yes, for disks. Memory only in tests and the model |
| P117, P118 | A restore drops no confirmed commit, refuses a stale source, needs only a quorum, and can be repeated; the run goes on | Yes |
| P119 | Stores refuse earlier epochs | In part: a leader sleeps through a restore |
| P120 to P122 | An earlier date is held; a backfill is exported, leaves the current run, and has the bits of the right chain | Yes, with edges that have no times |
| P123 | No `_SUCCESS` follows a rollback that exited 0 | Yes, in a folder |
| P124 to P129 | Windows, stopped feeds, restores of folders and buckets, late volumes, copies of a cluster, the upgrade | No. Tests only |

One frozen promise has narrowed: P37, the upgrade of one machine at a time, no longer holds from 0.3 or 0.4.

## Were the fault tests left as strict?

| Change since 6f955a3 | Verdict |
|---|---|
| `from_catalog` cuts port 7400 as well as 7402, and `lose_replies` watches 7400 | As strict. Clients have moved to 7400, so the old rules would have struck nothing. A member now also loses its calls to the other members as witnesses |
| Inputs differ by three nodes that are listed twice, in place of a stamp in the footer | As strict. The calm run lists other nodes twice, and must still give the same bits. `nights.py` now demands that a stamped copy of rejected rows is held |
| The layout `four` is kept out of the seeds' choice | Each seed does what it did. So no seed meets the layout that the runbook recommends |
| The planted bug `founds-unasked` is in another function | The same bug, judged by the same rule |
| P70 names two tests in place of one | Deletion vectors are now applied, and not refused. Nothing is misread |

## What was added

`--faults epochs` has ten faults, `--dated` has late nights and backfills, and `overtaken:leader` rolls a run back while the writers of its export are paused.
Nobody gives `--accept-loss`, so the old rules judge a restore with no exception but that of any outage: errors and delays. There are three new rules, and `doctor.py`'s forgery of each is caught.
The seeds' faults and episodes are unchanged.

The first try at P123 was an episode that gave `rollback` as soon as the watcher saw a publication. In record 2 it never fell between the publication and the mark. `overtaken` came first three times of three.

## Every record

The machine has 32 virtual cores, and was shared with test suites throughout. The load is its one-minute average. Some nights took 40 s, where a calm one takes 5 to 15.

| | Commit | Seed, layout and options | Load | Faults | Runs | Calls | Rules broken |
|---|---|---|---|---|---|---|---|
| 1 | c54a2b3 | 1, `four`, `--faults epochs` | 25 to 134 | 9 | 40 | 8,444 | **`restores_exit_as_they_must`** |
| 2 | c54a2b3 | 1, `four`, `--dated`, 9 minutes | 25 to 101 | 11 | 30 | 6,629 | None |
| 3 | de86ed1 | 0, `split` | 59 to 229 | 9 | 28 | 7,999 | **`runs_get_through_one_fault`** |
| 4 | de86ed1 | 1, `runbook` | 59 to 229 | 9 | 26 | 6,842 | None |
| 5 | de86ed1 | 2, `apart` | 59 to 229 | 11 | 32 | 8,250 | None |
| 6 | 8ea1ce9 | 1, `three`, `overtaken` alone, 50,000 edges | 126 to 191 | 1 | 9 | 2,643 | **`exit_codes_tell_the_truth`, `exports_are_delivered`, `enough_evidence`** |
| 7 | a92c2d4 | 1, `four`, `--dated`, five restores, two relapses, `overtaken` and a power cut | 45 to 229 | 9 | 38 | 8,620 | None |
| 8 | a92c2d4 | 3, `three` | 45 to 229 | 17 | 41 | 8,907 | None |
| 9 | a92c2d4 | 4, `split` | 45 to 229 | 13 | 33 | 7,901 | None |
| 10 | a92c2d4 | 5, `runbook` | 45 to 229 | 11 | 35 | 7,890 | None |
| 11 | 9415242 | 2, `four`, a restore, a relapse and a power cut, 4 minutes | 45 to 94 | 3 | 12 | 2,567 | None |

Records 1, 2 and 6 had the recorder's additions on top of that commit. No record shows a wrong answer, a stale read or lost data.

## What broke

**A restore could not be repeated at once (record 1; mended).** The runbook says to repeat an interrupted restore. The killed command's halt lasts 15 s, and until then a new one exited 1 with "another restore is under way". Nothing was lost.
The command now waits those 15 s once. A dead restore's halt has then run out, while a live one has renewed its own and is not overtaken.
The first version kept asking for the halt while it waited. It would have seized the members the moment that a live restore released them, before that one's epoch had formed, so the wait now comes before any renewal.
`test_a_restore_can_be_repeated_as_soon_as_its_command_was_killed` fails without the fix. Record 7 met the same fault, and the restore exited 0.

**No run got through a spinning scheduler in 120 s (record 3; not mended).** A standby led after 36 s. The operator was then in the midst of repeating an ID, and sent bad input next, so the first sound night was submitted at 86 s.
It took 20 s to be queued and ended at 127 s, with the load at over 130. No wait of the system's was found beyond the takeover, so the likely cause is the starved machine. The record stands as a failure.

**The checker did not know one of the two messages for a rolled-back run (record 6; the checker was wrong).** A command that is waiting for its export when the run is rolled back exits 3, as export.md has long said. Its words are "the run was rolled back",
and the checker knew only "run ID was rolled back". It now knows both, and still demands a real rollback that can have left that run. The same record then breaks no rule but `enough_evidence`, since it is short. Records 7 to 11 were judged with that change.

## Not checked

- Any of this on an idle machine. Under this load the six seeds met 70 faults, with repeats, and so not the whole menu.
- Any whole seed on the last code: five fixes came between a92c2d4 and record 11, which is short. Seeds 0 to 2 ran only on de86ed1.
- A member that is resumed with its memory, five or six members, and restores of three members or with `--accept-loss`.
- Windows and edges with times under faults, and dates on Dask, Ray or a bucket. A rollback that cannot reach the place.
- `--harsh`, `--old`, `nights.py` and the faults that lose replies, whose port has changed.
- What the recorder never shows: lost unsynced writes, wrong clocks, and anything of scale.

After the last fix, at 4d42bba, one more record (`--seed 6 --layout four --minutes 8`) had 12 faults and 30 runs, and broke none of the 37 rules.
