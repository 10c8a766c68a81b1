"""Which nights the checks hold: sound ones, wrecked ones, and the sound night after a wreck was promoted.

    python -m benchmarks holds GRAPH

The graph's ids must be integers. Its nights are made by `nights.write_churned`.
"""

import tempfile
from collections.abc import Callable
from dataclasses import replace
from functools import partial
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq

from benchmarks.common import make_parser, print_table
from benchmarks.inprocess import Run, prepare, run
from benchmarks.nights import write_churned
from graphquilt.kernels.columns import I64
from graphquilt.pipeline.facts import RunFacts
from graphquilt.runs.checks import Figures, concerns
from graphquilt.settings import CheckSettings


def _with_targets(edges: pa.Table, change: Callable[[I64], I64]) -> pa.Table:
    """Change the target ids of the commonest type of target."""
    types = edges["dst_type"].cast(pa.string())
    commonest = max(pc.value_counts(types).to_pylist(), key=lambda each: each["counts"])["values"]
    rows = pc.equal(types, commonest).to_numpy()
    ids = edges["dst"].to_numpy().copy()
    ids[rows] = change(ids[rows])
    return edges.set_column(edges.column_names.index("dst"), "dst", pa.array(ids))


def broken_join(edges: pa.Table, share: float) -> pa.Table:
    return _with_targets(edges, lambda ids: ids * (np.random.default_rng(0).random(len(ids)) >= share))


def permuted(edges: pa.Table) -> pa.Table:
    def permute(ids: I64) -> I64:
        distinct, places = np.unique(ids, return_inverse=True)
        return np.random.default_rng(0).permutation(distinct)[places]

    return _with_targets(edges, permute)


def repeated(edges: pa.Table, share: float) -> pa.Table:
    """That share of the rows is replaced by repeats of the others."""
    kept = np.random.default_rng(0).permutation(len(edges))[: round((1 - share) * len(edges))]
    return edges.take(np.resize(kept, len(edges)))


WRECKS: dict[str, Callable[[pa.Table], pa.Table]] = {
    "every target is 0": partial(broken_join, share=1),
    "a tenth of the targets are 0": partial(broken_join, share=0.1),
    "targets permuted": permuted,
    "nine tenths repeat the rest": partial(repeated, share=0.9),
    "three tenths repeat the rest": partial(repeated, share=0.3),
    "every row twice": lambda edges: pa.concat_tables([edges, edges]),
}


def figures(done: Run) -> Figures:
    found = Figures.of(RunFacts.model_validate(done.results["write_manifest"][0].facts))
    return found if done.spec.continues else replace(found, unrelated="it started afresh")


def _row(name: str, chain: list[Run]) -> dict[str, object]:
    """Judge the last night of the chain, as if all the others had been current in turn."""
    *earlier, last_night, tonight = map(figures, chain)
    return {
        "night": name,
        "drift": tonight.drift,
        "worst_type": max(tonight.drift_by_type.values(), default=None),
        "recall": tonight.holdout and tonight.holdout.recall,
        "popular": tonight.holdout and tonight.holdout.popular_recall,
        "held": "; ".join(concerns(tonight, last_night, CheckSettings(), earlier)),
    }


def main() -> None:
    parser = make_parser(__doc__)
    parser.add_argument("graph", type=Path)
    graph = parser.parse_args().graph
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)

        def extended(chain: list[Run], night: int, wreck: str | None = None) -> list[Run]:
            out = Path(tempfile.mkdtemp(dir=folder))
            write_churned(graph, out, night)
            if wreck:
                pq.write_table(WRECKS[wreck](pq.read_table(out / "edges")), out / "edges/all.parquet")
            return [*chain, run(*prepare(out, folder / "blobs", chain[-1].manifest if chain else None))]

        sound = extended(extended([], 0), 1)
        rows = [_row("sound", sound), _row("sound, 10 nights on", extended(sound, 11))]
        for wreck in WRECKS:
            wrecked = extended(sound, 2, wreck)
            rows += [_row(wreck, wrecked), _row("... the night after", extended(wrecked, 3))]
    print_table(rows)
