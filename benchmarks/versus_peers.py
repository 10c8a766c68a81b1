"""How do we compare with PyTorch-BigGraph and Cleora, in time and quality, on the same cores?

    python3 -m venv .benchmarks/peers
    .benchmarks/peers/bin/pip install torch torchbiggraph 'setuptools<81' pycleora scipy pyarrow psutil
    python -m benchmarks versus_peers --peers-python .benchmarks/peers/bin/python --edges 20e6 --cores 8

The systems run one after another, from Parquet to Parquet. All are timed in the same way, with their
start-up, and the referee scores them. Options that are not listed here go to `graphquilt run`.
The last line printed is one JSON list.
"""

import argparse
import json
import tempfile
from pathlib import Path

from benchmarks import nightly
from benchmarks.common import (
    REFEREE,
    add_graph_options,
    chosen_graph,
    make_parser,
    print_table,
    score,
)
from benchmarks.meter import Meter

PEERS = {
    "pbg": ["pbg"],
    "pbg-3-epochs": ["pbg", "--set", "num_epochs=3"],
    "cleora": ["cleora"],
    "cleora-16-iterations": ["cleora", "--set", "num_iterations=16"],
}
SCORES = ("community", "department", "link", "fine_link")


def row(system: str, seconds: float, cpu_seconds: float, scores: dict[str, float]) -> dict[str, object]:
    costs = {"system": system, "wall_seconds": round(seconds, 1), "cpu_seconds": round(cpu_seconds, 1)}
    return costs | {name: scores[name] for name in SCORES if name in scores}


def measure_peer(name: str, graph: Path, options: argparse.Namespace) -> dict[str, object]:
    peer, *settings = PEERS[name]
    with tempfile.TemporaryDirectory(dir=options.work) as scratch:
        vectors, meter = Path(scratch, "vectors.parquet"), Meter(options.cores, Path(scratch))
        command = [REFEREE / "peers.py", peer, graph, vectors, f"--threads={len(meter.cores)}", *settings]
        cost = meter.run(options.peers_python, *command)
        return row(name, cost.seconds, cost.cpu_seconds, score(graph, vectors))


def main() -> None:
    parser = make_parser(__doc__)
    add_graph_options(parser)
    parser.add_argument("--peers-python", required=True, help="an interpreter that has the peers installed")
    parser.add_argument("--peers", nargs="+", choices=PEERS, default=["pbg", "cleora-16-iterations"])
    parser.add_argument("--cores", type=int, default=8)
    options, run_options = parser.parse_known_args()

    graph = chosen_graph(options)
    ours = nightly.measure(graph, options.work, options.cores, run_options=run_options)
    rows = [row("graphquilt", ours["wall_seconds"], ours["cpu_seconds"], ours["scores"])]
    rows += [measure_peer(name, graph, options) for name in options.peers]
    print_table(rows)
    print(json.dumps(rows))
