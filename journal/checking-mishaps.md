# Checking mishaps

[The checker](the-checker.md) found nothing wrong at `5e38b48`, and an outside test of that commit then found 24 defects. Most came
from operators' commands, or from machines that were sick and not dead, and the checker tried neither. This entry is about
teaching it those. Its author wrote none of the fixes, but read them in order to plant bugs in them.
[The list of promises](../docs/promises.md) has the rules and the faults.

## Choices

- **The new faults have a deck of their own**, behind `--mishaps`. Adding them to the old deck would have changed what every
  recorded seed means.
- **A mishap lasts until a whole run has got through.** With a fixed length, a cluster that simply waited would pass.
- **There is still no search for a linearisation.** A run becomes current by itself at most once, and each other time has a
  command with a start and an end. So the old rules of order judge the sightings that no command explains, and
  `switches_stick` judges the rest. A command that got no answer is allowed to take effect up to 30 s later.
- **Clocks are stepped inside Python**, by 30 days, because the suite may not set the machine's clock. The step is so large that
  it can be taken out of the workers' records of task starts again.
- **Retention is judged group by group**, as [the documents](../docs/runs.md#retention) have it. The old rule let any three
  later runs excuse a missing one. The clients now also list the runs after each of their own, so a loss is seen soon.

One old expectation had to change. A run that is overtaken by a newer snapshot used to be published without becoming current,
and is now held, with exit code 3. The checker accepts that only if a newer run or a rollback may really have come first.

## Planted bugs

Each was planted alone, with `python -m tests.faults plant FOLDER BUG`, and caught in its last trial. Four were missed at first:
see [Wrong guesses](#wrong-guesses). `rollback-by-age` was then judged again from the same history. None of these trials is in the
suite, because each takes minutes. The suite tests the rules on histories made by hand.

| Bug | What is planted | The rule that caught it |
|---|---|---|
| `no-cancel` | `cancel` says that it worked, and does nothing | `cancelled_for_good` |
| `no-hold` | No run is ever held | `held_until_promoted` |
| `rollback-undone` | A run under way ignores a rollback | `switches_stick` |
| `rollback-by-age` | A plain rollback goes to the next older published run | `rollbacks_avoid_rejected_runs` |
| `eager-retention` | Only the last three runs and the current one are kept | `retention` |
| `no-owner` | Stores obey any catalog, and it sweeps what it does not know | `strange_catalogs_delete_nothing` |
| `founds-unasked` | Blank members found a catalog | `strange_catalogs_delete_nothing` |
| `blames-the-run` | A task's first failure ends the run | `runs_finish_unaided` |
| `waits-for-ever` | No task is raced, or taken for hung | `sick_machines_stop_no_run` |
| `one-version` | A leader fails a run of another code version | `runs_finish_unaided` |
| `wall-clock` | A task is timed from the worker's clock to the leader's | `times_are_sane` |

## The long form

The system at `7f7260f`, with 11 minutes of faults for each seed, on a machine whose load was about twice its cores. The two seeds
were picked beforehand, because their first mishaps differ.

| Seed | Runs | Mishaps | Other faults | Cancels, promotes and rollbacks | Lookups | Exports | Violations |
|---|---|---|---|---|---|---|---|
| 82 | 27 | 6 | 8 | 7 | 9,406 | 113 | none |
| 121 | 27 | 6 | 7 | 7 | 8,792 | 107 | none |

Between them they had 12 of the 14 mishaps. Of the other two, the sick worker is in the short form, and the hang of one worker
passed in a separate trial. An earlier history, of seed 41, was cut short when other work filled the disk and the recorder could not
write. Its one violation is an export that failed for lack of space.

Coping can be slow. With the tasks of two of the four workers hanging, a run of about 6 s once took 99 s, and `status` gave no reason.

## Wrong guesses

Each of these left the checker passing while it tested nothing, and only a planted bug showed it.

- **The commands did not race.** A new process takes a second or more to start, and a small run is driven in about two. In one
  trial all four cancels came after the run's end, and `rollback-undone` was missed. Racing commands now come from a process that
  has already imported the package, and are timed by the share of partitions that are saved.
- **The sick worker was not sick.** With 4 MiB to spare, its processes ran every small task in memory that they already had, and
  `blames-the-run` was missed. It now gets no more memory at all, and the fault counts only if `cluster status` names the worker.
- **A rejected run had to be seen published before the rollback.** It seldom was, so `rollback-by-age` was missed. It is enough
  that the run had been submitted.
- **The only run that `eager-retention` could take too early was held by the slow reader.** The episode now publishes one more.
- **Nobody heard of a publication in time.** `two-steps` leaves two seconds between publishing a run and making it current. On a machine with
  a load of 80, commands took six seconds, and the trial missed it once. A reader now keeps trying to open the latest run by its ID, and
  asks for the current run as soon as it can. The bug, the seed and the other clients are as they were.

## What it does not show

- A run's total `seconds` is not judged if the client's or the leader's clock was stepped during it. The documents say that it is
  then wrong. The times of its stages are judged always.
- etcd's clock is never stepped, and neither is the one that TLS reads.
- The newer version is the same code under another code version. No upgrade goes far enough to make a run start again.
- A hung task is one that a signal has stopped. One that sleeps is killed only after five minutes, and has a test of its own.
- Nothing checks that a cancelled run's blobs are freed, or tries a deadline, under this load.

## Checked again, after the trainer was replaced

Since `7f7260f` the cluster and run packages were regrouped, runs can be replanned, and the trainer is new. So someone who wrote
none of the code ran the long form at `7305c77`, on two new seeds at once. Neither was repeated, and **no rule was broken**.

| Options | Runs | Mishaps | Other faults | Cancels, promotes and rollbacks | Lookups | Exports |
|---|---|---|---|---|---|---|
| `--seed 201 --minutes 10` | 17 | 0 | 15 | 0 | 7,605 | 84 |
| `--seed 202 --minutes 9 --mishaps` | 27 | 4 | 5 | 7 | 10,550 | 115 |

The checker has no rule for some of what the documents promise, so scripts outside the repository checked the following.

- **Biases, degrees and partitions belong to the same run as the vectors.** One more reader on each cluster scanned the current
  run, looked nodes up and searched it, 373 times over 31 runs. Every answer and every run's own recall equalled a calm run's, whose
  degrees equalled a count of the input. Four more reads failed: three in outages, and one as the cluster was shut down.
- **A continued night follows the right run.** Each of the four did, with the calm run's digest. In every complete run, the
  partitions' alignment errors and attempts were the same as in the other runs of that input and seed.
- **A replanned run keeps its digest.** The recorder's graphs are never replanned. So on a third cluster, eight runs that `census`
  or `make_frame` replans each had one fault, within about half a second of that step's start. The leader was killed or paused, or
  a worker or a store was killed. All eight ended with the calm run's digest and two sound copies.

The machine's load reached three times its cores, so there were fewer faults than before. The four mishaps were a blank catalog,
an upgraded leader, and the clients' clock stepped each way. Neither history has a sick worker, a hung task or a foreign catalog.
A look for the leader took about 4 s, so takeover was timed only coarsely: the longest seen without one was 11.8 s.

After the last changes to the gate and to the saving of partitions, another outsider ran it once more, at `dbe8d4c`, and **no rule was broken**.
`--seed 301 --minutes 10` had 29 runs, 23 faults and 9,070 lookups. `--seed 302 --minutes 10 --mishaps` had 27 runs, 9,883 lookups, 7 faults and
6 mishaps, with a sick worker, hung tasks and a foreign catalog among them. The added reader's 359 answers all equalled a calm run's.
