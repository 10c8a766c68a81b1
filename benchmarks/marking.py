"""Score a run that was made in this process as the referee would, without exporting it."""

from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq

from benchmarks.inprocess import Published
from benchmarks.referee import score
from graphquilt.kernels.columns import I32
from graphquilt.kernels.keys import Keys


def find(published: Published, types: pa.Array, ids: pa.Array) -> I32:
    """The rows of nodes with integer ids, or -1."""
    names = pa.array(published.manifest.type_names, pa.large_string())
    places = pc.index_in(types.cast(pa.large_string()), names).to_numpy().astype(np.int32)
    return published.keys.find(Keys.of(places, ids.cast(pa.int64())))


def ring_recall(graph: Path, published: Published, node_type: str) -> float:
    """Fellows of a fraud ring among a member's ten nearest, as a share of the most that there could be."""
    members = pq.read_table(graph / "truth/rings.parquet", filters=pc.field("type") == node_type)[:600]
    rows = find(published, members["type"].combine_chunks(), members["id"].combine_chunks())
    rings, shares = members["ring"].to_numpy(), []
    others = published.vectors[published.keys.types == published.manifest.type_names.index(node_type)]
    for ring in np.unique(rings):
        own = published.vectors[rows[rings == ring]]
        eleventh = np.partition(own @ others.T, -11, axis=1)[:, -11, None]  # The nearest is the node itself.
        fellows = ((own @ own.T >= eleventh - 1e-6).sum(axis=1) - 1).clip(max=10)
        shares.append(fellows.mean() / min(len(own) - 1, 10))
    return round(float(np.mean(shares)), 3)


class Exam(score.Exam):
    def __init__(self, graph: Path) -> None:
        super().__init__(graph)
        parts = pc.split_pattern(self.wanted, "\x1f")
        self._types, self._ids = pc.list_element(parts, 0), pc.list_element(parts, 1)

    def rows(self, published: Published) -> I32:
        """The rows of the nodes that the referee scores."""
        return find(published, self._types, self._ids)

    def mark(self, published: Published, seams: Published | None = None) -> dict[str, float]:
        """The referee's scores. `seams` is the run whose partitions count, if not this one."""
        seams = seams or published
        scores = self.score(published.vectors[self.rows(published)], seams.partitions[self.rows(seams)])
        return {name: round(value, 3) for name, value in scores.items()}
