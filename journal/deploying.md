# What a platform team gets, and which releases we allow

A trial by a platform engineer found no image, no manifests, no example for Slurm or Airflow, and a table of alerts that nothing
checked. `deploy/` now has them, and `tests/deploy` runs each. All timings here are single runs on a busy machine.

## The oldest Dask and Ray

The first bounds, Dask 2025.7 and Ray 2.50, were guesses. `scripts/check-oldest` installs exactly the bounds that
`pyproject.toml` names, and runs the tests of both engines and of the launcher's coordinator.

| Release | Result |
|---|---|
| Dask 2025.7.0 | All 23 tests pass, with no code for this release |
| Ray 2.50.0 | With one node paused, the run was published, and then `ray.shutdown()` had not returned after seven minutes |
| Ray 2.52.0 | The same hang in one trial of two |
| Ray 2.55.0 | No hang in 11 trials of that test, and the other three tests pass |
| Ray 2.58.0, 2.61.0 | No hang in 2 and 5 trials. All four tests pass on 2.61.0 |

So the bound for Ray is now 2.55. We did not try 2.53 or 2.54, and did not find the change in Ray that cured it. We chose not to
put a time limit round the call, since Ray makes the same call when the process exits. The bound costs no code.

One wrong guess: a traceback after the scheduler was killed looked like a fault of the old Dask. It came in three trials of three
on 2025.7, but also in two of three on 2026.11. Dask logs a `CancelledError` if a client is closed while it is reconnecting. The
engine now filters out that one record.

One test on Ray 2.50 never began its run while another Ray cluster was starting beside it. Ray uses some fixed ports, which is
the likely cause, so these tests run one at a time.

## Kernels in a read-only image

Numba uses no cache that it cannot write, even to read from. So kernels that are compiled into an image are ignored once its
file system is read-only.

| Option | Verdict |
|---|---|
| Compile in each container | A run of 50,000 edges on two cores took 29 s (compiling for an older processor), against under 4 s with the cache |
| Compile for a common processor, such as x86-64-v3 | Not built. Every machine would lose its wider instructions all night, to save half a minute |
| A cache locator of our own | Not built. It would subclass Numba's internals |
| **The entry point copies the cache to `/tmp`** | One line of shell, and none in the source |

Numba labels each entry with the processor's name and features. A container on another processor therefore compiles its own,
and the test finds the same digest. Nothing in the product had to change for a read-only file system, or for a user with no
entry in `/etc/passwd`.

## CPU quotas

Two pools knew of a quota, and only under cgroups of version 2. The compiler's helpers, the storage node's processes, a task's
threads, exports and `synth` did not. All now ask `cores.usable_cores`. Dask's `cpu_count` does nearly the same, but importing
it takes 0.1 to 0.16 s of CPU, and it looks for version 1 only in a folder named `cpu,cpuacct`, which our test machine lacks.

## Alerts with nothing to scrape

On a company's Dask nothing of ours stays running. `graphquilt metrics` prints the leader's own collector, so one set of rules
serves every way to run. The gauge of the current run's age became a timestamp. In a file or a Pushgateway an age stands still
when its job stops, which is just when the alert should fire.

Writing the rules as a file showed a flaw in the old table: `sum(graphquilt_leading) == 0` says nothing if no coordinator is
up at all. A test now also checks that a real cluster serves every metric that a rule names. The limits of the weekly rules, on
drift, size and recall, are judgement, and were not fitted to any history.

## What was not tested

- No live Kubernetes. The manifests pass the strict schemas of Kubernetes 1.33 and the operator's own, and their three commands
  made a night in hardened containers. The network policy, the probes and the policy on failures have never been applied.
- The default base image, `python:3.11-slim`, and the `EXTRAS` argument. The test builds a Debian base.
- Slurm on more than one node, and a requeued driver. Airflow's scheduler: the DAG ran under `airflow dags test`, with real retries.
- A real textfile collector or Pushgateway.
