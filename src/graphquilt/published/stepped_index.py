"""The search index of one type in a night with steps: the night's cells, and then each segment's.

A mask hides every row that a later one has replaced. The readers of one night share its cells, and those of
the segments that they have in common. So going on to the next step reads only that step's nodes.
"""

from collections.abc import Callable, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from functools import partial
from itertools import pairwise
from typing import Final, NamedTuple, TypeAlias
from weakref import WeakKeyDictionary, WeakValueDictionary

import numpy as np
import pyarrow as pa

from graphquilt.forks import after_fork, cached_property
from graphquilt.kernels.columns import F32, I64, U8, Mask
from graphquilt.kernels.grouping import bounds_of
from graphquilt.kernels.quantization import WIDTH_8
from graphquilt.kernels.top_k import Targets
from graphquilt.method.cells import centres, divide
from graphquilt.published import index
from graphquilt.published.cell_cache import Cached, Candidates, CellCache, places_of
from graphquilt.published.format import BiasFormula, Manifest, NodeType
from graphquilt.published.overlay import Overlay, Rows, Segment, View, night_of
from graphquilt.published.search import Cells, Router
from graphquilt.published.stock import Stock
from graphquilt.storage.blobs import Blobs

Fetch: TypeAlias = Callable[[I64], Cached]


class _Block:
    """Some nodes in memory, cell after cell."""

    def __init__(self, nodes: Candidates, bounds: I64) -> None:
        self.nodes = nodes
        self.bounds = bounds
        self._placed: tuple[tuple[int, int], Cached] | None = None

    @cached_property
    def cells(self) -> tuple[U8, F32]:
        """Their centres and their top biases."""
        top_biases = np.fmax.reduceat(self.nodes.biases, self.bounds[:-1])
        return centres(self.nodes.codes, self.bounds), top_biases

    def placed(self, cell: int, place: int) -> Fetch:
        """As a search needs them, if so many cells and places come before them."""
        placed = self._placed
        if placed is None or placed[0] != (cell, place):
            nodes, spans = self.nodes, pairwise(self.bounds.tolist())
            cached = Cached(
                targets=Targets(nodes.codes, nodes.biases, place + np.arange(len(nodes.biases))),
                degrees=nodes.degrees,
                starts=np.append(np.full(cell, -1), self.bounds[:-1]),
                ids={number: nodes.ids[start:end] for number, (start, end) in enumerate(spans, cell)},
            )
            placed = self._placed = (cell, place), cached
        return lambda _: placed[1]


class _Finder:
    """Which of some distinct ids each later layer has too."""

    def __init__(self, kind: NodeType, ids: pa.Array) -> None:
        self._stock = Stock(kind, ids)
        self._rows = np.argsort(self._stock.positions(ids))
        self._found: WeakKeyDictionary[Layer, I64] = WeakKeyDictionary()

    def hidden_by(self, later: "Layer") -> I64:
        if (found := self._found.get(later)) is None:
            found = self._found[later] = self.among(later.nodes.ids)
        return found

    def among(self, ids: pa.Array) -> I64:
        positions = self._stock.positions(ids)
        return self._rows.take(positions[positions >= 0])


class Layer(_Block):
    """The nodes of one type in one segment, with the biases of one relation."""

    def __init__(self, kind: NodeType, nodes: Candidates, bounds: I64, replaces: I64) -> None:
        super().__init__(nodes, bounds)
        self.finder = _Finder(kind, nodes.ids)
        self.replaces = replaces
        """These places among the night's cells."""
        self._in_stock: WeakKeyDictionary[Stock, tuple[_Block, I64]] = WeakKeyDictionary()

    def in_stock(self, stock: Stock) -> tuple[_Block, I64]:
        """Those nodes, and their rows here."""
        if (found := self._in_stock.get(stock)) is None:
            rows = np.flatnonzero(stock.contains(self.nodes.ids))
            block = _Block(self.nodes.take(rows), np.unique(rows.searchsorted(self.bounds)))
            found = self._in_stock[stock] = block, rows
        return found


class Shared:
    """What the readers of one night have in common, for one type and one relation."""

    def __init__(self, night: index.TypeIndex | None) -> None:
        self.night = night
        """None if only steps have the type."""
        self.layers: WeakValueDictionary[str, Layer] = WeakValueDictionary()
        self.latest: list[Layer] = []
        """These stay for the next reader, even if the last has gone by then."""
        self.coming: dict[str, Future[Layer]] = {}
        """Merged segments that are being read in the background."""
        after_fork(self, lambda shared: shared.coming.clear())
        self.gathered: WeakKeyDictionary[Stock, _Finder] = WeakKeyDictionary()


class _Joined(NamedTuple):
    """What is kept for one stock, or for none. It does not refer to the stock, so it goes with that."""

    bounds: I64
    router: Router | None
    allowed: Mask
    firsts: I64
    """The first cell of each block after the night's."""
    fetches: Sequence[Fetch]
    judged: Mask
    """Which cells have been compared with the stock, of those that are not in memory for good."""


class SteppedIndex:
    """It is used like an `index.TypeIndex`, and threads may share it."""

    def __init__(
        self, blobs: Blobs, view: View, kind: NodeType, relation: str | None, cache: CellCache, shared: Shared
    ) -> None:
        self.blobs = blobs
        self._view = view
        self._kind = kind
        self._type = view.types.index(kind)
        self._formula = BiasFormula.of(view, relation)
        self._cache = cache
        self._shared = shared
        self._looked_up = index.TypeIndex(blobs, view, kind, relation, cache)
        self._segments = [segment for segment in view.overlay.segments if segment.nodes_of(self._type)]
        self._fits = sum(segment.nodes_of(self._type) for segment in self._segments) <= index.CACHED_NODES
        self._is_preloaded = False
        self._all: _Joined | None = None
        self._in_stock: WeakKeyDictionary[Stock, _Joined] = WeakKeyDictionary()

    def cells(self, stock: Stock | None = None) -> Cells:
        if stock is not None and len(stock) <= index.SMALL_TYPE and not self._is_preloaded:
            self._looked_up.blobs = self.blobs
            return self._looked_up.cells(stock)._replace(has_fixed_places=False)
        night = self._night.cells(stock) if self._night else _NO_CELLS
        if stock is None:
            joined = self._all = self._all or self._join(night, None)
        else:
            joined = self._in_stock.get(stock) or self._in_stock.setdefault(stock, self._join(night, stock))
        fetch = partial(_fetch, night, joined, stock)
        return Cells(
            joined.bounds, joined.router, fetch, joined.allowed, firsts=joined.firsts, has_fixed_places=False
        )

    def preload(self, stock: Stock | None = None) -> None:
        if self._night:
            self._night.preload(stock)
        if not (self._is_preloaded or self._fits):
            self._all, self._in_stock = None, WeakKeyDictionary()
        self._is_preloaded = self._fits = True
        self.cells(stock)

    @property
    def _night(self) -> index.TypeIndex | None:
        if night := self._shared.night:
            night.blobs = self.blobs
        return night

    def _join(self, night: Cells, stock: Stock | None) -> _Joined:
        is_gathered = stock is not None and night.allowed is None
        allowed = np.ones(night.bounds[-1], np.bool_)
        judged = np.full(len(night.every), is_gathered or stock is None)
        if not self._fits:
            return self._join_stretches(night, stock if is_gathered else None, allowed, judged)
        sizes, masks, blocks = [np.diff(night.bounds)], [allowed], []
        for at, layer in enumerate(self._layers):
            if stock is not None and is_gathered:
                allowed[self._finder(night, stock).hidden_by(layer)] = False
            else:
                allowed[layer.replaces] = False
            mask = np.ones(layer.bounds[-1], np.bool_)
            for later in self._layers[at + 1 :]:
                mask[layer.finder.hidden_by(later)] = False
            block, rows = (layer, slice(None)) if stock is None else layer.in_stock(stock)
            if block.bounds[-1]:
                sizes.append(np.diff(block.bounds))
                masks.append(mask[rows])
                blocks.append(block)
        bounds = bounds_of(np.concatenate(sizes))
        firsts = np.cumsum([len(each) for each in sizes[:-1]], dtype=np.int64)
        return _Joined(
            bounds=bounds,
            router=night.router and night.router.with_more([block.cells for block in blocks]),
            allowed=np.concatenate(masks),
            firsts=firsts,
            fetches=[block.placed(at, bounds[at]) for block, at in zip(blocks, firsts.tolist(), strict=True)],
            judged=judged,
        )

    def _finder(self, night: Cells, stock: Stock) -> _Finder:
        """For a stock whose nodes of the night have been gathered."""
        if (found := self._shared.gathered.get(stock)) is None:
            ids = night.fetch(night.every).ids.values()
            found = self._shared.gathered[stock] = _Finder(
                self._kind, pa.concat_arrays([stock.ids[:0], *ids])
            )
        return found

    @cached_property
    def _layers(self) -> list[Layer]:
        """No step waits for a large merged segment, while those that it was made of are in memory."""
        shared, layers, coming = self._shared, list[Layer](), {}
        for segment in self._segments:
            name = segment.name_of(self._type)
            reading = shared.coming.get(name)
            if reading and reading.done() and not reading.exception():
                shared.layers[name] = reading.result()
            pieces = [shared.layers.get(each) for each in segment.made_of(self._type)]
            if layer := shared.layers.get(name):
                layers.append(layer)
            elif pieces and all(pieces) and segment.nodes_of(self._type) > index.SMALL_TYPE:
                is_under_way = reading and not reading.done()
                coming[name] = (
                    reading if reading and is_under_way else self._read_ahead(segment, layers.copy())
                )
                layers += filter(None, pieces)
            else:
                layers.append(shared.layers.setdefault(name, self._read(segment)))
        shared.latest, shared.coming = layers, coming
        return layers

    def _read_ahead(self, segment: Segment, earlier: Sequence[Layer]) -> Future[Layer]:
        def read() -> Layer:
            layer = self._read(segment)
            for each in earlier:
                each.finder.hidden_by(layer)
            for stock in filter(None, (each() for each in self._in_stock.keyrefs())):
                layer.in_stock(stock)
            return layer

        pool = ThreadPoolExecutor(1)
        reading = pool.submit(read)
        pool.shutdown(wait=False)
        return reading

    def _read(self, segment: Segment) -> Layer:
        overlay = self._view.overlay.of([segment])
        rows = overlay.read_stretch(self.blobs, 0, 1, self._type)
        nodes = self._candidates(overlay, rows)
        bounds = np.array([0, len(rows.rows)])
        replaces = np.empty(0, np.int64)
        if night := self._night:
            replaces = night.places_of_rows(rows.night_tables, rows.night_rows)
            if night.cells().router:  # As on a night, each partition has cells of its own.
                partitions = rows.partitions - rows.partitions.min()
                order, bounds = divide(
                    np.arange(bounds[1]), partitions, nodes.codes, np.nan_to_num(nodes.biases)
                )
                nodes = nodes.take(order)
        return Layer(self._kind, nodes, bounds, replaces)

    def _candidates(self, overlay: Overlay, rows: Rows) -> Candidates:
        return Candidates(
            ids=rows.keys.ids(textual=self._kind.textual),
            codes=overlay.codes(self.blobs, rows),
            biases=np.where(rows.relation_counts > 0, rows.biases(self._formula), np.nan),
            degrees=rows.degrees.of(self._formula.relation),
        )

    def _join_stretches(self, night: Cells, gathered: Stock | None, allowed: Mask, judged: Mask) -> _Joined:
        """Steps that do not fit in memory are read a stretch at a time, and every search scans them all."""
        overlay, first = self._view.overlay, len(night.every)
        count = overlay.stretches(self._type)
        sizes = np.zeros(count, np.int64)
        for stretch in range(count):
            rows = overlay.read_stretch(self.blobs, stretch, count, self._type)
            sizes[stretch] = len(rows.rows)
            if gathered is not None:
                allowed[self._finder(night, gathered).among(rows.keys.ids(textual=self._kind.textual))] = (
                    False
                )
            elif self._night:
                allowed[self._night.places_of_rows(rows.night_tables, rows.night_rows)] = False
        stretches = np.flatnonzero(sizes)
        bounds = bounds_of(np.append(np.diff(night.bounds), sizes[stretches]))
        name = object()

        def read(cells: I64) -> Candidates:
            some = [
                overlay.read_stretch(self.blobs, at, count, self._type) for at in stretches[cells - first]
            ]
            return self._candidates(overlay, Rows.concatenated(some))

        return _Joined(
            bounds=bounds,
            router=night.router,
            allowed=np.append(allowed, np.ones(sizes.sum(), np.bool_)),
            firsts=np.array([first]),
            fetches=[lambda cells: self._cache.fetch(name, bounds, cells, read)],
            judged=np.append(judged, np.zeros(len(stretches), np.bool_)),
        )


def index_of(
    blobs: Blobs,
    contents: Manifest,
    kind: NodeType,
    relation: str | None,
    cache: CellCache,
    shared: dict[tuple[str, str | None], Shared],
) -> index.TypeIndex | SteppedIndex:
    """`shared` belongs to all the readers of this night that have this cache."""
    BiasFormula.of(contents, relation)
    if (found := shared.get((kind.name, relation))) is None:
        night = night_of(contents).model_copy(update={"relations": contents.relations})
        own = (each for each in night.types if each.name == kind.name)
        indexes = (index.TypeIndex(blobs, night, each, relation, cache) for each in own)
        found = shared.setdefault((kind.name, relation), Shared(next(indexes, None)))
    if isinstance(contents, View):
        return SteppedIndex(blobs, contents, kind, relation, cache, found)
    assert found.night, "a night has its own types"
    return found.night


def _fetch(night: Cells, joined: _Joined, stock: Stock | None, cells: I64) -> Cached:
    """These are all the night's, or all of one block."""
    block = joined.firsts.searchsorted(cells[0], "right")
    cached = joined.fetches[block - 1](cells) if block else night.fetch(cells)
    if stock is not None and cells[0] < len(joined.judged) and len(new := cells[~joined.judged[cells]]):
        places = places_of(joined.bounds, new)
        if block or night.allowed is None:
            is_in_stock = stock.contains(pa.concat_arrays([cached.ids[cell] for cell in new.tolist()]))
        else:
            is_in_stock = night.allowed[places]
        joined.allowed[places[~is_in_stock]] = False
        joined.judged[new] = True
    return cached


_NO_CELLS: Final = index.in_memory(
    Candidates(pa.array([]), np.empty((0, WIDTH_8), np.uint8), np.empty(0, np.float32), np.empty(0, np.int64))
)
