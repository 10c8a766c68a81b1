# Checking the run as production has it

Local scratch, adoption, relays, exports with the run, brief nights and the frame in pieces all arrived together. The
[checker's](the-checker.md) histories reached few of them: their graphs had a frame in one piece, no run had `--export`,
no chain was longer than two nights, and no worker's disk was corrupted. Someone who wrote none of that code extended it.

## Choices

- **A third load, `--nightly`, with a deck of faults of its own.** Adding episodes to the old loads would have changed what
  their seeds do. The new rules apply to every history.
- **A watcher polls the export's place every 10 ms**, and asks for the run's state as soon as it sees `_SUCCESS`. An export
  that is marked early by less than that question takes would be missed, so the load also has runs that are held.
- **Adoption is judged from the workers' logs** of starts and costs, and from the time of the election. A second start is excused
  only as a race: the first attempt was still running at the election, it ended by itself, and a second had passed.
- **Dead links are cut inside the processes.** All local nodes share one address, so a firewall could not tell them apart by source.
  Each worker keeps only one of three stores, because with fewer dead links a run would get through without any relay.
- **A power cut tears scratch.** Killing every process loses nothing from the page cache, and scratch is no longer synced.

## Results

No history broke a rule. They ran on a machine of 32 cores whose load was between 20 and 100.

| Load | Seed | Runs | Faults | Of those, begun while a run's tasks ran | Lookups | Exports seen as they were marked |
|---|---|---|---|---|---|---|
| Crashes | 1201 | 14 | 11 | 9 | 5,190 | |
| Crashes | 1250 | 15 | 13 | 8 | 5,732 | |
| Mishaps | 1241 | 27 | 16 | 9 | 9,733 | |
| Mishaps | 2250 | 27 | 9 | 2 | 10,974 | |
| Nightly | 1211 | 33 | 18 | 11 | 7,766 | 28 |
| Nightly | 1212 | 25 | 17 | 7 | 6,892 | 20 |
| Nightly | 3250 | 18 | 13 | 5 | 5,625 | 14 |
| Chains, with power cuts | 1221 | 17 | 8 | 6 | 4,313 | 16 |
| Chains, with power cuts | 4250 | 9 | 4 | 2 | 2,026 | 8 |

The source was updated under seeds 1221 and 1241 while they ran. The four seeds that end in 250 ran on 2ceb8b2.

A night whose previous run has lost both copies of a blob is outside the recorder, since readers must then fail. So a script spoilt
three blobs of a run, started the next night, and killed the leader, a store, a worker or every machine within 2.5 s. All 11
nights had the digest of a calm night with the same damage.

Each of six new bugs was caught: `no-adoption`, `exports-held`, `short-export`, `export-unawaited`, `no-relay` and `no-checksums`.

## What was wrong with the checker

- **The recorder crashed** in three histories, when a worker freed a folder of scratch that it was searching for logs. Those
  three were recorded again with the same seeds.
- **`no-adoption` was missed at first.** The fault came after the run had ended, because a small run now takes two seconds. The nemesis now
  stops a worker, confirms that it is in a task, and only then kills the leader. It also reads just the ends of the logs when it aims at a stage.
- **The rule for adoption saw only attempts that ended by themselves**, so it missed a task that was killed and started again.
- **`export-unawaited` was missed at first**, because the export finished while its client was still exiting. That bug now has a slow place too.
- **`forgetful` no longer forgot complete steps**, which a new leader now takes in whole. It does again, and is caught.

## Tests that had become less strict

| Test | What was lost | Now |
|---|---|---|
| An export is overtaken at any step | One run exported twice at once, and a place with no older export | Restored |
| A place with other files is refused | A stranger's file in a subfolder | Restored |
| A re-cut on a continued night | It had come to cover only the brief night's `train` | It covers both |
| The simulation of the schedule | Workers remembered every outcome, so a new leader seldom had to repeat a finished task | A further test has them forget |
| A training step follows the formula | Its tolerance rose from 0.015 to 0.02, since the model now keeps 8 bits | Left |
| Vectors do not grow over the nights | A brief night keeps only unit vectors, so there is no length to check | Left |
| A folder's older export survives a failed swap | The swap is no longer one rename. There is no `_SUCCESS` while it lasts | Left, and documented |

## What remains

- A run and its export are recorded in two commits. A client that dies between them leaves a run that is published and not
  exported until the command is repeated. This was found by reading, and [is documented](../docs/export.md#when-something-fails).
- The histories export to a folder and never to S3. They cut no link to a coordinator or the catalog, and their four workers are too
  few for a slow machine to be avoided.
- The old bug `no-fencing` now breaks `takeover`, and no longer `outcomes_are_final`, so `plant` counts it as missed. The leader that woke
  changed nothing that `status` shows, even when the workers were made to obey it too. The reason was not found.
