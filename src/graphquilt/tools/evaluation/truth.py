"""Sampling what is known about a graph. No file is held whole, so they may be of any size.

GRAPH/truth/labels.parquet    type, id, community and optionally department; negative where unknown
GRAPH/truth/heldout.parquet   edges that the graph lacks: src_type, src, relation, dst_type, dst
GRAPH/truth/rings.parquet     optional: type, id, ring
"""

from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.dataset as ds

from graphquilt.errors import BadInputError
from graphquilt.inputs.schema import as_bad_input
from graphquilt.kernels.columns import I64
from graphquilt.kernels.keys import Keys
from graphquilt.paths import local_path

_COLUMNS = {
    "labels": ["type", "id", "community"],
    "heldout": ["src_type", "src", "relation", "dst_type", "dst"],
    "rings": ["type", "id", "ring"],
}


class Truth:
    def __init__(self, graph: Path, type_names: Sequence[str]) -> None:
        self._folder = local_path(graph, "a graph's truth must be in a local folder") / "truth"
        self._type_names = type_names
        self._rng = np.random.default_rng(0)

    def sample(self, name: str, count: int, where: ds.Expression | None = None) -> pa.Table:
        """Up to `count` random rows, in random order. Each batch is sampled as it is read, to save memory."""
        with self._opened(name) as dataset:
            share = 1.05 * count / max(1, dataset.count_rows(filter=where))
            batches = dataset.to_batches(filter=where, batch_readahead=1)
            thinned = (batch.filter(self._rng.random(len(batch)) < share) for batch in batches)
            table = pa.Table.from_batches(thinned, dataset.schema).unify_dictionaries()
        return table.take(self._rng.permutation(len(table))[:count])

    def rings(self) -> pa.Table | None:
        if not (self._folder / "rings.parquet").exists():
            return None
        with self._opened("rings") as dataset:
            return dataset.to_table()

    def communities(self, nodes: Keys, ids: pa.ChunkedArray) -> I64:
        """The community of each of these distinct nodes that has one of these ids, or else -1."""
        with self._opened("labels") as dataset:
            labels = dataset.to_table(filter=ds.field("id").isin(ids))
        rows = nodes.find(self.keys(labels))
        communities = np.full(len(nodes), -1)
        communities[rows[rows >= 0]] = integers(labels["community"])[rows >= 0]
        return communities

    def keys(self, table: pa.Table, type_column: str = "type", id_column: str = "id") -> Keys:
        names = table[type_column].cast(pa.string())
        types = pc.index_in(names, pa.array(self._type_names))
        if types.null_count:
            unknown = names.filter(types.is_null())[0]
            raise BadInputError(f"{self._folder} is not of this run's graph, which has no type '{unknown}'")
        ids = table[id_column]
        ids = ids.cast(pa.int64() if pa.types.is_integer(ids.type) else pa.large_string())
        return Keys.of(np.array(types), ids.combine_chunks())

    @contextmanager
    def _opened(self, name: str) -> Iterator[ds.Dataset]:
        file = self._folder / f"{name}.parquet"
        if not file.is_file():
            raise BadInputError(
                f"{file}: no such file; `graphquilt synth` makes a graph with its truth, "
                "and a lake's with --only-truth. "
                "For the scores that every run gives itself, use `graphquilt status`"
            )
        with as_bad_input(str(file)):
            dataset = ds.dataset(file)
            if missing := set(_COLUMNS[name]) - set(dataset.schema.names):
                raise ValueError(f"there is no column {min(missing)!r}")
            yield dataset


def integers(column: pa.ChunkedArray) -> I64:
    return np.asarray(column.cast(pa.int64()).fill_null(-1))
