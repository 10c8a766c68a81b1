"""Time the nightly run on a cluster of real machines, and plot such timings against the number of workers.

    python benchmarks/referee/market.py market --edges 300e6
    graphquilt upload market store://market --home DIR
    python benchmarks/scaling.py measure store://market --home DIR --truth market >> timings.jsonl
    python benchmarks/scaling.py plot timings.jsonl docs/images/scaling.png

`measure` prints one JSON object a run. With --truth, the last run is exported and scored; runs with the
same digest have the same scores.
"""

import json
import subprocess
import sys
import tempfile
import time
import uuid
from itertools import groupby
from pathlib import Path
from statistics import median
from typing import Any

import typer
from meter import score

from graphquilt.home import Home

app = typer.Typer(add_completion=False)


def graphquilt(*arguments: object) -> bytes:
    return subprocess.check_output([sys.executable, "-m", "graphquilt", *map(str, arguments)])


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


@app.command()
def measure(source: str, home: Path = typer.Option(), runs: int = 3, truth: Path | None = None) -> None:  # noqa: B008
    for left in reversed(range(runs)):
        timing = timed_run(source, home)
        if truth and not left:
            with tempfile.TemporaryDirectory() as scratch:
                graphquilt("export", vectors := Path(scratch, "vectors"), "--home", home)
                timing["scores"] = score(truth, vectors)
        print(json.dumps(timing), flush=True)


@app.command()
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


if __name__ == "__main__":
    app()
