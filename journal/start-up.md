# The time before a small run starts

**Problem.** The README's example does 0.6 s of work, and took 3.3 to 4.2 s on an idle AMD EPYC of 32 cores, and 6 s on a busy Xeon. The aim is 3 s, and 20 s the first time.
A timeline on the Xeon showed these in series: pandas 0.5 s, the command's imports 1.2 s, the fork server's imports and kernels 1.8 s, the tasks 0.9 s, and Python's exit 0.6 to 0.9 s.

| Change | Gain by itself, on the Xeon |
|---|---|
| The fork server starts before the command imports Numba | It starts 0.6 to 0.8 s sooner |
| Only the fork server loads all the kernels | 0.3 CPU s. Compiling now follows the submission, so a deadline counts it, which mends [x3b](bugs/x3b-the-lock-for-compiling.md) |
| Task processes cannot import pandas or SciPy, which Arrow and Numba otherwise load | 0.3 s in each task process, and 0.2 s in the fork server |
| No garbage collection while the fork server loads | Within the noise |
| `scripts/setup` writes bytecode | 0.3 s a process where `PYTHONDONTWRITEBYTECODE` is set |

**The gain did not show on the idle machine.** Alternating with 6f955a3 there, both with bytecode, c8411bc took 3.6 to 4.6 s against 3.3 to 4.2, in six runs each. On the busy Xeon it took 4.8 s against 6.1.
So the aim of 3 s is missed. The first run took 16.6 to 19.7 s, against 16.4 to 22.2.

**What failed.**

- Sixteen processes for compiling, and not eight (c8411bc), took the same time and a sixth more CPU time. The slowest kernel decides.
- Skipping the last garbage collection would save most of the exit, and the command does so. A library must not: a script's file that was never closed would lose its last bytes.
- Computing the method's small tables without a kernel only moves Numba's own start from a moment when the command waits anyway to the first query.

What is left is importing Numba twice. A resident process would avoid that, but would outlive the user's script.
