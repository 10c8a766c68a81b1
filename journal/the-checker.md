# The checker

Tests written beside the code share its assumptions. The recorder and the checker in `tests/faults` were written from
the promises, the documents and `--help`, before their author had read any of `src/`. The source was read afterwards,
to plant bugs and to fix one. [The list of promises](../docs/promises.md) says how to run them.

## Choices

- **The right answers come from calm, embedded runs**, hashed from their exported Parquet by the recorder itself, and
  each input's nodes come from its own files. So the system's digest is checked, and is never the only witness.
- **Successive runs have different vectors**, and each lookup asks for nodes of all the graphs. Otherwise a mix of two
  runs would look like either.
- **No search for a linearisation.** Run IDs are unique and the recorder never rolls back, so comparing one call's end
  with another's start is enough.
- **Faults are aimed.** Training and stitching take about a second of a small run, so the nemesis follows the workers'
  records of task starts, and strikes as a chosen stage begins.

## The long form

On one busy machine: 12 nodes, graphs of 0.8 to 1.5 M edges, 12 or 18 partitions, 4 to 7 minutes of faults for each seed.

| Seed | Runs | Faults | Lookups | Exports | Longest seen without a leader | Violations |
|---|---|---|---|---|---|---|
| 1 | 35 | 27 | 9,971 | 125 | 4.2 s | none |
| 2 | 32 | 28 | 9,165 | 115 | 6.5 s | none |
| 3 | 34 | 25 | 8,982 | 118 | 4.3 s | none |
| 4 | 33 | 21 | 8,486 | 112 | 3.4 s | none |
| 5 | 23 | 15 | 6,072 | 78 | 3.1 s | none |

The time without a leader is a lower bound, from a look every second or two. Before these, seeds 1 and 2 had each
found the same [bug](bugs-found-by-fault-tests.md) in three minutes: a reader was turned away when a catalog member
failed. Under seeds 1 to 4, copies were whole again 3 to 20 s after a store returned with an empty or old disk, and 14 to
51 s after it returned with a corrupt one.

## Checked again, after the last fixes

Placement, rosters, dispatch, `verify`, the scrub, submission, the trainer and the stitch changed after those runs. So
someone who wrote neither the system nor the checker ran it again with new seeds, three clusters at once on 16 cores.
Seeds 11 to 13 had 6 minutes of faults, and 21 to 23 had 7. The two commits have the same `src/`. No seed was repeated.

| Commit | Seed | Runs | Faults | Lookups | Exports | Longest seen without a leader | Violations |
|---|---|---|---|---|---|---|---|
| `d0b3812` | 11 | 28 | 23 | 6,336 | 87 | 2.9 s | none |
| `d0b3812` | 12 | 29 | 22 | 6,949 | 92 | 3.3 s | none |
| `d0b3812` | 13 | 35 | 22 | 7,984 | 110 | 3.0 s | none |
| `f0349db` | 21 | 31 | 23 | 7,237 | 96 | 2.8 s | none |
| `f0349db` | 22 | 31 | 24 | 7,635 | 100 | 3.4 s | none |
| `f0349db` | 23 | 31 | 23 | 8,147 | 105 | 9.2 s | none |

Two faults of each seed killed every machine. Reads failed only then, apart from exports of runs that were refused.
`no-fencing` and `forgetful` were each caught at both commits, and their controls passed at the first.

These graphs are too small for a roster to have a second page. So seed 14 ran for 4 minutes at `d0b3812` with
`INLINE_TASKS = 1` and `ROSTER_PAGE = 2`, while a script deleted every copy of random pages, 301 times. Tasks failed 102
times, against none under seed 11, and all 16 runs kept every rule.

The first two changes under [Wrong guesses](#wrong-guesses) were reviewed too. Both are older than the checker's first
commit, so they were judged as they stand.

- Hashing the steps' figures only adds to what must not change, and is what catches `no-fencing`.
- Letting a retired run be unknown is right, but the rule is looser than [the documents](../docs/runs.md). It counts any
  three later runs, and retention must also spare the last three *published* ones. All seven histories pass as well when
  only later runs that can be published are counted. The checker itself still has the looser rule.

After workers' joins were spread (`7c7f974`), seeds 31 and 32 had 4 minutes of faults each: 21 and 20 runs, 12 and 16
faults and one outage each, and no violations. With 12 nodes the spread is too short to matter, so they do not test it.

## Planted bugs

`tests/faults/planted/sitecustomize.py` patches the cluster's processes from outside. Each bug was planted alone, with
`python -m tests.faults plant FOLDER BUG`, and was caught in every trial: two of `no-fencing`, and one of each other.

| Bug | What is planted | What the checker saw | In the suite |
|---|---|---|---|
| `one-copy` | One copy is acknowledged, and `verify` agrees | After a disk was emptied, no repair came and readers failed | yes |
| `two-steps` | The record is committed, and the pointer 2 s later | A run was published, and the one before was still current | yes |
| `unseeded` | Each partition draws its own seed | Other digests, lookups and exports than the calm run's | yes |
| `no-gate` | The threshold is ignored | A run that had to be refused was published | yes |
| `no-fencing` | A coordinator never steps down, and its commits expect no leader | A deposed one woke and rewrote the progress of a finished run | no |
| `forgetful` | A new coordinator ignores the receipts | Saved partitions were started again | no |

The last two need a fault to fall inside a run, which is likely and not certain. Their trials pass with `--control`,
which plants nothing.

## Wrong guesses

- The first checker expected a run that retention had taken to say so. It is simply unknown, which looked like lost
  partitions. A run may now be unknown only once three others may have been submitted after it.
- The first recorder kept only a status's state, digest and partitions. Tasks are deterministic, so a deposed
  coordinator's writes would mostly repeat its successor's, and leave those alone. It now keeps a hash of the steps'
  figures too, and that is the only place where the unfenced write showed.
- Under load a damaged run is retired within a minute, which can pass for a repair. The long form now ends by
  corrupting and emptying a store of an idle cluster.

## What it does not show

- Signals neither split a network, nor fill a disk, nor drop unsynced writes. Those need real machines.
- A window is seen only if a call falls inside it. Opens come about ten a second and statuses about two, so a
  publication in two steps a millisecond apart would pass unless a fault fell between them.
- The recorder never rolls back, mends bad input, reads from S3, changes the set of stores or skews a clock, and no
  partition of its runs is long enough to need a checkpoint. All but the clock have tests of their own, without this load.
- Whether there are two copies is `verify`'s word, until a disk is emptied.
- The scrub looks every 30 s if no run is queued at that moment, and on a cluster that is never idle only every four
  hours or so. The checker does not wait that long; `test_a_cluster_that_is_never_idle_is_still_scrubbed` moves the clock.
