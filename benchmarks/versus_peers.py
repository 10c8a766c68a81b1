"""How do we compare with PyTorch-BigGraph, Cleora and ALS, in time and quality, on the same cores?

    python3 -m venv .benchmarks/peers
    .benchmarks/peers/bin/pip install torch torchbiggraph 'setuptools<81' pycleora implicit pyspark \\
        scipy pyarrow psutil threadpoolctl
    python -m benchmarks versus_peers --peers-python .benchmarks/peers/bin/python --graph GRAPH --cores 8

The systems run one after another, from Parquet to Parquet. All are timed in the same way, with their
start-up, and the referee scores them. Spark needs Java. The last line printed is one JSON list.
"""

import argparse
import json
import subprocess
import tempfile
from pathlib import Path

from benchmarks import nightly
from benchmarks.common import (
    GRAPHQUILT,
    REFEREE,
    add_graph_options,
    chosen_graph,
    make_parser,
    print_table,
    score,
)
from benchmarks.meter import Cost, Meter

PEERS = {
    "pbg": ["peers.py", "pbg"],
    "cleora": ["peers.py", "cleora"],
    "implicit": ["rec_peers.py", "als"],
    "spark": ["rec_peers.py", "spark"],
}
SCORES = ("community", "department", "link", "fine_link")


def run_peer(system: str, graph: Path, vectors: Path, meter: Meter, python: str) -> Cost:
    name, *settings = system.split(",")
    script, peer = PEERS[name]
    command = [REFEREE / script, peer, graph, vectors, f"--threads={len(meter.cores)}"]
    return meter.run(python, *command, *(f"--set={setting}" for setting in settings))


def run_graphquilt(system: str, graph: Path, vectors: Path, meter: Meter) -> Cost:
    """`system` may name the interpreter of another version."""
    _, _, python = system.partition(",")
    graphquilt = (python, "-m", "graphquilt") if python else GRAPHQUILT
    home = vectors.with_name("home")
    nightly.warm_up(vectors.with_name("warm-up"), graphquilt)
    run = meter.run(*graphquilt, "run", graph, "--home", home)
    export = meter.run(*graphquilt, "export", vectors, "--home", home)
    return Cost(run.seconds + export.seconds, run.cpu_seconds + export.cpu_seconds)


def recall(graph: Path, vectors: Path, options: argparse.Namespace, *ranking: str) -> float:
    command = [REFEREE / "recall.py", graph, vectors, f"--sources={options.sources}", *ranking]
    return round(json.loads(subprocess.check_output([options.peers_python, *command]))["recall@20"], 4)


def measure(system: str, graph: Path, options: argparse.Namespace) -> dict[str, object]:
    with tempfile.TemporaryDirectory(dir=options.work) as scratch:
        vectors = Path(scratch, "vectors")
        meter = Meter(options.cores, Path(scratch))
        if system.startswith("graphquilt"):
            cost = run_graphquilt(system, graph, vectors, meter)
        else:
            cost = run_peer(system, graph, vectors, meter, options.peers_python)
        row: dict[str, object] = {
            "system": system,
            "wall_seconds": round(cost.seconds, 1),
            "cpu_seconds": round(cost.cpu_seconds),
            "peak_gb": round(meter.peak_memory / 1e9, 1),
            "recall": recall(graph, vectors, options),
        }
        for ranking in options.rankings:
            row[ranking] = recall(graph, vectors, options, *(f"--{flag}" for flag in ranking.split(",")))
        if (graph / "truth/labels.parquet").exists():
            scores = score(graph, vectors)
            row |= {name: scores[name] for name in SCORES if name in scores}
    return row


def main() -> None:
    parser = make_parser(__doc__)
    add_graph_options(parser)
    parser.add_argument("--peers-python", required=True, help="an interpreter that has the peers installed")
    parser.add_argument(
        "--systems",
        nargs="+",
        default=["graphquilt", "pbg", "cleora,num_iterations=16"],
        help=f"graphquilt[,PYTHON], or one of {', '.join(PEERS)} with any ,SETTING=VALUE. "
        "ALS embeds only the commonest relation, so give it a graph with just one",
    )
    parser.add_argument("--cores", type=int, default=8)
    parser.add_argument("--sources", type=int, default=6000, help="how many are asked about, for the recall")
    parser.add_argument(
        "--rankings",
        nargs="+",
        default=[],
        help="more ways to rank, for vectors with no bias: options of recall.py, such as unit,prior=0.03",
    )
    options = parser.parse_args()

    graph = chosen_graph(options)
    rows = [measure(system, graph, options) for system in options.systems]
    print_table(rows)
    print(json.dumps(rows))
