"""Choosing and reading the cells of the search index. Its format is in `published.parts`."""

from collections.abc import Iterable, Iterator
from typing import Final

import numpy as np

from graphquilt.dataflow.transport import unpack_sections
from graphquilt.forks import cached_property
from graphquilt.kernels.columns import F32, I64
from graphquilt.kernels.grouping import bounds_of
from graphquilt.published.format import BiasFormula, Manifest, NodeType
from graphquilt.published.parts import CellList, read_cells
from graphquilt.published.search import Candidates, dot_products
from graphquilt.storage.blobs import Blobs

SMALL_TYPE: Final = 250_000
"""A type of this size takes 40 MB, and comparing a query with all of its vectors takes milliseconds."""
FEWEST_CANDIDATES: Final = 48_000
FEWEST_CELLS: Final = 128
"""A search reads at least so many cells of the mean size, since a larger graph has larger cells."""
SMALLEST_SHARE: Final = 1 / 16
"""Of the type. Good answers may be strewn thinly over all its cells, and less would not show it."""
CANDIDATES_PER_RESULT: Final = 100
_FEWEST_WATCHED: Final = 150
_WATCHED_PER_RESULT: Final = 5
"""The results alone are too few to show that further cells still have some. The next best show it too."""
_LARGEST_SHARE: Final = 0.2
"""Once a search has read this share of a type, it is cheaper to share a pass over all of it with others."""
_CACHED_NODES: Final = 4_000_000
"""They take about 600 MB."""


class TypeIndex:
    """The cells of one type, with the biases of one relation. Threads may share it.

    It gives only the nodes that have edges. The cells of versions up to 0.4 hold the others too.
    """

    def __init__(self, blobs: Blobs, manifest: Manifest, kind: NodeType, relation: str | None) -> None:
        self.blobs = blobs
        self._manifest = manifest
        self._kind = kind
        self._formula = BiasFormula.of(manifest, relation)
        sections = blobs.read_sections([(ref, manifest.types.index(kind)) for ref in manifest.cell_lists])
        self._cells = unpack_sections(CellList, sections).rows
        self._size = int(self._cells.sizes.sum())
        self._cache: dict[int, Candidates] = {}
        self._cached_nodes = 0
        self._most_cached: float = _CACHED_NODES

    @property
    def is_small(self) -> bool:
        return self._size <= SMALL_TYPE

    def everything(self) -> Iterable[Candidates]:
        """All the nodes, a block at a time. A small type is one block, which stays in memory."""
        return self._in_memory if self.is_small else self._read_blocks()

    def everything_cached(self) -> Iterator[Candidates]:
        """Like `everything`, for a search that may be one of many."""
        return (Candidates.joined(self._cached(block)) for block in self._blocks())

    def near(self, query: F32, *, k: int, excluded: int, with_bias: bool) -> Candidates | None:
        """Some nodes that very likely include the query's best results, or None if the cells tell too little.

        It reads the most promising cells, and then as many again while the later half has any of the best.
        """
        [promise] = dot_products(query[None], self._cells.centres)
        if with_bias:
            promise += self._cells.top_bias(self._formula.relation)
        order = np.argsort(-promise)
        sizes = self._cells.sizes
        before = bounds_of(sizes[order])[:-1]
        enough = max(
            FEWEST_CANDIDATES,
            FEWEST_CELLS * sizes.mean(),
            SMALLEST_SHARE * self._size,
            CANDIDATES_PER_RESULT * (k + excluded),
        )
        watched = max(_FEWEST_WATCHED, _WATCHED_PER_RESULT * k) + excluded

        best: list[Candidates] = []
        scores = np.empty(0, np.float32)
        start, end = 0.0, enough / 2
        while start <= max(enough / 2, _LARGEST_SHARE * self._size):
            bar = scores.min() if len(scores) == watched else -np.inf
            cells = np.sort(order[(start <= before) & (before < end)])
            # A round is empty if all has been read, or if one huge cell spans it, which shows nothing.
            is_settled = start > before[-1] or (len(scores) == watched and len(cells) > 0)
            for block in self._in_blocks(cells):
                nodes = Candidates.joined(self._cached(block))
                [found] = dot_products(query[None], nodes.codes)
                if with_bias:
                    found += nodes.biases
                better = np.flatnonzero(found > bar)
                is_settled &= not len(better)
                scores = np.concatenate([scores, found[better]])
                kept = np.sort(np.argsort(-scores, kind="stable")[:watched])
                scores = scores[kept]
                best = [Candidates.joined([*best, nodes.take(better)]).take(kept)]
            if is_settled:
                return best[0]
            start, end = end, 2 * end
        return None

    def preload(self) -> None:
        """Keep every cell in memory, however many there are."""
        if self.is_small:
            self.everything()
        else:
            self._most_cached = np.inf
            for block in self._blocks():
                self._cached(block)

    @cached_property
    def _in_memory(self) -> list[Candidates]:
        return list(self._read_blocks())

    def _read_blocks(self) -> Iterator[Candidates]:
        return (self._read(block)[0] for block in self._blocks())

    def _blocks(self) -> list[I64]:
        return self._in_blocks(np.arange(len(self._cells.sizes)))

    def _in_blocks(self, cells: I64) -> list[I64]:
        """These cells, in groups of about the size of a small type."""
        blocks = bounds_of(self._cells.sizes[cells])[:-1] // SMALL_TYPE
        return [cells[blocks == block] for block in np.unique(blocks)]

    def _cached(self, cells: I64) -> list[Candidates]:
        if self._cached_nodes > self._most_cached:
            self._cache = {}
            self._cached_nodes = 0
        cache = self._cache  # Another thread may replace it meanwhile.
        if missing := [cell for cell in cells.tolist() if cell not in cache]:
            nodes, bounds = self._read(np.array(missing))
            cache.update(zip(missing, map(nodes.slice, bounds, bounds[1:]), strict=True))
            self._cached_nodes += bounds[-1]
        return [cache[cell] for cell in cells.tolist()]

    def _read(self, cells: I64) -> tuple[Candidates, list[int]]:
        """Their nodes, and the bounds of each cell's."""
        parts = self._cells.parts[cells]
        nodes, codes, offered = read_cells(self.blobs, self._manifest, parts, self._cells.sections[cells])
        candidates = Candidates(
            ids=nodes.keys.ids(textual=self._kind.textual).to_numpy(zero_copy_only=False),
            codes=codes,
            biases=nodes.biases(self._formula),
            degrees=nodes.degrees.of(self._formula.relation),
        )
        kept = np.flatnonzero(offered)
        if len(kept) < len(codes):
            candidates = candidates.take(kept)
        return candidates, np.searchsorted(kept, bounds_of(self._cells.sizes[cells])).tolist()
