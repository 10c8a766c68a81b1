"""The answers of one edition, from the reader's calls. Ids come and go as text."""

import threading
from collections import OrderedDict
from collections.abc import Collection, Iterable, Mapping, Sequence, Set
from contextlib import suppress
from itertools import compress
from typing import Final, NamedTuple

import numpy as np
import pyarrow as pa

from graphquilt.analysis.edges import degrees_or_zero
from graphquilt.errors import UnavailableError, UnknownNodeError, UsageError
from graphquilt.inputs.erased import Erased
from graphquilt.kernels.columns import F32
from graphquilt.published.filter_rule import as_ids_of, ids_from_text
from graphquilt.published.format import NodeType
from graphquilt.published.ids import Id, id_array, id_from_text
from graphquilt.published.index import some_ids
from graphquilt.published.matching import Attributes, Condition, Matches
from graphquilt.published.rankings import Neighbour, Rankings
from graphquilt.published.search import MEASURED_LISTS
from graphquilt.published.stock import Stock
from graphquilt.reader import Run
from graphquilt.serving import api
from graphquilt.settings import DIMENSION

_ALWAYS_PRELOADED: Final = 4_000_000
"""A reader would keep so many nodes in memory in any case, once it had searched enough."""
_MEASURED_K: Final = 20
_STEPS_PER_MEASURE: Final = 32
"""Measuring takes exact searches, whose cost grows with the graph."""
_RECENT_NODES: Final = 20_000
"""They take about 100 MB."""


class Searched(NamedTuple):
    among: str
    relation: str | None = None
    in_stock: bool = True


class Probe(NamedTuple):
    """A kind of approximate search, whose overlap is measured with some nodes of the `type` as queries."""

    type: str
    with_bias: bool
    searched: Searched


class RecentNodes:
    """Those that were looked up last, which need neither a thread nor a store. For the event loop alone."""

    def __init__(self) -> None:
        self._nodes: OrderedDict[tuple[str, str | None, str], api.Node] = OrderedDict()

    def get(self, asked: api.Lookup) -> list[api.Node] | None:
        keys = [(asked.type, asked.relation, id) for id in asked.ids]
        if not keys or any(key not in self._nodes for key in keys):
            return None
        for key in keys:
            self._nodes.move_to_end(key)
        return [self._nodes[key] for key in keys]

    def put(self, asked: api.Lookup, nodes: Iterable[api.Node]) -> None:
        self._nodes |= {(asked.type, asked.relation, node["id"]): node for node in nodes if node["known"]}
        while len(self._nodes) > _RECENT_NODES:
            self._nodes.popitem(last=False)


class Answers:
    """Threads may share it."""

    def __init__(
        self,
        run: Run,
        stock: Mapping[str, pa.Array],
        attributes: Mapping[str, Attributes | None],
        alike: "Answers | None" = None,
    ) -> None:
        """From an edition of the same night, it takes over the lists that are unchanged.

        All editions share the `attributes`, which are replaced as new ones come.
        """
        self.run = run
        self._attributes = attributes
        self.recent = RecentNodes()
        self._erased: Erased | None = None
        self.searched: set[Searched] = set()
        self.accuracies: dict[Probe, api.Accuracy] = {}
        if alike and alike.run is not run and _round_of(alike.run) == _round_of(run):
            unchanged = {type for type, ids in stock.items() if alike._texts[type] == ids}
            self.accuracies = alike.accuracies.copy() if unchanged == stock.keys() else {}
        self._measuring = threading.Lock()
        self._queries: dict[tuple[str, bool], F32] = alike._queries if alike else {}
        self._texts: Mapping[str, pa.Array] = stock
        kept = (
            {type: each for type, each in alike._stock.items() if alike._texts[type] == stock[type]}
            if alike
            else {}
        )
        changed = stock.keys() - kept.keys()
        tried = alike.searched.copy() if alike and alike.run is run else set()
        self._warmed = {each for each in tried if not (each.in_stock and each.among in changed)}
        self._stock: dict[str, Stock] = {
            type: kept[type] if type in kept else _stock_of(run.kind(type), ids)
            for type, ids in stock.items()
            if type in run.types
        }
        self.description = api.Description(
            run=run.id,
            digest=run.digest,
            forgot=run.forgot,
            nodes={type: kind.nodes for type, kind in run.types.items()},
            relations=list(run.relations),
            stock={type: len(ids) for type, ids in stock.items()},
        )

    def hide(self, erased: Erased) -> None:
        if erased is not self._erased:
            self.run._pin.erased = erased
            self.recent, self._erased = RecentNodes(), erased
            with suppress(UnavailableError):  # Requests then read what they need, or fail.
                self.run._hidden.loaded(self.run.blobs)  # So that they need no store.

    def warm(self, preload: Collection[str], searched: Set[Searched], probes: Iterable[Probe]) -> None:
        """Read what the first requests would wait for, and load the kernels that they need."""
        smallest = min(self.run.types.values(), key=lambda kind: kind.nodes)
        expected = {*searched, *map(Searched, [*preload, *self._stock, *self._attributes])}
        if not expected and smallest.nodes <= _ALWAYS_PRELOADED:
            expected = {Searched(smallest.name)}
        possible = [each for each in expected if self._has(each.among, each.relation)]
        nodes = 0
        for among, relation, in_stock in sorted(possible, key=lambda each: self.run.kind(each.among).nodes):
            nodes += self.run.kind(among).nodes
            only = self._only(among, relation, in_stock)
            if (among, relation, in_stock) in self._warmed:
                continue
            if among in preload or among in self._attributes or nodes <= _ALWAYS_PRELOADED:
                self.run.preload(among, relation, only=only)
            [found] = self.run.nearest(np.ones(DIMENSION), among, relation=relation, approximate=True)
            sources = [each.id for each in found[:1]]
            self.run.recommend(among, sources, among, relation=relation, only=only, approximate=True)
        for type, attributes in self._attributes.items():
            if attributes:
                self.warm_for(type, attributes)
        for type in self.run.types.keys() & set(preload):
            self.run.preload_lookups(type)
        for probe in probes:
            if probe.type in self.run.types and self._has(probe.searched.among, probe.searched.relation):
                self.measure(probe)

    def warm_for(self, type: str, attributes: Attributes) -> None:
        """Find their nodes in the cells of each kind of search."""
        for searched in [each for each in self.searched.copy() if each.among == type]:
            nobody = Matches(self._only(*searched), attributes, [((attributes.columns[0], ()),)])
            self.run.nearest(np.ones(DIMENSION), type, relation=searched.relation, only=nobody)

    def measure(self, probe: Probe) -> None:
        """Once for each edition. Those that wait need not measure it too."""
        with self._measuring:
            if probe not in self.accuracies:
                self.accuracies[probe] = self._accuracy(probe)

    def _accuracy(self, probe: Probe) -> api.Accuracy:
        def search(queries: F32) -> Rankings:
            among, relation, _ = probe.searched
            only = self._only(*probe.searched)
            return self.run.nearest(
                queries,
                among,
                _MEASURED_K,
                with_bias=probe.with_bias,
                relation=relation,
                only=only,
                approximate=True,
            )

        if not search(np.empty((0, DIMENSION), np.float32)).approximate:
            return {}
        if (key := (probe.type, probe.with_bias)) not in self._queries:
            ids = some_ids(self.run.blobs, self.run.manifest, self.run.kind(probe.type), MEASURED_LISTS)
            ids = list(compress(ids, degrees_or_zero(self.run, probe.type, ids)))
            self._queries[key] = (self.run.queries if probe.with_bias else self.run.vectors)(probe.type, ids)
        return {"approximate": True, "overlap": search(self._queries[key]).overlap}

    def lookup(self, ids: Sequence[str], type: str, relation: str | None) -> list[api.Node]:
        found = self.run.find(type, self._parsed(type, ids), relation)
        vectors = map(tuple, found.vectors.tolist())  # The garbage collector would go through lists.
        rows = zip(vectors, found.biases.tolist(), found.degrees.tolist(), strict=True)
        nodes = []
        for id, known in zip(ids, found.known.tolist(), strict=True):
            vector, bias, degree = next(rows) if known else (None, None, None)
            nodes.append(api.Node(id=id, known=known, vector=vector, bias=bias, degree=degree))
        return nodes

    def recommend(
        self,
        sources: Sequence[tuple[str, Sequence[str] | None, Sequence[str] | None, Condition]],
        type: str,
        searched: Searched,
        k: int,
        approximate: bool,
        has_conditions: bool,
    ) -> list[api.Ranking]:
        """Each source is an id, those to exclude for it, its context if it has one, and its condition."""
        among, relation, _ = searched
        targets, only = (
            self.run.kind(among),
            self._matching(searched, *(each for *_, each in sources if has_conditions)),
        )
        lists = self.run.recommend(
            type,
            id_array(self.run.kind(type), self._parsed(type, [id for id, *_ in sources])),
            among,
            k,
            exclude=[ids_from_text(targets, ids or ()) for _, ids, _, _ in sources],
            context=[ids_from_text(targets, ids or ()) for _, _, ids, _ in sources],
            only=only,
            relation=relation,
            approximate=approximate,
        )
        return [
            api.Ranking(id=id, known=known, items=_items(found) if known or context is not None else [])
            for (id, _, context, _), known, found in zip(sources, lists.known, lists, strict=True)
        ]

    def similar(
        self,
        ids: Sequence[str],
        type: str,
        searched: Searched,
        condition: Condition,
        k: int,
        approximate: bool,
    ) -> list[api.Ranking]:
        only, parsed = self._matching(searched, condition), self._parsed(type, ids)

        def search(some: list[Id]) -> Rankings:
            return self.run.similar(type, some, searched.among, k, only=only, approximate=approximate)

        known = [True] * len(ids)
        try:  # Usually that takes one lookup.
            found = iter(search(parsed))
        except UnknownNodeError:
            known = self.run.find(type, parsed).known.tolist()
            found = iter(search(list(compress(parsed, known))))
        return [
            api.Ranking(id=text, known=is_known, items=_items(next(found)) if is_known else [])
            for text, is_known in zip(ids, known, strict=True)
        ]

    def nearest(self, asked: api.Nearest, approximate: bool) -> list[api.Ranking]:
        only = self._matching(Searched(asked.among, asked.relation, asked.in_stock), asked.condition)
        rankings = self.run.nearest(
            asked.vectors,
            asked.among,
            asked.k,
            with_bias=asked.with_bias,
            relation=asked.relation,
            only=only,
            approximate=approximate,
        )
        return [api.Ranking(id=str(at), known=True, items=_items(found)) for at, found in enumerate(rankings)]

    def fold_in(self, edges: Sequence[api.Edge]) -> list[float]:
        ends = [(edge.type, id_from_text(self.run.kind(edge.type), edge.id), edge.weight) for edge in edges]
        return list(self.run.fold_in(ends).tolist())

    def _matching(self, searched: Searched, *conditions: Condition) -> Stock | Matches | None:
        only = self._only(*searched)
        if not any(conditions):
            return only
        if self.run.kind(searched.among).name not in self._attributes:
            raise UsageError(f"where: the server was given no --attributes of {searched.among}")
        if (attributes := self._attributes[searched.among]) is None:
            raise UnavailableError("the attributes are not read yet; the server's log says why")
        return Matches(only, attributes, conditions)

    def _only(self, among: str, relation: str | None, in_stock: bool) -> Stock | None:
        """The stock list for a search, whose kind is noted so that the next edition is warmed for it."""
        if self._has(among, relation):
            self.searched.add(Searched(among, relation, in_stock))
        return self._stock.get(among) if in_stock else None

    def _has(self, type: str, relation: str | None) -> bool:
        return type in self.run.types and relation in (None, *self.run.relations)

    def _parsed(self, type: str, texts: Iterable[str]) -> list[Id]:
        kind = self.run.kind(type)
        return [id_from_text(kind, text) for text in texts]


def _round_of(run: Run) -> int:
    step = run.chosen.record.step
    return (step.number if step else 0) // _STEPS_PER_MEASURE


def _stock_of(kind: NodeType, texts: pa.Array) -> Stock:
    """A list is kept as text, since the next run may have another kind of id."""
    return Stock(kind, as_ids_of(kind, pa.chunked_array([texts])))


def _items(found: Iterable[Neighbour]) -> list[api.Item]:
    return [
        {"id": str(id), "score": score, "cosine": cosine, "bias": bias, "degree": degree}
        for _, id, score, cosine, bias, degree in found
    ]
