"""The search index of one type, as a reader holds it. Its format is in `published.parts`."""

from collections.abc import Iterator
from functools import partial
from itertools import accumulate, chain, islice, pairwise
from typing import Final, NamedTuple
from weakref import WeakKeyDictionary

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from graphquilt.errors import BlobLostError, UnavailableError
from graphquilt.forks import cached_property
from graphquilt.kernels.columns import I32, I64, Mask
from graphquilt.kernels.grouping import bounds_of, paired
from graphquilt.kernels.keys import Keys
from graphquilt.kernels.top_k import Targets
from graphquilt.method.cells import centres, divide
from graphquilt.published import lookup
from graphquilt.published.cell_cache import Cached, Candidates, CellCache, places_of
from graphquilt.published.directory import read_shard
from graphquilt.published.format import BiasFormula, Manifest, NodeType
from graphquilt.published.ids import Id
from graphquilt.published.parts import read_cell_lists, read_cells, read_first_rows
from graphquilt.published.search import Cells, Router
from graphquilt.published.stock import Stock
from graphquilt.storage.blobs import Blobs

SMALL_TYPE: Final = 250_000
"""So many nodes are always searched exactly. They take 40 MB, and a query meets them all in 2 ms."""
CACHED_NODES: Final = 4_000_000
"""They take about 650 MB."""
_THIN_STOCK: Final = 1 / 16
"""If less of a type is in stock, a search of the type's own cells reads nearly all their nodes in vain."""
_SAMPLE: Final = 1024
"""A huge stock is judged by so many ids. That they show four times too many has a chance of under 1e-35."""


def some_ids(blobs: Blobs, manifest: Manifest, kind: NodeType, count: int) -> list[Id]:
    """A shard is a random share of the nodes, so its first are a fair sample."""
    shards = (_ids_of_shard(blobs, manifest, kind, shard)[:count] for shard in range(len(manifest.shards)))
    return list(islice(chain.from_iterable(ids.to_pylist() for ids in shards), count))


def _ids_of_shard(blobs: Blobs, manifest: Manifest, kind: NodeType, shard: int) -> pa.Array:
    keys = read_shard(blobs, manifest.shards[shard], shard).keys
    return keys.where(keys.types == manifest.types.index(kind)).ids(textual=kind.textual)


def cache_for(manifest: Manifest) -> CellCache:
    """The one cache that all the indexes of a reader share."""
    return CellCache(
        min(CACHED_NODES, sum(kind.nodes for kind in manifest.types) * (1 + len(manifest.relations)))
    )


class _Listing(NamedTuple):
    """What is kept of the cell lists."""

    bounds: I64
    parts: I32
    sections: I32
    router: Router | None


class TypeIndex:
    """The cells of one type, with the biases of one relation. Threads may share it."""

    def __init__(
        self, blobs: Blobs, manifest: Manifest, kind: NodeType, relation: str | None, cache: CellCache
    ) -> None:
        self.blobs = blobs
        self._manifest = manifest
        self._kind = kind
        self._type = manifest.types.index(kind)
        self._formula = BiasFormula.of(manifest, relation)
        self._cache = cache
        self._is_preloaded = False
        self._gathered: WeakKeyDictionary[Stock, Cells] = WeakKeyDictionary()
        self._judged: WeakKeyDictionary[Stock, tuple[Mask, Mask]] = WeakKeyDictionary()
        """Which cells have been compared with a stock, and which places it was found to have."""
        self._is_small: WeakKeyDictionary[Stock, bool] = WeakKeyDictionary()

    def cells(self, stock: Stock | None = None) -> Cells:
        """What a search among all the type's nodes, or among those in stock, goes through."""
        if stock is not None and self._is_gathered(stock):
            if stock not in self._gathered:
                self._gathered[stock] = in_memory(self._nodes_of(stock))
            return self._gathered[stock]
        bounds, _, _, router = self._listing
        if stock is None:
            return Cells(bounds, router, self._fetch)
        if stock not in self._judged:
            self._judged.setdefault(
                stock, (np.zeros(len(bounds) - 1, np.bool_), np.zeros(bounds[-1], np.bool_))
            )
        return Cells(bounds, router, partial(self._fetch_for, stock), allowed=self._judged[stock][1])

    def preload(self, stock: Stock | None = None) -> None:
        """Keep all those cells in memory, however many there are."""
        if not self._is_preloaded and (stock is None or not self._is_gathered(stock)):
            # Searches that run meanwhile may read some cells a second time.
            self._cache = CellCache(self._kind.nodes + self._cache.capacity)
            self._is_preloaded = True
        cells = self.cells(stock)
        for _ in cells.in_blocks(cells.every):
            pass

    def read(self, cells: I64) -> Candidates:
        """The nodes of these cells, one cell after another."""
        if not self._manifest.has_cells:
            return self._look_up(pa.concat_arrays([self._ids_of_shard(shard) for shard in cells]))
        listing = self._listing
        nodes, codes, offered = read_cells(
            self.blobs, self._manifest, listing.parts[cells], listing.sections[cells]
        )
        return Candidates(
            ids=nodes.keys.ids(textual=self._kind.textual),
            codes=codes,
            biases=np.where(offered, nodes.biases(self._formula), np.nan),
            degrees=nodes.degrees.of(self._formula.relation),
        )

    def places_of_rows(self, tables: I32, rows: I32) -> I64:
        """Of those among these rows of the night's tables that are in a cell. A row of -1 is in none."""
        bounds, wanted = self._listing.bounds, np.sort(paired(tables.astype(np.int64), rows)[rows >= 0])
        firsts, order = self._first_rows
        at = firsts.searchsorted(wanted, "right") - 1
        cells, offsets = order[at[at >= 0]], wanted[at >= 0] - firsts[at[at >= 0]]
        places: I64 = (bounds[cells] + offsets)[offsets < bounds[cells + 1] - bounds[cells]]
        return places

    @cached_property
    def _first_rows(self) -> tuple[I64, I64]:
        """Each cell's part and first row, paired and sorted, and which cell that is."""
        bounds, parts, sections, _ = self._listing
        firsts = paired(
            parts.astype(np.int64), read_first_rows(self.blobs, self._manifest, parts, sections, bounds)
        )
        return np.sort(firsts), np.argsort(firsts)

    @cached_property
    def _listing(self) -> _Listing:
        if not self._manifest.has_cells:  # Each shard then serves as one.
            shards = np.arange(len(self._manifest.shards), dtype=np.int32)
            return _Listing(
                bounds_of([len(self._ids_of_shard(shard)) for shard in shards.tolist()]), shards, shards, None
            )
        listed = read_cell_lists(self.blobs, self._manifest, self._type, self._formula)
        bounds = bounds_of(listed.sizes)
        router = None
        if min(bounds[-1], self._kind.nodes) > SMALL_TYPE:  # A refresh leaves superseded rows in the cells.
            router = Router(listed.centres, listed.top_bias(self._formula.relation))
        return _Listing(bounds, listed.parts, listed.sections, router)

    def _fetch(self, cells: I64) -> Cached:
        return self._cache.fetch((self._type, self._formula.relation), self._listing.bounds, cells, self.read)

    def _fetch_for(self, stock: Stock, cells: I64) -> Cached:
        cached = self._fetch(cells)
        judged, allowed = self._judged[stock]
        if len(new := cells[~judged[cells]]):
            ids = pa.concat_arrays([cached.ids[cell] for cell in new.tolist()])
            allowed[places_of(self._listing.bounds, new)] = stock.contains(ids)
            judged[new] = True
        return cached

    def _is_gathered(self, stock: Stock) -> bool:
        """Whether it gets an index of its own. Otherwise it filters the type's."""
        if len(stock) <= max(SMALL_TYPE, min(_THIN_STOCK * self._kind.nodes, CACHED_NODES)):
            return True
        if stock not in self._is_small:
            self._is_small[stock] = bool(self._listing.router) and self._has_little_of(stock)
        return self._is_small[stock]

    def _has_little_of(self, stock: Stock) -> bool:
        """The stores may be away, so what is in memory is asked first."""
        for earlier in filter(None, (reference() for reference in self._is_small.keyrefs())):
            if self._is_small[earlier] and earlier.contains(stock.ids).all():
                return True
        if is_preloaded := self._is_preloaded:
            counts = (len(nodes.ids) for nodes in _offered(self.cells(), stock))
            if any(total > SMALL_TYPE for total in accumulate(counts)):
                return False
        try:
            return self._has_few_of(stock.ids)
        except (BlobLostError, UnavailableError):
            if not is_preloaded:
                raise
            return True

    def _has_few_of(self, ids: pa.Array) -> bool:
        """Whether so few of them are the run's that their search must be exact."""

        def count(some: pa.Array) -> int:
            keys = Keys.of(np.full(len(some), self._type, np.int32), some)
            return int(np.count_nonzero(lookup.find(self.blobs, self._manifest, keys).rows >= 0))

        hits = count(ids.take(np.random.default_rng(0).integers(len(ids), size=_SAMPLE)))
        if hits >= _SAMPLE * max(1 / 8, 4 * SMALL_TYPE / len(ids)):
            return False
        counts = (count(ids[start : start + SMALL_TYPE + 1]) for start in range(0, len(ids), SMALL_TYPE + 1))
        return all(total <= SMALL_TYPE for total in accumulate(counts))

    def _nodes_of(self, stock: Stock) -> Candidates:
        """A stock that has only shrunk needs no store."""
        for earlier in filter(None, (reference() for reference in self._gathered.keyrefs())):
            cells = self._gathered[earlier]
            if len(cells.every) and earlier.contains(stock.ids).all():
                return _picked(cells, stock)
        try:
            return self._look_up(stock.ids)
        except (BlobLostError, UnavailableError):
            if not self._is_preloaded:
                raise
            return _picked(self.cells(), stock)

    def _ids_of_shard(self, shard: int) -> pa.Array:
        return _ids_of_shard(self.blobs, self._manifest, self._kind, shard)

    def _look_up(self, ids: pa.Array) -> Candidates:
        """Those of these nodes that the run has."""
        keys = Keys.of(np.full(len(ids), self._type, np.int32), ids)
        located = lookup.find(self.blobs, self._manifest, keys, self._formula)
        known = located.rows >= 0
        located = located.where(known)
        return Candidates(
            ids=ids.filter(known),
            codes=located.codes(self.blobs, self._manifest),
            biases=np.where(located.has_edges, located.biases, np.nan),
            degrees=located.degrees,
        )


def _offered(cells: Cells, stock: Stock) -> Iterator[Candidates]:
    """The nodes of these cells that are in stock and may be offered, a block at a time."""
    every = cells.every
    for some, cached, starts, ends in cells.in_blocks(every):
        ids = pa.concat_arrays([cached.ids[cell] for cell in every[some].tolist()])
        rows = np.concatenate(list(map(np.arange, starts, ends)))
        wanted = stock.contains(ids) & ~np.isnan(cached.targets.biases[rows])
        rows, targets = rows[wanted], cached.targets
        yield Candidates(ids.filter(wanted), targets.codes[rows], targets.biases[rows], cached.degrees[rows])


def _picked(cells: Cells, stock: Stock) -> Candidates:
    """All those, in the stock's order, so that they make the same index as if they had been looked up."""
    ids, *columns = zip(*_offered(cells, stock), strict=True)
    nodes = Candidates(pa.concat_arrays(ids), *map(np.concatenate, columns))
    return nodes.take(np.argsort(pc.index_in(nodes.ids, stock.ids).to_numpy()))


def in_memory(nodes: Candidates) -> Cells:
    rows = np.flatnonzero(~np.isnan(nodes.biases))
    if len(rows) > SMALL_TYPE:
        order, bounds = divide(rows, np.zeros(len(nodes.biases), np.int32), nodes.codes, nodes.biases)
        nodes = nodes.take(order)
        router = Router(centres(nodes.codes, bounds), np.maximum.reduceat(nodes.biases, bounds[:-1]))
    else:
        nodes, bounds, router = nodes.take(rows), np.unique([0, len(rows)]), None
    cached = Cached(
        targets=Targets(nodes.codes, nodes.biases, np.arange(len(rows))),
        degrees=nodes.degrees,
        starts=bounds[:-1],
        ids={cell: nodes.ids[start:end] for cell, (start, end) in enumerate(pairwise(bounds.tolist()))},
    )
    return Cells(bounds, router, lambda _: cached)
