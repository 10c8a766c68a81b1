"""Sampling what is known about a graph. Files are read one batch at a time, so they may be of any size.

GRAPH/truth/labels.parquet    type, id, community and optionally department; negative where unknown
GRAPH/truth/heldout.parquet   edges that the graph lacks: src_type, src, relation, dst_type, dst
GRAPH/truth/rings.parquet     optional: type, id, ring
"""

from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Final

import numpy as np
import pyarrow as pa
import pyarrow.dataset as ds
import pyarrow.parquet as pq

from graphquilt.errors import BadInputError
from graphquilt.inputs import values
from graphquilt.inputs.schema import as_bad_input
from graphquilt.kernels.columns import I32, I64
from graphquilt.kernels.keys import Keys
from graphquilt.paths import local_path

_END_COLUMNS: Final = ["src_type", "src", "dst_type", "dst"]
_BATCH_ROWS: Final = 1 << 20
_THREADS: Final = 8


class Truth:
    def __init__(self, graph: Path, type_names: Sequence[str]) -> None:
        self._graph = local_path(graph, "a graph's truth must be in a local folder")
        self._type_names = list(type_names)
        self._labels = graph / "truth" / "labels.parquet"
        self._rng = np.random.default_rng(0)

    def labelled(self, count: int) -> pa.Table:
        return self._sample(self._labels, ["type", "id", "community"], count, ds.field("community") >= 0)

    def held_out(self, count: int) -> pa.Table:
        return self._sample(self._graph / "truth" / "heldout.parquet", [*_END_COLUMNS, "relation"], count)

    def rings(self) -> pa.Table | None:
        file = self._graph / "truth" / "rings.parquet"
        return _open(file, ["type", "id", "ring"]).to_table() if file.exists() else None

    def communities(self, nodes: Keys) -> I64:
        """The community of each of these distinct nodes, or -1 where it is unknown."""
        communities = np.full(len(nodes), -1)
        for batch in _batches(self._labels, ["type", "id", "community"]):
            rows = nodes.find(self.keys(batch))
            communities[rows[rows >= 0]] = integers(batch["community"])[rows >= 0]
        return communities

    def degrees(self, nodes: Keys) -> I64 | None:
        """Count the edges of distinct nodes, if the graph has them as Parquet with the usual columns."""
        files = sorted(self._graph.glob("edges/**/*.parquet"))
        if not files or not all(set(_END_COLUMNS) <= set(_open(file, []).schema.names) for file in files):
            return None

        def count(some: list[Path]) -> I64:
            counts = np.zeros(len(nodes), np.int64)
            for file in some:
                for batch in _batches(file, _END_COLUMNS):
                    rows = nodes.find(self.ends(batch))
                    counts += np.bincount(rows[rows >= 0], minlength=len(nodes))
            return counts

        with ThreadPoolExecutor(_THREADS) as pool:
            counts = list(pool.map(count, [files[at::_THREADS] for at in range(_THREADS)]))
        return np.asarray(sum(counts))

    def ends(self, edges: pa.Table) -> Keys:
        """All the sources, and then all the targets."""
        return Keys.joined([self.keys(edges, "src_type", "src"), self.keys(edges, "dst_type", "dst")])

    def keys(self, table: pa.Table, type_column: str = "type", id_column: str = "id") -> Keys:
        names, codes = encoded(table[type_column])
        if unknown := sorted(set(names) - set(self._type_names)):
            raise BadInputError(f"{self._graph} is not this run's graph, which has no type {unknown[0]!r}")
        types = np.array([self._type_names.index(name) for name in names], np.int32)[codes]
        ids = table[id_column]
        ids = ids.cast(pa.int64() if pa.types.is_integer(ids.type) else pa.large_string())
        return Keys.of(types, ids.combine_chunks())

    def _sample(
        self, file: Path, needs: list[str], count: int, where: ds.Expression | None = None
    ) -> pa.Table:
        """Up to `count` random rows, in random order. Each batch is sampled as it is read, to save memory."""
        dataset = _open(file, needs)
        with as_bad_input(str(file)):
            share = 1.05 * count / max(1, dataset.count_rows(filter=where))
            batches = dataset.to_batches(filter=where, batch_readahead=1)
            thinned = (batch.filter(self._rng.random(len(batch)) < share) for batch in batches)
            table = pa.Table.from_batches(thinned, dataset.schema).unify_dictionaries()
        return table.take(self._rng.permutation(len(table))[:count])


def integers(column: pa.ChunkedArray) -> I64:
    return np.asarray(column.cast(pa.int64()).fill_null(-1))


def encoded(column: pa.ChunkedArray) -> tuple[list[str], I32]:
    """The names that occur in a column of labels, and each row's position among them."""
    labels = values.finished(values.usable("type", column, integer_ids=False, unit=None))
    return labels.dictionary.to_pylist(), labels.indices.to_numpy()


def _open(file: Path, needs: list[str]) -> ds.Dataset:
    if not file.is_file():
        raise BadInputError(
            f"{file}: no such file; `graphquilt synth` makes a graph with its truth. "
            "For the scores that every run gives itself, use `graphquilt status`"
        )
    with as_bad_input(str(file)):
        dataset = ds.dataset(file, format="parquet")
    if missing := [name for name in needs if name not in dataset.schema.names]:
        raise BadInputError(f"{file}: there is no column {missing[0]!r}")
    return dataset


def _batches(file: Path, columns: list[str]) -> Iterator[pa.Table]:
    labels = [name for name in columns if name.endswith("type")]
    with as_bad_input(str(file)), pq.ParquetFile(file, read_dictionary=labels, pre_buffer=False) as parquet:
        for batch in parquet.iter_batches(_BATCH_ROWS, columns=columns, use_threads=False):
            yield pa.Table.from_batches([batch])
