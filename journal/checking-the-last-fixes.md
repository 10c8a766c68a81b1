# Checking the last fixes of 0.5.1

**The problem.** Hundreds of fixes had changed the catalog, the stores and the exports since [the outside recorder](../tests/outside/README.md) last ran its six seeds.

## Six seeds, on 8d492d31

They ran side by side on 28 cores, for 16 minutes each, with the recorder's own limit of 120 s for a fault. None was rerun. A median run took 11 to 13 s.

| Seed | Layout | Faults | Runs | Calls | Broken, of 48 rules |
|---|---|---|---|---|---|
| 0 | `split` | 22 | 66 | 10,271 | None |
| 1 | `runbook` | 22 | 61 | 10,887 | None |
| 2 | `apart`, with every fault aimed at a publication | 26 | 68 | 11,560 | None |
| 3 | `three` | 21 | 61 | 9,338 | None |
| 4 | `four` | 24 | 70 | 10,072 | None |
| 5 | `zones`, with a zone's faults and others in turn | 13 | 72 | 10,043 | `a_zone_takes_nothing_with_it`, twice |

**No record lost data or gave a wrong answer.** Seed 2's faults were aimed by the nodes' logs, with a wrapper that is not in the project. Ten landed on the commit, and the rest on the last steps.

Seed 5's rule wants `cluster status` to stop warning once a zone's fault is mended. It still said that b0 had been relieved as the leader within the last hour. That was true: the second fault had cut b0 off from the stores.
So we put it down to mixing the two kinds of fault, which the rule does not expect. We changed neither the rule nor the warning, and the record stands as broken.

## Fourteen records, on 6ea31494

These shared twelve cores, which was too few: a night took 30 to 130 s. They had 98 faults, and also covered epochs, the server, `--harsh`, a lake, refreshes, spot machines, deliveries, Dask and Ray. None lost data or gave a wrong answer.

| Broken | Why, as far as the tester could tell |
|---|---|
| `runs_get_through_one_fault`, seven times | Earlier runs used up the 120 s, and no run stood still for over 54 s. It did not break above, with enough cores. The later records of these fourteen allowed 200 s |
| `verify_finds_rot`, once | The store was resting, and by the logs had no copy of that run. The recorder now asks that only of a store that has stored something since the run was submitted |
| `enough_evidence`, once | No cache was spoiled in that record |
| Exit codes and tracebacks on Ray, twice | [qa1](bugs/qa1-one-failure-of-rays-client-server.md) |

## Not checked

No record of 8d492d31 has Dask, Ray, a bucket, a lake or the server. None of either commit has unsynced writes, wrong clocks, a machine that is resumed with its memory, or dated runs on a cluster.
