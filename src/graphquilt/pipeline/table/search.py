"""Finding the best targets of all the sources of one file.

They are alike, and so want the same few cells, which the *shared* search fetches once. Where that misses too
much, a *wide* search lets each source choose more cells, among all that there are.
"""

from collections.abc import Sequence
from itertools import chain, pairwise
from typing import Final, NamedTuple

import numpy as np

from graphquilt.kernels.columns import F32, I64
from graphquilt.kernels.grouping import bounds_of
from graphquilt.kernels.top_k import NOBODY, Targets, TopK
from graphquilt.method import routing
from graphquilt.pipeline.table.cells import Askers, Cells
from graphquilt.storage.blobs import BlobRef, Blobs

PROBES = 24
"""A source scans so many cells, and one more for each `_RANKS_PER_PROBE` of its list."""
_RANKS_PER_PROBE: Final = 8
MOST_FETCHED = 3_000_000
"""The most targets that one file's task fetches. They take 430 MB."""
_FIRST_PROBES: Final = (0, 1, 4, None)
"""A source scans its best cells first, so that few of the later targets enter its list."""
_SURPLUS: Final = 4
"""A source goes on until it has met so many times more targets than it needs and excludes."""
_CELLS_AT_ONCE: Final = 2048
_PROBES_AT_ONCE: Final = 1 << 22
_GROWTH: Final = 4


def new_lists(askers: Askers, queries: F32, k: int) -> TopK:
    return TopK(queries, k, excluded=(bounds_of(askers.lengths), askers.excluded))


def _blocks(rows: I64, most: int) -> list[I64]:
    return np.array_split(rows, max(-(-len(rows) // max(most, 1)), 1))


class Index(NamedTuple):
    blobs: Blobs
    head: Targets
    cells: Cells
    contents: Sequence[BlobRef]

    def widths(self, k: int) -> list[int]:
        """How many cells a source scans: in the shared search, and then in ever wider ones, up to all."""
        filled = int(np.count_nonzero(self.cells.sizes))
        widths = [PROBES + k // _RANKS_PER_PROBE]
        while 2 * _GROWTH * widths[-1] <= filled:
            widths.append(_GROWTH * widths[-1])
        return [*widths, filled]

    def search(self, askers: Askers, queries: F32, k: int, effort: int) -> tuple[I64, F32]:
        """`effort` is a place among the `widths`."""
        if not effort:
            return self.search_shared(askers, queries, k, self.shared_probes(askers, queries, k))
        widths = self.widths(k)
        if effort == len(widths) - 1:
            return self.search_all(askers, queries, k)
        width = widths[effort]
        names, scores = np.empty((len(queries), k), np.int64), np.empty((len(queries), k), np.float32)
        for rows in _blocks(np.arange(len(queries)), _PROBES_AT_ONCE // max(width, k)):
            names[rows], scores[rows] = self._search_widely(askers.take(rows), queries[rows], k, width)
        return names, scores

    def search_all(self, askers: Askers, queries: F32, k: int) -> tuple[I64, F32]:
        blocks = _blocks(np.arange(len(queries)), routing.QUERIES_AT_ONCE)
        all_lists = [new_lists(askers.take(rows), queries[rows], k) for rows in blocks]
        filled = _blocks(np.flatnonzero(self.cells.sizes), _CELLS_AT_ONCE)
        for targets in chain(
            [self.head], (self.cells.read(self.blobs, self.contents, some) for some in filled)
        ):
            for lists in all_lists:
                lists.scan(targets)
        names, scores = zip(*(lists.ranked() for lists in all_lists), strict=True)
        return np.concatenate(names), np.concatenate(scores)

    def shared_probes(self, askers: Askers, queries: F32, k: int) -> I64:
        """The cells of each of a file's sources. One that is not worth fetching is `NOBODY`."""
        probed = routing.probes(queries, self.cells.targets, askers.cells, self.widths(k)[0])
        probed[~routing.worth_fetching(probed, self.cells.sizes, MOST_FETCHED)[probed]] = NOBODY
        return probed

    def search_shared(self, askers: Askers, queries: F32, k: int, probed: I64) -> tuple[I64, F32]:
        sizes = self.cells.sizes
        fetched = np.flatnonzero(np.bincount(probed[probed != NOBODY]))
        targets = self.cells.read(self.blobs, self.contents, fetched)
        bounds = bounds_of(sizes[fetched])
        span_of = np.full(len(sizes) + 1, NOBODY, np.int32)
        span_of[fetched] = np.arange(len(fetched))
        spans = span_of[probed]

        names, scores = np.empty((len(queries), k), np.int64), np.empty((len(queries), k), np.float32)
        for rows in _blocks(np.arange(len(queries)), routing.QUERIES_AT_ONCE):
            lists = new_lists(askers.take(rows), queries[rows], k)
            for first, last in pairwise(_FIRST_PROBES):
                some = spans[rows, first:last]
                lists.scan_spans(targets, bounds[:-1], bounds[1:], np.nonzero(some >= 0)[0], some[some >= 0])
            lists.scan(self.head)
            names[rows], scores[rows] = lists.ranked()
        return self._filled(askers, queries, names, scores, np.append(sizes[fetched], 0)[spans].sum(axis=1))

    def _search_widely(self, askers: Askers, queries: F32, k: int, width: int) -> tuple[I64, F32]:
        """Each source scans so many of its most promising cells."""
        sizes = self.cells.sizes
        lists = new_lists(askers, queries, k)
        lists.scan(self.head)
        probed, _ = routing.best(queries, self.cells.targets, width)
        order = np.argsort(probed, axis=None)
        wanted = probed.ravel()[order]
        for some in filter(len, _blocks(np.unique(wanted), _CELLS_AT_ONCE)):
            pairs = slice(*np.searchsorted(wanted, [some[0], some[-1] + 1]))
            targets, bounds = self.cells.read(self.blobs, self.contents, some), bounds_of(sizes[some])
            spans = np.searchsorted(some, wanted[pairs])
            lists.scan_spans(targets, bounds[:-1], bounds[1:], order[pairs] // width, spans)
        return self._filled(askers, queries, *lists.ranked(), sizes[probed].sum(axis=1))

    def _filled(self, askers: Askers, queries: F32, names: I64, scores: F32, met: I64) -> tuple[I64, F32]:
        """Make the lists again of the sources that have `met` too few targets."""
        k = names.shape[1]
        needed = np.minimum(_SURPLUS * (k + askers.lengths) - len(self.head.names), self.cells.sizes.sum())
        for row in np.flatnonzero(met < needed)[:, None]:
            names[row], scores[row] = self._search_further(askers.take(row), queries[row], k, needed[row[0]])
        return names, scores

    def _search_further(self, asker: Askers, query: F32, k: int, needed: int) -> tuple[I64, F32]:
        """Scan the best cells of one source that excludes much, until they have had so many targets."""
        count = np.searchsorted(np.cumsum(np.sort(self.cells.sizes[self.cells.sizes > 0])), needed) + 1
        [order], _ = routing.best(query, self.cells.targets, int(count))
        order = order[: np.searchsorted(np.cumsum(self.cells.sizes[order]), needed) + 1]
        lists = new_lists(asker, query, k)
        for some in np.array_split(order, len(order) // _CELLS_AT_ONCE + 1):
            lists.scan(self.cells.read(self.blobs, self.contents, some))
        lists.scan(self.head)
        return lists.ranked()
