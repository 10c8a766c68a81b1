"""Copies of a graph with weights on its edges, which are either pure noise or say which edges are real.

Nothing here reads the graph's truth, so the weights cannot leak the labels on which vectors are scored.
"""

from collections.abc import Callable
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

Change = Callable[[pa.Table, np.random.Generator], pa.Table]


def write_copy(graph: Path, copy: Path, change: Change) -> Path:
    """Write the graph's edges as `change` returns them, a file at a time, and link to its other folders."""
    (copy / "edges").mkdir(parents=True)
    for folder in ("nodes", "truth"):
        if (graph / folder).exists():
            (copy / folder).symlink_to((graph / folder).resolve())
    for number, file in enumerate(sorted((graph / "edges").glob("*.parquet"))):
        pq.write_table(change(pq.read_table(file), np.random.default_rng(number)), copy / "edges" / file.name)
    return copy


def random_weights(edges: pa.Table, random: np.random.Generator) -> pa.Table:
    """Weights of exp(N(0, 2²)), which span orders of magnitude and mean nothing."""
    return _with_weights(edges, random.normal(0, 2, len(edges)))


def half_false(edges: pa.Table, random: np.random.Generator, spread: float | None) -> pa.Table:
    """Make half of the edges false, like accidental clicks, and give the true ones more weight on average.

    The false edges swap targets with others of their kind, so every node keeps its degree. `spread` is the
    standard deviation of the weights' logarithms, and None leaves the weights out. Half of that variance is
    noise, so a false edge still outweighs a true one in 8% of pairs.
    """
    is_false, donors = random.random(len(edges)) < 0.5, np.arange(len(edges))
    kind = ["src_type", "relation", "dst_type"]
    false_edges = edges.select(kind).append_column("row", pa.array(donors)).filter(is_false)
    groups = false_edges.unify_dictionaries().group_by(kind, use_threads=False).aggregate([("row", "list")])
    for group in groups["row_list"]:
        rows = group.values.to_numpy()
        donors[rows] = random.permutation(rows)
    edges = edges.set_column(edges.column_names.index("dst"), "dst", edges["dst"].take(donors))
    if spread is None:
        return edges
    signal, noise = np.where(is_false, -1, 1), random.normal(size=len(edges))
    return _with_weights(edges, spread * (signal + noise) / np.sqrt(2))


def _with_weights(edges: pa.Table, logarithms: np.ndarray) -> pa.Table:
    return edges.append_column("weight", pa.array(np.exp(logarithms), pa.float32()))
