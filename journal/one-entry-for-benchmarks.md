# One entry point for the benchmarks

**The problem.** The benchmarks were started in two ways, imported each other in two ways, and nothing said which
of them answered what. Some had answered their question once, and still had to be mended after every change to the pipeline.

**The choice.** `python -m benchmarks NAME` runs any module that defines `main`, and `benchmarks/README.md` lists them.
We considered one command-line application with a subcommand for each. It would import every benchmark at once, and
most of them import graphquilt's internals, so `nightly` could no longer have timed an older version. We also considered a
list of names in the entry point, but that is one more place to forget.

We kept a benchmark if a likely change to the code would make someone ask its question again.

| Removed | What it answered | Last in |
|---|---|---|
| `fold_in.py` | A node that is folded in lands in its own community about as often as a trained one. | 72abaef |
| Mt-KaHyPar, in `cut.py` | It reaches a lower fan-out than we do, but cuts nearly as many arcs as a hash. | 72abaef |
| `ablations.py` | What each part of the first method, with its SGD trainer, added. | 5e38b48 |
| `production.py` | What single tasks of production's size cost, and how fast the SGD kernel ran. | 5e38b48 |

`hub.py` is now `steps`, because its table of each step's cost serves any graph. Older entries of this journal give
commands such as `python benchmarks/nightly.py`, which is now `python -m benchmarks nightly`, with the same options.
