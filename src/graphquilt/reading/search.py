"""Nearest neighbours among the nodes of one type: exactly, or through a USearch index kept in the home."""

import shutil
import tempfile
from collections.abc import Callable, Iterable
from contextlib import suppress
from pathlib import Path
from typing import TYPE_CHECKING, Final, NamedTuple

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from graphquilt.errors import UsageError
from graphquilt.kernels.columns import F32
from graphquilt.pipeline.published import NodeType
from graphquilt.reading.ids import Id, arrow_type
from graphquilt.reading.shards import vectors_of
from graphquilt.settings import DIMENSION

if TYPE_CHECKING:
    from usearch.index import Index

SMALL_TYPE: Final = 250_000
"""Up to here a type's vectors take 128 MB, and comparing a query with them all takes milliseconds."""

_STRIDE: Final = 4096
"""Short, so that most queries soon find nothing better in a stride and are spared the selection."""
_LINKS: Final = 16
_BREADTH_TO_BUILD: Final = 128
_BREADTH_TO_SEARCH: Final = 2048
"""Wide, because a query of another type lies off the indexed nodes: at 256, such recall was 0.89."""
_SPARE_CANDIDATES: Final = 30


class Neighbour(NamedTuple):
    type: str
    id: Id
    cosine: float


def exact_nearest(
    batches: Iterable[pa.RecordBatch], kind: NodeType, queries: F32, k: int
) -> list[list[Neighbour]]:
    """One pass, which holds one batch and the best so far."""
    k = min(k, kind.nodes)
    best = np.full((len(queries), k), -np.inf, np.float32)
    best_ids = np.empty(best.shape, object if kind.textual else np.int64)
    for batch in (whole.slice(at, _STRIDE) for whole in batches for at in range(0, len(whole), _STRIDE)):
        cosines = queries @ vectors_of(batch).T
        improved = np.flatnonzero(cosines.max(1) > best.min(1))
        rivals = np.hstack([best[improved], cosines[improved]])
        top = np.argpartition(rivals, -k, axis=1)[:, -k:]
        kept = np.take_along_axis(best_ids[improved], top.clip(max=k - 1), 1)
        newcomers = batch["id"].to_numpy(zero_copy_only=False)[(top - k).clip(min=0)]
        best[improved] = np.take_along_axis(rivals, top, 1)
        best_ids[improved] = np.where(top < k, kept, newcomers)
    return [_ranked(kind, ids.tolist(), cosines, k) for ids, cosines in zip(best_ids, best, strict=True)]


class TypeIndex:
    """A graph of 8-bit vectors proposes candidates, and their published vectors rank them.

    Both of its files are mapped, so many readers on a machine share one copy and start at once.
    """

    def __init__(self, folder: Path, kind: NodeType) -> None:
        self._kind = kind
        self._ids = pa.ipc.open_file(pa.memory_map(str(folder / "ids.arrow"))).read_all()["id"]
        self._graph = _new_graph()
        self._graph.view(str(folder / "graph.usearch"))

    def nearest(self, queries: F32, k: int, look_up: Callable[[pa.Array], F32]) -> list[list[Neighbour]]:
        found = []
        for query in queries:
            matches = self._graph.search(_coarse(query), k + _SPARE_CANDIDATES)
            ids = self._ids.take(matches.keys)
            found.append(_ranked(self._kind, ids.to_pylist(), look_up(ids) @ query, k))
        return found


def build_index(folder: Path, kind: NodeType, batches: Iterable[pa.RecordBatch]) -> None:
    """The folder appears whole. Of two readers that build it at once, the first to finish wins."""
    try:
        folder.parent.mkdir(parents=True, exist_ok=True)
        with tempfile.TemporaryDirectory(dir=folder.parent) as workshop:
            draft = Path(workshop, "index")
            draft.mkdir()
            _write_index(draft, kind, batches)
            with suppress(OSError):
                draft.rename(folder)
    except OSError as error:
        raise UsageError(f"cannot keep an index in {folder.parent}: {error}; search exactly") from error


def drop_indexes(root: Path, keep: set[str]) -> None:
    """Of the runs that retention has taken. A reader that still maps one is not disturbed."""
    for folder in root.glob("*"):
        if folder.name not in keep:
            shutil.rmtree(folder, ignore_errors=True)


def _write_index(folder: Path, kind: NodeType, batches: Iterable[pa.RecordBatch]) -> None:
    graph, ids = _new_graph(), []
    for batch in batches:
        keys = np.arange(len(graph), len(graph) + len(batch), dtype=np.uint64)
        graph.add(keys, _coarse(vectors_of(batch)), threads=pa.cpu_count())
        ids.append(batch["id"].cast(arrow_type(kind)))
    graph.save(str(folder / "graph.usearch"))
    table = pa.table({"id": pa.concat_arrays(ids)})
    with pa.ipc.new_file(str(folder / "ids.arrow"), table.schema) as file:
        file.write_table(table)


def _new_graph() -> "Index":
    from usearch.index import Index

    return Index(
        ndim=DIMENSION,
        metric="cos",
        dtype="i8",
        connectivity=_LINKS,
        expansion_add=_BREADTH_TO_BUILD,
        expansion_search=_BREADTH_TO_SEARCH,
    )


def _coarse(vectors: F32) -> NDArray[np.int8]:
    """USearch would scale a unit vector by 127, and so use a quarter of the range. A cosine ignores scale."""
    peaks = np.abs(vectors).max(-1, keepdims=True).clip(min=1e-30)
    coarse: NDArray[np.int8] = np.rint(vectors * (127 / peaks)).astype(np.int8)
    return coarse


def _ranked(kind: NodeType, ids: list[Id], cosines: F32, k: int) -> list[Neighbour]:
    pairs = sorted(zip(ids, cosines.tolist(), strict=True), key=lambda pair: (-pair[1], pair[0]))
    return [Neighbour(kind.name, one, cosine) for one, cosine in pairs[:k]]
