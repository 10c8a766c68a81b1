"""Finding the best nodes for many queries, by the dot product and optionally the bias.

An exact search scans every cell. An approximate one scans a query's most promising cells. If the later half
of those still had some of its best nodes, the cells tell little, and it begins again with four times as many.
"""

from collections.abc import Callable, Iterator, Sequence, Set
from functools import partial
from itertools import islice
from typing import Any, Final, NamedTuple

import numpy as np

from graphquilt.errors import UsageError
from graphquilt.kernels.columns import F32, I32, I64, U8, Mask
from graphquilt.kernels.grouping import distinct, paired
from graphquilt.kernels.top_k import NOBODY, Targets, TopK
from graphquilt.published.cell_cache import Cached
from graphquilt.published.ids import Id
from graphquilt.published.rankings import Measure, Neighbour

MOST_TARGETS: Final = 4_000_000
"""Of a search that is exact by default. A reader keeps no more, so it would read them anew for each call."""
MEASURED_LISTS: Final = 100
HOW_TO_CHOOSE: Final = (
    "Say --approximate or approximate=True to allow a few of the best to be missed, "
    "or --exact or exact=True to pay the cost"
)
FIRST_CELLS: Final = 128
_GROWTH: Final = 4
_FIRST_SHARE: Final = 1 / 128
"""The first round scans at least so many of the cells. The more there are, the more look promising by chance,
and push a cell that has some of the best so far back that no sign of it shows among the first."""
_FEWEST_WATCHED: Final = 150
_WATCHED_PER_RESULT: Final = 2
"""The results alone are too few to show that further cells still have some. The next best show it too."""
_LATE_SHARE: Final = 0.01
"""So many of those may lie in the later half of the cells. It doubles with each further round."""
_NODES_AT_ONCE: Final = 262_144
_ENTRIES_AT_ONCE: Final = 262_144
"""In the lists of the queries that share a scan. Their heaps then stay in the processor's cache."""


class Router:
    """Chooses the cells that promise a query most: the cosine with their centre, plus their highest bias.

    A query meets every centre. See journal/bugs/k17-groups-of-centres-hid-the-best.md.
    """

    def __init__(self, centres: U8, top_biases: F32) -> None:
        self._centres = Targets(centres, np.ascontiguousarray(top_biases), np.arange(len(centres)))

    def __len__(self) -> int:
        return len(self._centres.names)

    def with_more(self, cells: Sequence[tuple[U8, F32]]) -> "Router":
        """Each of these has the centres and the top biases of some further cells."""
        return Router(*map(np.concatenate, zip(self._centres[:2], *cells, strict=True)))

    def route(self, queries: F32, count: int, *, with_bias: bool) -> I64:
        """So many cells for each query, or as many as there are, with the most promising first."""
        chosen = TopK(queries, min(count, len(self)), with_bias=with_bias)
        chosen.scan(self._centres)
        return chosen.ranked()[0]


def exactness(*, exact: bool | None, approximate: bool) -> bool | None:
    """What the caller has said. None stands for exact, unless that would cost too much."""
    if exact and approximate:
        raise UsageError("a search is either exact or approximate, but both were asked for")
    return False if approximate else exact


class Cells(NamedTuple):
    """The nodes that a search goes through."""

    bounds: I64
    """The nodes of cell c have the *places* from bounds[c] to bounds[c + 1]."""
    router: Router | None
    """Without one, every search is exact. The cells after those that it knows are always scanned."""
    fetch: Callable[[I64], Cached]
    allowed: Mask | None = None
    """By place. It is known for the cells that have been fetched."""
    step: int = 1
    """Only one cell in so many is gone through."""
    firsts: I64 | None = None
    """If there are steps, each of these cells begins a block. No fetch is for cells of two blocks."""
    has_fixed_places: bool = True
    """Otherwise they depend on what is in memory, and so must not decide a tie."""

    @property
    def every(self) -> I64:
        return np.arange(0, len(self.bounds) - 1, self.step)

    def holding(self, places: I64) -> I64:
        return self.bounds.searchsorted(places, "right") - 1

    def distinct(self, cells: I64) -> tuple[I64, I32 | I64]:
        """Each of them once, in an order that suits `in_blocks`, and which of those each is."""
        if self.firsts is not None:
            return np.unique(cells, return_inverse=True)
        firsts, spans = distinct(cells)
        return cells[firsts], spans

    def in_blocks(self, cells: I64) -> Iterator[tuple[slice, Cached, I64, I64]]:
        """Fetch these distinct cells a slice at a time, and yield where in memory each starts and ends."""
        sizes = self.bounds[cells + 1] - self.bounds[cells]
        ends = sizes.cumsum()
        cuts = [] if self.firsts is None else cells.searchsorted(self.firsts).tolist()
        some = slice(0, 0)
        while some.stop < len(cells):
            stop = int(ends.searchsorted(ends[some.stop] + _NODES_AT_ONCE, "right"))
            some = slice(some.stop, next((cut for cut in cuts if some.stop < cut < stop), stop))
            cached = self.fetch(cells[some])
            starts = cached.starts[cells[some]]
            yield some, cached, starts, starts + sizes[some]


class Search(NamedTuple):
    """What to look for among the nodes of one type."""

    type: str
    k: int
    with_bias: bool = False
    relation: str | None = None
    exact: bool | None = None
    """As `exactness` gives it."""
    are_hidden: Callable[[list[Id]], Mask] | None = None
    """Which of some nodes are erased. The cells in memory keep them, so that a server need read nothing."""

    def check_cost(self, targets: int) -> None:
        if self.exact is None and targets > MOST_TARGETS:
            raise UsageError(
                f"an exact search would go through {targets:,} nodes of the type {self.type}, and the limit "
                f"is {MOST_TARGETS:,}. {HOW_TO_CHOOSE}"
            )

    def best(self, cells: Cells, queries: F32, excluded: Sequence[Set[Id]]) -> list[list[Neighbour]]:
        """A query's list does not depend on the other queries, or on what is in memory."""
        found = self._best(cells, queries, excluded)
        rows, k = list(range(len(found))), self.k
        while self.are_hidden and rows:
            flags = iter(self.are_hidden([each.id for row in rows for each in found[row]]).tolist())
            full = [row for row in rows if len(found[row]) == k]
            for row in rows:
                found[row] = [each for each in found[row] if not next(flags)][: self.k]
            rows, k = [row for row in full if len(found[row]) < self.k], 2 * k
            longer = (
                self._replace(k=k)._best(cells, queries[rows], [excluded[row] for row in rows])
                if rows
                else []
            )
            for row, each in zip(rows, longer, strict=True):
                found[row] = each
        return found

    def _best(self, cells: Cells, queries: F32, excluded: Sequence[Set[Id]]) -> list[list[Neighbour]]:
        size = int(cells.bounds[-1])
        spare = np.array([len(some) for some in excluded], np.int64)
        rankings: list[list[Neighbour]] = [[] for _ in queries]
        is_open = np.full(len(queries), size > 0)

        def settle(rows: I64, places: I64, scores: F32) -> None:
            is_open[rows] = False
            # A watched list is longer than it need be, even if it has all that is excluded.
            wanted = (places != NOBODY) & (np.arange(places.shape[1]) < self.k + spare[rows, None])
            if not cells.has_fixed_places:
                wanted = (places != NOBODY) & (scores >= self._last_wanted(scores, spare[rows])[:, None])
            found = self._described(cells, places[wanted], scores[wanted])
            for row, length in zip(rows.tolist(), wanted.sum(axis=1).tolist(), strict=True):
                kept = [each for each in islice(found, length) if each[1] not in excluded[row]]
                kept = (kept if cells.has_fixed_places else sorted(kept))[: self.k]
                rankings[row] = [Neighbour(self.type, id, -minus, *rest) for minus, id, *rest in sorted(kept)]

        watched = max(_FEWEST_WATCHED, _WATCHED_PER_RESULT * self.k)
        most_late = _LATE_SHARE * watched
        for count in _rounds(len(cells.bounds) - 1):
            if self.exact is not False or not cells.router or not is_open.any():
                break
            for rows in _blocks(np.flatnonzero(is_open), np.maximum(watched + spare, count)):
                chosen = cells.router.route(queries[rows], count, with_bias=self.with_bias)
                places, scores = self._scan(cells, queries[rows], watched + spare[rows], chosen)
                is_full = (places != NOBODY).sum(axis=1) == watched + spare[rows]
                late = _count_among(cells.holding(places), chosen[:, count // 2 :])
                done = is_full & (late <= most_late)
                settle(rows[done], places[done], scores[done])
            most_late *= 2
        lengths = self.k + spare + (not cells.has_fixed_places)
        while is_open.any():
            for rows in _blocks(np.flatnonzero(is_open), np.minimum(lengths, size)):
                places, scores = self._scan(cells, queries[rows], lengths[rows], None)
                ties = (places != NOBODY) & (scores >= self._last_wanted(scores, spare[rows])[:, None])
                done = cells.has_fixed_places | (ties.sum(axis=1) < lengths[rows])
                settle(rows[done], places[done], scores[done])
            lengths = lengths * _GROWTH
        return rankings

    def _last_wanted(self, scores: F32, spare: I64) -> F32:
        return np.asarray(scores[np.arange(len(scores)), np.minimum(self.k + spare, scores.shape[1]) - 1])

    def measure(
        self,
        cells: Callable[[], Cells],
        queries: F32,
        excluded: Sequence[Set[Id]],
        found: Sequence[Sequence[Neighbour]],
    ) -> Measure:
        """What finds the overlap of some of these lists, as they are now, with the exact ones."""
        rows = np.random.default_rng(0).permutation(len(queries))[:MEASURED_LISTS]
        sample = queries[rows], [excluded[row] for row in rows], [list(found[row]) for row in rows]
        return partial(self._overlap, cells, *sample)

    def _overlap(
        self,
        get_cells: Callable[[], Cells],
        queries: F32,
        excluded: Sequence[Set[Id]],
        found: Sequence[list[Neighbour]],
    ) -> float:
        """Of too many targets only a share is scanned, and each miss then stands for several."""
        cells = get_cells()
        step = -(-int(cells.bounds[-1]) // MOST_TARGETS)
        exact = self._replace(exact=True).best(cells._replace(step=step), queries, excluded)
        missed = 0
        for ours, best in zip(found, exact, strict=True):
            ids = {each.id for each in ours}
            for better, lacked in enumerate(each for each in best if each.id not in ids):
                missed += step * better + sum(each.score >= lacked.score for each in ours) < len(ours)
        return max(1 - step * missed / max(sum(map(len, found)), 1), 0)

    def _scan(self, cells: Cells, queries: F32, lengths: I64, chosen: I64 | None) -> tuple[I64, F32]:
        """The places and scores of each query's best nodes, in its row of chosen cells or else in all."""
        lengths = np.minimum(lengths, cells.bounds[-1])
        lists = TopK(queries, lengths, with_bias=self.with_bias, allowed=cells.allowed)
        unrouted = (
            cells.every if chosen is None else np.arange(len(cells.router or ()), len(cells.bounds) - 1)
        )
        for _, cached, starts, ends in cells.in_blocks(unrouted):
            lists.scan(cached.targets, (starts, ends))
        if chosen is not None:
            wanted, spans = cells.distinct(chosen.ravel())
            for some, cached, starts, ends in cells.in_blocks(wanted):
                pairs = np.flatnonzero((some.start <= spans) & (spans < some.stop))
                lists.scan_spans(
                    cached.targets, starts, ends, pairs // chosen.shape[1], spans[pairs] - some.start
                )
        return lists.ranked()

    def _described(self, cells: Cells, places: I64, scores: F32) -> Iterator[tuple[Any, ...]]:
        """Each node's negated score, id, cosine, bias and degree, which sort as results do."""
        holders = cells.holding(places)
        offsets = places - cells.bounds[holders]
        ids, biases, degrees = np.empty(len(places), object), np.empty_like(scores), np.empty_like(places)
        wanted, spans = cells.distinct(holders)
        for some, cached, _, _ in cells.in_blocks(wanted):
            at = np.flatnonzero((some.start <= spans) & (spans < some.stop))
            rows = cached.starts[holders[at]] + offsets[at]
            biases[at], degrees[at] = cached.targets.biases[rows], cached.degrees[rows]
            pairs = zip(holders[at].tolist(), offsets[at].tolist(), strict=True)
            ids[at] = np.fromiter((cached.ids[cell][offset].as_py() for cell, offset in pairs), object)
        columns = -scores, ids, scores - biases if self.with_bias else scores, biases, degrees
        return zip(*(column.tolist() for column in columns), strict=True)


def _rounds(cell_count: int) -> Iterator[int]:
    """How many cells each round scans, before the one that scans them all."""
    count = max(FIRST_CELLS, int(_FIRST_SHARE * cell_count))
    while count * _GROWTH <= cell_count:
        yield count
        count *= _GROWTH


def _blocks(rows: I64, lengths: I64) -> Iterator[I64]:
    """These queries, in blocks that each share a scan. The longer their lists, the smaller the block."""
    rows = rows[np.argsort(-lengths[rows], kind="stable")]
    while len(rows):
        count = max(_ENTRIES_AT_ONCE // lengths[rows[0]], 1)
        yield rows[:count]
        rows = rows[count:]


def _count_among(values: I64, sets: I64) -> I64:
    """For each row, how many of its values are in the same row of `sets`."""
    rows = np.arange(len(sets))[:, None]
    members, asked = np.sort(paired(rows, sets), axis=None), paired(rows, values)
    counts: I64 = (members.take(members.searchsorted(asked), mode="clip") == asked).sum(axis=1)
    return counts
