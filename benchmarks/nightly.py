"""How long does the nightly run take, from raw edges to exported vectors, at the quality floor?

    python -m benchmarks nightly --edges 20e6 --partitions 32 --workers 8 --stores 3

It uses only the command line, so it can time any version: put that version's src/ on PYTHONPATH.
Wall time covers `run` and `export`. CPU time covers all processes, from the cluster's start to its end.
It exits with 1 if a score is under its floor.
Options that are not listed here go to `graphquilt run`. The last line printed is one JSON object.
"""

import json
import subprocess
import sys
import tempfile
from collections.abc import Sequence
from dataclasses import asdict
from pathlib import Path
from typing import Any

from benchmarks.common import (
    GRAPHQUILT,
    MARKET_FLOORS,
    add_graph_options,
    chosen_graph,
    make_parser,
    print_table,
    score,
)
from benchmarks.meter import Meter


def floors_for(edges: int) -> dict[str, float]:
    """The floors of the largest market that is no larger, since every system scores lower on a small one."""
    # A market has slightly fewer edges than were asked for, as its held-out pairs are taken out.
    sizes = [size for size in MARKET_FLOORS if edges >= 0.95 * size]
    return MARKET_FLOORS[max(sizes)] if sizes else {}


def warm_up(scratch: Path, graphquilt: Sequence[str] = GRAPHQUILT) -> None:
    """Let Numba compile the kernels. It does so once for each installation, so that is not timed."""
    for command in (
        ["synth", scratch / "graph", "--edges=50000"],
        ["run", scratch / "graph", "--partitions=2", "--home", scratch / "home"],
        ["export", scratch / "vectors", "--home", scratch / "home"],
    ):
        subprocess.run([*graphquilt, *command], check=True, stdout=subprocess.DEVNULL)


def measure(
    graph: Path,
    work: Path,
    cores: int | None,
    cluster: Sequence[str] = (),
    run_options: Sequence[str] = (),
) -> dict[str, Any]:
    """Time one run in a new home, which is embedded unless there are options for `cluster up`."""
    with tempfile.TemporaryDirectory(dir=work) as scratch:
        warm_up(Path(scratch, "warm-up"))
        home, vectors = Path(scratch, "home"), Path(scratch, "vectors")
        meter, costs = Meter(cores, home), {}
        try:
            if cluster:
                costs["cluster up"] = meter.run(*GRAPHQUILT, "cluster", "up", "--home", home, *cluster)
            costs["run"] = meter.run(*GRAPHQUILT, "run", graph, "--home", home, *run_options)
            costs["export"] = meter.run(*GRAPHQUILT, "export", vectors, "--home", home)
            status = json.loads(subprocess.check_output([*GRAPHQUILT, "status", "--json", "--home", home]))
        finally:
            if cluster:
                costs["cluster down"] = meter.run(*GRAPHQUILT, "cluster", "down", "--home", home)
        scores = score(graph, vectors)
    return {
        **{name: status[name] for name in ("nodes", "edges", "digest")},
        "partitions": len(status["partitions"]),
        "cores": len(meter.cores),
        "stages": [
            {"name": s["name"], "seconds": round(s["seconds"], 1), "cpu_seconds": round(s["cpu_seconds"], 1)}
            for s in status["stages"]
        ],
        "commands": [{"name": name, **asdict(cost)} for name, cost in costs.items()],
        "scores": scores,
        "peak_rss_gb": round(meter.peak_rss / 1e9, 2),
        "peak_disk_gb": round(meter.peak_disk / 1e9, 2),
        "cpu_seconds": round(sum(cost.cpu_seconds for cost in costs.values()), 1),
        "wall_seconds": round(costs["run"].seconds + costs["export"].seconds, 1),
    }


def main() -> None:
    parser = make_parser(__doc__)
    add_graph_options(parser)
    parser.add_argument("--workers", type=int, help="use a local cluster with this many workers")
    parser.add_argument("--stores", type=int, default=3)
    parser.add_argument("--cores", type=int, help="pin every process to this many cores")
    options, run_options = parser.parse_known_args()

    cluster = [f"--workers={options.workers}", f"--stores={options.stores}"] if options.workers else []
    result = measure(chosen_graph(options), options.work, options.cores, cluster, run_options)
    scores = result["scores"]
    floors = floors_for(result["edges"])
    # A graph that was trained whole has no seams to score.
    missed = [name for name, floor in floors.items() if name in scores and scores[name] < floor]

    print_table(result["stages"])
    print_table(result["commands"])
    print_table([{"score": name, "value": scores[name], "floor": floors.get(name, "")} for name in scores])
    print(json.dumps({"under_floor": missed, **result}))
    sys.exit(1 if missed else 0)
