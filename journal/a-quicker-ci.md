# A quicker CI, and tests that outlive the plan

The checks took 32 to 37 minutes, with 8 test processes on 32 cores. The aim was 20, with no test dropped or eased.

## Where the time went

A night of the README's orders took 3.7 CPU seconds. Of those, 2.7 went on a new fork server's imports and kernels, and that is paid again by each run.
The whole suite is bound by the processors, at over 300 CPU minutes, so more test processes help only until the cores are full.

## What was done

| Change | What it does |
|---|---|
| Each test process forks its runs' fork servers from one that has loaded the pipeline | Saves those 2.7 s on each run by `embed` or `CliRunner`. A run in a process of its own still pays them. The tests of processes and faults do not share |
| 16 test processes on 32 cores | Most cluster tests wait more than they compute |
| Each test process calls `setsid` | Linux then gives each an equal share of the cores. Tasks have the lowest priority, so before that any other test starved them |

The three were not timed apart, and about 260 tests came at the same time. One whole run then took 25 min 43 s, with a few other jobs on the machine, so **the aim is not met**.
The clusters' tests took 6,300 of its 22,000 test seconds, and came last, when sixteen clusters at once filled the cores. Starting their processes more cheaply is the next thing to try.

## What failed, or was not done

- **Beside other heavy work the long fault tests reach their limit of 600 s.** At a load of 130 to 190 on 32 cores, four did, with their runs still advancing. The limit stays. Run the checks on a quiet machine.
- **No further cluster is shared.** Of the tests that start one, nearly all kill, pause, wipe or reconfigure something. The security tests already share theirs. About five others could, and would then see each other's runs.

## Before the tests

At a831d925 the checks took 27 minutes, and about 430 CPU minutes. Two parts of their start now use several cores. These are single timings on a busy machine, and the whole was not timed again.

| Change | Gains about |
|---|---|
| pip compiles nothing, and `compileall` then does so on every core | 40 s: the work is 46 CPU seconds |
| mypy (39 s), the import contract and the docs (7 s) run while the kernels compile | 40 s |
| The kernels of steps, comparisons and checksums are compiled then too, and not by each test process | Not measured |

So the aim is still missed, by about five minutes. The 16 test processes are the limit: on average they use half of the cores. These were not built:

- **More processes for all tests.** About 22 would meet the aim, by arithmetic. They would also raise the load beside the long fault tests, which have failed under load.
- **Two phases,** with 28 processes for the tests that start no service. A second collection and a second tail would leave a gain of one or two minutes, by estimate.
- **Extra processes that take a test only while cores are idle and no long fault test runs.** That could meet the aim, and is the next thing to try. It needs a scheduler of our own, and several whole runs to be trusted.

## Tests that named steps

The scenes of several nights, the cut and the meaning of weights now go through `embed`, `open` and `status`, by `tests/pipeline/from_outside.py`, with the same limits.
That is dearer, by about a second a night, and also exercises what the driver decides. `test_rereading.py` is the outside twin of `test_kept_arcs.py`.
The gate's tests stop `before="train"`, wherever that is. What no reader can see, such as the pairs that were trained on, comes from `tests/pipeline/probes.py`.

These still know the plan, and change or go with it:

- `test_kept_arcs`, `test_small_refreshes`, `test_incremental`, `test_steps_of_a_night` and `test_wanted`, which test the kept arcs and the refresh themselves.
- Those that plant damage in a step or read its output: parts of `test_gate`, `test_stitch`, `test_stitch_gate`, `test_inspection`, `test_publish`, `test_frame_in_pieces`, `test_time` and `test_cache`.
- The stand-in of `test_stale_logs`, which runs four steps of the checks.
- The recorders, which aim faults at steps and know the checkpoints: `tests/faults/spot.py`, `references.py` and `tests/outside/scripts`.
