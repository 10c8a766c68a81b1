"""Which nights the checks hold: sound ones, and ones that are wrecked in several ways.

    python -m benchmarks holds GRAPH

The graph's ids must be integers. Its nights are made by `nights.write_churned`, but no node is replaced:
that gives its edges to a new id, which the checks rightly hold.
"""

import tempfile
from pathlib import Path

import pyarrow.parquet as pq

from benchmarks.common import make_parser, print_table
from benchmarks.nights import write_churned
from graphquilt.runs.checks import concerns
from graphquilt.settings import CheckSettings
from support.inprocess import Run, prepare, run
from support.nights import WRECKS, figures


def _row(name: str, chain: list[Run]) -> dict[str, object]:
    """Judge the last night of the chain, as if the one before it were current."""
    last_night, tonight = map(figures, chain[-2:])
    return {
        "night": name,
        "drift": tonight.drift,
        "worst_type": max(tonight.drift_by_type.values(), default=None),
        "recall": tonight.holdout and tonight.holdout.recall,
        "popular": tonight.holdout and tonight.holdout.popular_recall,
        "held": "; ".join(concerns(tonight, last_night, CheckSettings())),
    }


def main() -> None:
    parser = make_parser(__doc__)
    parser.add_argument("graph", type=Path)
    graph = parser.parse_args().graph
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)

        def extended(chain: list[Run], night: int, wreck: str | None = None) -> list[Run]:
            out = Path(tempfile.mkdtemp(dir=folder))
            write_churned(graph, out, night, replaces_nodes=False)
            if wreck:
                pq.write_table(WRECKS[wreck](pq.read_table(out / "edges")), out / "edges/all.parquet")
            return [*chain, run(*prepare(out, folder / "blobs", chain[-1].manifest if chain else None))]

        sound = extended(extended([], 0), 1)
        rows = [_row("sound", sound), _row("sound, 10 nights on", extended(sound, 11))]
        for wreck in WRECKS:
            rows.append(_row(wreck, extended(sound, 2, wreck)))
    print_table(rows)
