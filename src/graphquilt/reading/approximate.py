"""Approximate search among the nodes of a large type, through a USearch index that is kept in the home.

The index knows only cosines, so a bias is folded into two extra coordinates. If c is a node's bias less the
middle of all the biases, and r is the largest |c|, then

    a node x becomes   (x, c, sqrt(r² - c²))
    a query q becomes  (q, 1, 0)

All nodes then have the same length, so their cosines with the query are in the order of q·x + bias.
"""

import shutil
import tempfile
from collections.abc import Callable, Iterable
from contextlib import suppress
from pathlib import Path
from typing import TYPE_CHECKING, Final, TypeAlias

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from graphquilt.errors import UsageError
from graphquilt.kernels.columns import F32
from graphquilt.pipeline.published import NodeType
from graphquilt.pipeline.scan import vectors_of
from graphquilt.reading.ids import arrow_type
from graphquilt.settings import DIMENSION

if TYPE_CHECKING:
    from usearch.index import Index

Scan: TypeAlias = Callable[[], Iterable[pa.RecordBatch]]
"""Starts a new pass over all the nodes of a type."""

_CONNECTIVITY: Final = 16
_BREADTH_TO_BUILD: Final = 128
_BREADTH_TO_SEARCH: Final = 2048
"""A query of another type lies far from the indexed nodes. With a breadth of 256, its recall was 0.89."""
_SPARE_CANDIDATES: Final = 30
_NODES_PER_THREAD: Final = 10_000
"""When two threads insert nodes close together, USearch can leave one that no search reaches. That is rare
in a large graph, so threads are added only as the graph grows."""
_COPIES: Final = 16
"""Each extra coordinate is spread over this many, since one large value would use up the 8 bits' range."""


class TypeIndex:
    """An HNSW graph of 8-bit vectors. It proposes candidates, which the caller then scores exactly.

    Both of its files are memory-mapped, so the readers on one machine share a copy and start at once.
    """

    def __init__(self, folder: Path, *, with_bias: bool) -> None:
        self._with_bias = with_bias
        self._ids = pa.ipc.open_file(pa.memory_map(str(folder / "ids.arrow"))).read_all()["id"]
        self._graph = _new_graph(with_bias)
        self._graph.view(str(folder / "graph.usearch"))

    def candidates(self, query: F32, k: int) -> pa.ChunkedArray:
        """The ids of somewhat more than k nodes, which very likely include the best k."""
        if self._with_bias:
            query = _extended(query, np.array([1, 0], np.float32))
        return self._ids.take(self._graph.search(_quantized(query), k + _SPARE_CANDIDATES).keys)


def build_index(folder: Path, kind: NodeType, scan: Scan, *, with_bias: bool) -> None:
    """The folder appears only once it is complete. If two readers build it, the first to finish wins."""
    try:
        folder.parent.mkdir(parents=True, exist_ok=True)
        with tempfile.TemporaryDirectory(dir=folder.parent) as temporary:
            draft = Path(temporary, "index")
            draft.mkdir()
            _write_index(draft, kind, scan, with_bias)
            with suppress(OSError):
                draft.rename(folder)
    except OSError as error:
        raise UsageError(f"cannot keep an index in {folder.parent}: {error}; search exactly") from error


def drop_indexes(root: Path, keep: set[str]) -> None:
    """Delete the indexes of every run but those to keep. A reader that has one open is not disturbed."""
    for folder in root.glob("*"):
        if folder.name not in keep:
            shutil.rmtree(folder, ignore_errors=True)


def _write_index(folder: Path, kind: NodeType, scan: Scan, with_bias: bool) -> None:
    graph, ids = _new_graph(with_bias), []
    points = _fold_bias(scan) if with_bias else vectors_of
    for batch in scan():
        keys = np.arange(len(graph), len(graph) + len(batch), dtype=np.uint64)
        threads = min(pa.cpu_count(), 1 + len(graph) // _NODES_PER_THREAD)
        graph.add(keys, _quantized(points(batch)), threads=threads)
        ids.append(batch["id"].cast(arrow_type(kind)))
    graph.save(str(folder / "graph.usearch"))
    table = pa.table({"id": pa.concat_arrays(ids)})
    with pa.ipc.new_file(str(folder / "ids.arrow"), table.schema) as file:
        file.write_table(table)


def _fold_bias(scan: Scan) -> Callable[[pa.RecordBatch], F32]:
    """Find the range of the biases, and return the function that gives a batch's extended vectors."""
    biases = np.concatenate([batch["bias"].to_numpy() for batch in scan()])
    middle, radius = (biases.max() + biases.min()) / 2, (biases.max() - biases.min()) / 2

    def points(batch: pa.RecordBatch) -> F32:
        centred = batch["bias"].to_numpy() - middle
        padding = np.sqrt(np.maximum(radius**2 - centred**2, 0))
        return _extended(vectors_of(batch), np.stack([centred, padding], axis=1))

    return points


def _extended(vectors: F32, extra: F32) -> F32:
    """Append copies of the extra coordinates, scaled so that they add up to the same dot products."""
    return np.concatenate([vectors, extra.repeat(_COPIES, axis=-1) * _COPIES**-0.5], axis=-1)


def _new_graph(with_bias: bool) -> "Index":
    from usearch.index import Index

    return Index(
        ndim=DIMENSION + 2 * _COPIES if with_bias else DIMENSION,
        metric="cos",
        dtype="i8",
        connectivity=_CONNECTIVITY,
        expansion_add=_BREADTH_TO_BUILD,
        expansion_search=_BREADTH_TO_SEARCH,
    )


def _quantized(vectors: F32) -> NDArray[np.int8]:
    """Scale each vector to fill the range of 8 bits, which does not change its cosines.

    USearch itself would multiply a unit vector by 127, and so use only about a quarter of that range.
    """
    peaks = np.abs(vectors).max(-1, keepdims=True).clip(min=1e-30)
    quantized: NDArray[np.int8] = np.rint(vectors * (127 / peaks)).astype(np.int8)
    return quantized
