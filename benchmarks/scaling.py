"""How does the time of a run on real machines fall as workers are added?

    python benchmarks/referee/market.py market --edges 300e6
    graphquilt upload market store://market --home DIR
    python -m benchmarks scaling measure store://market --home DIR --truth market >> timings.jsonl
    python -m benchmarks scaling plot timings.jsonl scaling.png

`measure` prints one JSON object a run. With --truth, the last run is exported and scored; runs with the
same digest have the same scores. `plot` needs Matplotlib.
"""

import json
import subprocess
import tempfile
import time
import uuid
from itertools import groupby
from pathlib import Path
from statistics import median
from typing import Any

from benchmarks.common import GRAPHQUILT, make_parser, score
from graphquilt.home import Home


def graphquilt(*arguments: object) -> bytes:
    return subprocess.check_output([*GRAPHQUILT, *map(str, arguments)])


def timed_run(source: str, home: Path) -> dict[str, Any]:
    run_id, cluster = f"scaling-{uuid.uuid4().hex[:8]}", Home(home).require_cluster()
    began = time.monotonic()
    graphquilt("run", source, "--home", home, "--run-id", run_id, "--fresh")
    seconds = time.monotonic() - began
    status = json.loads(graphquilt("status", "--home", home, "--run", run_id, "--json"))
    return {
        "machines": len(cluster.nodes),
        "workers": len(cluster.having("worker")),
        "stores": len(cluster.having("store")),
        "seconds": round(seconds, 1),
        "digest": status["digest"][:16],
        "stages": {stage["name"]: round(stage["seconds"], 1) for stage in status["stages"]},
    }


def measure(source: str, home: Path, runs: int, truth: Path | None) -> None:
    for left in reversed(range(runs)):
        timing = timed_run(source, home)
        if truth and not left:
            with tempfile.TemporaryDirectory() as scratch:
                graphquilt("export", vectors := Path(scratch, "vectors"), "--home", home)
                timing["scores"] = score(truth, vectors)
        print(json.dumps(timing), flush=True)


def plot(timings: Path, picture: Path) -> None:
    from matplotlib.figure import Figure

    runs = sorted(map(json.loads, timings.read_text().splitlines()), key=lambda run: run["workers"])
    by_size = {
        size: [run["seconds"] for run in some] for size, some in groupby(runs, lambda run: run["workers"])
    }
    sizes, medians = list(by_size), [median(seconds) for seconds in by_size.values()]
    figure = Figure(figsize=(6.4, 3.4), layout="constrained")
    axes = figure.subplots()
    axes.plot(sizes, [medians[0] * sizes[0] / size for size in sizes], "--", color="#9aa5b1", label="perfect")
    axes.plot(sizes, medians, color="#2f7ed8", label="median")
    axes.plot(
        [run["workers"] for run in runs], [run["seconds"] for run in runs], ".", color="#1f2933", label="runs"
    )
    axes.set(xscale="log", ylim=(0, None), xlabel="one-core workers", ylabel="seconds")
    axes.set_xticks(sizes, labels=map(str, sizes))
    axes.minorticks_off()
    axes.spines[["top", "right"]].set_visible(False)
    axes.legend(frameon=False)
    figure.savefig(picture, dpi=130)


def main() -> None:
    parser = make_parser(__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    measuring = commands.add_parser("measure", help="time some fresh runs on a cluster")
    measuring.add_argument("source")
    measuring.add_argument("--home", type=Path, required=True)
    measuring.add_argument("--runs", type=int, default=3)
    measuring.add_argument("--truth", type=Path, help="a local copy of the graph, with its truth")
    plotting = commands.add_parser("plot", help="draw the timings against the number of workers")
    plotting.add_argument("timings", type=Path)
    plotting.add_argument("picture", type=Path)
    options = parser.parse_args()
    if options.command == "measure":
        measure(options.source, options.home, options.runs, options.truth)
    else:
        plot(options.timings, options.picture)
