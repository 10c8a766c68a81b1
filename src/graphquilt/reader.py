"""A published run, as `graphquilt.open` returns it.

`graphquilt.published` does the reading, and `graphquilt.pin` keeps the run from retention meanwhile.
"""

import copy
import functools
import logging
import os
import weakref
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from itertools import compress
from typing import TYPE_CHECKING, Any, NamedTuple, Self, TypeAlias, TypeVar, Unpack, cast, overload

import numpy as np
import pyarrow as pa
from numpy.typing import ArrayLike, NDArray

from graphquilt.analysis.methods import Analyses
from graphquilt.errors import (
    BlobLostError,
    NodesLostError,
    UnknownNodeError,
    UsageError,
)
from graphquilt.inputs.erased import Erased
from graphquilt.inputs.tables import Graph, Source
from graphquilt.kernels.columns import F32, I32, I64, Mask
from graphquilt.kernels.keys import Keys
from graphquilt.kernels.linalg import unit
from graphquilt.pin import Chosen, Pin
from graphquilt.published import index, lookup, resident
from graphquilt.published.export.options import (
    Baseline,
    ExportOptions,
    Format,
    Precision,
    TableReport,
    place_named,
)
from graphquilt.published.filter_rule import Relations, listed_ids
from graphquilt.published.format import Axes, BiasFormula, Manifest, NodeType
from graphquilt.published.ids import (
    Id,
    Ids,
    check_counts,
    id_array,
    id_type,
    is_single,
    listed,
    lists_for,
    plain_ids,
    unknown,
)
from graphquilt.published.matching import Matches
from graphquilt.published.overlay import night_of, read_contents
from graphquilt.published.rankings import Answer, Measure, Neighbour, Rankings
from graphquilt.published.scan import all_sources, batches
from graphquilt.published.search import Cells, Search, exactness
from graphquilt.published.stepped_index import Shared, SteppedIndex, index_of
from graphquilt.published.stock import Stock
from graphquilt.runs.records import RunRecord
from graphquilt.settings import DIMENSION, validated
from graphquilt.storage.blobs import Blobs

if TYPE_CHECKING:
    from graphquilt.tabulating import How

log = logging.getLogger(__name__)

Only: TypeAlias = Ids | Stock | Matches | None


class Found(NamedTuple):
    """The answer to a lookup."""

    known: Mask
    """Whether each id is in the run. The other fields have a row only for each id that is."""
    vectors: F32
    partitions: I32
    biases: F32
    degrees: I64


Lookup = TypeVar("Lookup", bound=Callable[..., object])


def _naming_lost_nodes(method: Lookup) -> Lookup:
    """A lookup that meets a lost blob says which of its ids that concerns."""

    @functools.wraps(method)
    def look_up(run: "Run", type: str, ids: Ids, *rest: object, **options: object) -> object:
        ids = listed(ids)
        try:
            return method(run, type, ids, *rest, **options)
        except BlobLostError as error:
            if not (lost := run._lost_among(type, ids, error.digests)):
                raise
            raise NodesLostError(error.digests, run.id, type, lost) from None

    return cast("Lookup", look_up)


class _Token:
    """It lives as long as any of the readers that share a pin."""


class Run(Analyses):
    """A reader of one run. It stays on that run while newer ones are published, and threads may share it.

    Wherever a method takes a `relation`, biases and degrees are for that relation, and otherwise for all.
    """

    def __init__(self, home: str | os.PathLike[str], run_id: str | Chosen | None = None) -> None:
        self._pin = Pin(home, run_id)
        self._in_use = _Token()
        self._release = weakref.finalize(self._in_use, self._pin.let_go)
        self._blocks = weakref.WeakValueDictionary[str, resident.Block]()
        self._shared: dict[tuple[str, str | None], Shared] = {}
        try:
            self._read(self._pin.record, night=None)
        except BlobLostError:
            if run_id is not None or not self._pin.record.step:
                raise
            log.warning("reading run %s without its steps, which are lost", self._pin.record.night)
            self._pin.record = self._pin.ledger.run(self._pin.record.night)
            self._read(self._pin.record, night=None)
        self._cell_cache = index.cache_for(self.manifest)

    def _at(self, chosen: Chosen) -> Self:
        """A reader of the same night at another step, which shares what this has in memory, and its pin."""
        assert chosen.night == self.chosen.night
        other = copy.copy(self)
        other._read(chosen.record, night_of(self.manifest))
        return other

    def _read(self, record: RunRecord, night: Manifest | None) -> None:
        assert record.facts, "a published run has them"
        self.chosen = Chosen(record, self._pin.home.generation)
        self.id = record.id
        self.night = record.night
        """The ID of the night. If steps have been laid on that, `id` names the last that is read."""
        self.digest = record.facts.digest
        self.forgot = record.forgot
        """Whether it was trained from nothing to forget erased rows, so that every vector has moved."""
        self.manifest = read_contents(self.blobs, record.contents, night)
        self.types = {kind.name: kind for kind in self.manifest.types}
        self.relations = self.manifest.relations
        self._indexes: dict[tuple[str, str | None], index.TypeIndex | SteppedIndex] = {}
        self._hiding = Erased(), Erased()

    @property
    def _hidden(self) -> Erased:
        """The nodes that were erased after the night had read its input. No answer has them."""
        erased, hidden = self._hiding
        if erased is not (latest := self._pin.erased):
            _, hidden = self._hiding = latest, latest.since(self.chosen.record.spec.snapshot.erased)
        return hidden

    @_naming_lost_nodes
    def vectors(self, type: str, ids: Ids) -> F32:
        """The nodes' unit vectors, of shape (len(ids), 128). An unknown id raises `UnknownNodeError`.

        They are float32, but were stored with 8 bits a number. That of a node without edges is random.

        >>> run.vectors("product", [17, 42])
        """
        return self._locate_all(type, ids).vectors(self._lookup_blobs, self.manifest)

    @_naming_lost_nodes
    def biases(self, type: str, ids: Ids, relation: str | None = None) -> F32:
        """What to add to each node's cosine with a source in order to rank it as a recommendation.

        >>> run.vectors("product", [17, 42]) @ shopper + run.biases("product", [17, 42], "bought")
        """
        return self._locate_all(type, ids, self._formula(relation)).biases

    @_naming_lost_nodes
    def degrees(self, type: str, ids: Ids, relation: str | None = None) -> I64:
        """How many of the input's edges each node has, not counting self-loops or edges of weight zero."""
        return self._locate_all(type, ids, self._formula(relation)).degrees

    @_naming_lost_nodes
    def find(self, type: str, ids: Ids, relation: str | None = None) -> Found:
        """Everything that the run holds about these nodes. Unknown ids are reported and raise nothing."""
        known, located = self._locate(type, listed(ids), self._formula(relation))
        return Found(
            known=known,
            vectors=located.vectors(self._lookup_blobs, self.manifest),
            partitions=located.partitions,
            biases=located.biases,
            degrees=located.degrees,
        )

    def _locate(self, type: str, ids: list[Any], formula: BiasFormula | None) -> tuple[Mask, lookup.Located]:
        """Whether each id is known, and where those that are lie."""
        known, keys = self._keys(type, ids)
        located = lookup.find(self._lookup_blobs, self.manifest, keys, formula)
        there = located.rows >= 0
        known[np.flatnonzero(known)[~there]] = False
        return known, located.where(there)

    def _keys(self, type: str, ids: list[Any]) -> tuple[Mask, Keys]:
        """Whether each id could be of this type, and the keys of those that could."""
        asked = id_array(self.kind(type), ids)
        valid = np.array(asked.is_valid())
        valid[valid.copy()] = ~self._hidden.among(type, asked.drop_null(), self._lookup_blobs)
        types = np.full(valid.sum(), self.manifest.type_names.index(type), np.int32)
        return valid, Keys.of(types, asked.filter(valid))

    def _lost_among(self, type: str, ids: list[Any], missed: Sequence[str]) -> list[Any]:
        valid, keys = self._keys(type, ids)
        return list(compress(compress(ids, valid), lookup.are_lost(self.blobs, self.manifest, keys, missed)))

    def _locate_all(self, type: str, ids: Ids, formula: BiasFormula | None = None) -> lookup.Located:
        ids = listed(ids)
        known, located = self._locate(type, ids, formula)
        if not known.all():
            raise unknown(self.id, self.kind(type), list(compress(ids, ~known)))
        return located

    @_naming_lost_nodes
    def _of_those_with_edges(self, type: str, ids: Ids) -> tuple[lookup.Located, F32]:
        located = self._locate_all(type, ids, self._formula(None))
        return located, located.where(located.has_edges).vectors(self._lookup_blobs, self.manifest)

    def scan(self, type: str | None = None, relation: str | None = None) -> Iterator[pa.RecordBatch]:
        """Every node, or those of one type, in batches that each hold one type. See `scan.schema`."""
        formula = self._formula(relation)
        kinds = self.manifest.types if type is None else [self.kind(type)]
        types = {self.manifest.types.index(kind): kind for kind in kinds}
        sources, hidden = all_sources(self.manifest), self._hidden
        return (batch for each in sources for _, batch in batches(self.blobs, each, types, formula, hidden))

    def export(
        self,
        out: str | os.PathLike[str],
        *,
        types: Sequence[str] = (),
        relation: str | None = None,
        format: Format = "parquet",
        precision: Precision = "float32",
        dimensions: int = DIMENSION,
        changed_since: str | None = None,
        # Gives the fleet no work, and waits for no worker; the gain was not measured. Off, because one client
        # scanned 226,000 vectors a second, which is 2.6 hours for 2.1 B. Turn it on for a folder or
        # credentials that only this machine has. See journal/the-fleet-exports.md.
        here: bool = False,
        say: Callable[[str], None] = log.info,
    ) -> int:
        """Write all types, or those named, to a folder or an s3:// URL, and return how many vectors that is.

        On a cluster the fleet writes Parquet, unless `here` is set. `say` is given messages about progress.

        With the `precision` "int8", a vector is its integers times its scale, and nothing is lost. With fewer
        `dimensions` than 128, it is multiplied by `projection`, and scaled to length 1.

        With `changed_since`, which is the ID of another run, only the nodes whose row differs from that run's
        are written. Those that are gone have a row too, in which the column `removed` is true.
        """
        self._formula(relation)  # An unknown relation or type is refused before the place is touched.
        chosen = {self.kind(name).name for name in types}
        asked = {
            "place": place_named(out, self.id),
            "format": format,
            "precision": precision,
            "dimensions": _valid_dimensions(dimensions),
            "types": tuple(name for name in self.types if name in chosen),
            "relation": relation,
        }
        options = validated(ExportOptions, asked)
        if changed_since is None:
            return self._export(options, here=here, say=say)
        if format != "parquet":
            raise UsageError(
                f"an export of changes must be Parquet, since {format} cannot list removed nodes"
            )
        with Run(self._open_pin().home.location, changed_since) as other:
            for name in options.types or self.types:
                if name in other.types and other.kind(name).textual != self.kind(name).textual:
                    raise UsageError(
                        f"the ids of type {name!r} have changed between integers and strings since run "
                        f"{other.id}, so load a whole export of it"
                    )
            record, step = other.chosen.record, self.chosen.record.step
            assert record.manifest
            theirs = [other.projection(dimensions)]
            if dimensions < DIMENSION and record.axes_from:  # Before an upgrade, it was exported by its own.
                theirs.append(Axes.read(other.blobs, record.manifest).directions[:dimensions].T)
            if not all(np.array_equal(self.projection(dimensions), each) for each in theirs):
                raise UsageError(f"run {other.id} is in another space, so load a whole export of this one")
            leads = record.manifest == self.chosen.record.manifest and step is not None
            leads &= record.step is None or record.step.leads_to(step)
            since = Baseline(
                run_id=record.id,
                space=record.space,
                manifest=record.contents,
                leads_to_ours=leads,
                erased=record.erased,
            )
            options = options.model_copy(update={"changed_since": since})
            return self._export(options, here=here, say=say)

    def projection(self, dimensions: int) -> F32:
        """The matrix of shape (128, dimensions) by which an export in so many dimensions multiplies vectors.

        It is the same for every run that continues this one. A fresh run has another.

        >>> reduced = run.fold_in([("product", 17)]) @ run.projection(64)
        >>> reduced /= np.linalg.norm(reduced)
        """
        if _valid_dimensions(dimensions) == DIMENSION:
            return np.eye(DIMENSION, dtype=np.float32)
        return Axes.read(self.blobs, self.chosen.record.axes).directions[:dimensions].T

    def _export(self, options: ExportOptions, *, here: bool, say: Callable[[str], None]) -> int:
        from graphquilt.published.export import places
        from graphquilt.runs.exporting import processes
        from graphquilt.runs.exporting.client import ExportClient
        from graphquilt.runs.exporting.erasures import again_if_erased
        from graphquilt.runs.exporting.readers import ReadersWriter

        pin, record = self._open_pin(), self.chosen.record
        if pin.home.cluster and options.format == "parquet" and not here:
            if pin.home.credentials.is_node:
                return ExportClient(pin.ledger, pin.blobs, say, has_fleet=True).export(record, options)
            say(f"this machine is writing {options.place} alone, because a reader cannot give the fleet work")
        places.prepare(options, self.id)
        pin.learn_of_erasures()
        nodes = sum(self.kind(name).nodes for name in options.types or self.types)
        perform_all = functools.partial(processes.perform_all, pin.home, pin.blobs, nodes)

        def write() -> int:
            writer = ReadersWriter(pin.home, pin.ledger, pin.blobs, record, pin.erased, options, perform_all)
            vectors = writer.write().vectors
            if not writer.is_recorded:
                say(f"`graphquilt outputs` will not list {options.place}: we cannot change the catalog")
            return vectors

        return again_if_erased(pin.ledger.catalog, write, pin.learn_of_erasures)

    def recommend(
        self,
        type: str,
        ids: Ids,
        among: str,
        k: int = 10,
        *,
        exclude: Iterable[Ids] | Mapping[Any, Ids] | None = None,
        context: Iterable[Ids] | Mapping[Any, Ids] | None = None,
        only: Only = None,
        relation: str | None = None,
        # Scans 16,000 nodes or more in place of all. Off, because one list may then lack much of the best.
        # Turn it on among millions of targets. See journal/exact-unless-asked.md.
        approximate: bool = False,
        exact: bool | None = None,
    ) -> Rankings:
        """For each source, the k targets that it is most likely to have an edge to next, best first.

        A target's score is the source's query (see `queries`) times its vector, plus its bias. A run does not
        keep the edges, so what a source has already bought is left out only if `exclude` lists it.
        A node without edges is never offered. As a source it gets the targets with the highest bias.

        >>> run.recommend("shopper", [1, 2], among="product", exclude=[[17], []]).to_pandas()

        Args:
            type: The type of the sources.
            ids: Their ids. An unknown one raises `UnknownNodeError`, unless `context` is given.
            among: The type of the targets.
            k: How many targets to give for each source, if there are so many.
            exclude: The targets to leave out: a list for each source, in the order of `ids`, or a dict from
                sources to lists, or what pandas gives for `orders.groupby("shopper")["product"].agg(list)`.
                A Series goes by its index, and is refused if it could as well go by position.
            context: The targets that each source has just looked at or taken, in the same forms. They turn
                its query, and are left out. A source that is unknown, or None, goes by those alone, or else
                gets the targets with the highest bias.
            only: The targets that are allowed, such as those in stock. Unknown ones are ignored.
                A list is looked up on every call, so prepare a long one with `stock`.
            relation: The kind of edge to predict, such as "bought". By default, any.
            approximate: Search a type of over 250,000 nodes through the run's index, which is faster and may
                miss some of the best. The result then has `approximate` set, and measures its `overlap`.
            exact: By default a search is exact, and is refused among over 4 million targets. True lifts that
                limit, and False is the same as `approximate`.
        """
        ids = listed(ids)
        known, queries = self._queries(type, ids, relation, must_know=context is None)
        plain_ids(self.kind(type), ids)
        sources = id_array(self.kind(type), ids).to_pylist()

        def targets(given: object, name: str) -> list[set[Id]]:
            lists = lists_for(self.kind(type), sources, given, name)
            return [set(listed_ids(self, self.kind(among), some).to_pylist()) for some in lists]

        excluded = targets(exclude, "exclude")
        if context is not None:
            recent = targets(context, "context")
            excluded = [some | more for some, more in zip(excluded, recent, strict=True)]
            self._turn(queries, among, recent)
        if among == type:
            excluded = [some | {source} for some, source in zip(excluded, sources, strict=True)]
        exact = exactness(exact=exact, approximate=approximate)
        search = Search(type=among, k=k, with_bias=True, relation=relation, exact=exact)
        found, measure = self._search(search, queries, excluded, only)
        return Rankings(sources, found, self._id_types(type, among), measure, known.tolist())

    def _turn(self, queries: F32, among: str, recent: Sequence[set[Id]]) -> None:
        """Add each source's recent targets to its query. Together they weigh as much as that does."""
        if not any(recent):
            return
        sums = np.zeros_like(queries)
        found = self.find(among, [id for some in recent for id in sorted(some)])
        owners = np.arange(len(recent)).repeat([len(some) for some in recent])[found.known]
        np.add.at(sums, owners[found.degrees > 0], found.vectors[found.degrees > 0])
        turned = sums.any(axis=1)
        queries[turned] = unit(queries[turned] + unit(sums[turned]))

    def recommend_all(
        self,
        type: str,
        among: str,
        out: str | os.PathLike[str],
        k: int = 10,
        *,
        exclude_edges: Graph | None = None,
        exclude_relation: str | Sequence[str] = (),
        only: Source | Ids | None = None,
        relation: str | None = None,
        **how: Unpack["How"],
    ) -> TableReport:
        """Write every source's k best targets as Parquet, with the columns source, rank, id and score.

        The fleet does the work, and `out` is treated as by `export`. The scores are those of `recommend`.
        The lists are exact, and over 10^13 pairs of a source and a target are refused. With `approximate`
        a few of the best targets may be missed, and the report says what share of them a sample has.

        >>> run.recommend_all("shopper", "product", "top/{run}", k=50, exclude_edges="graph")

        Args:
            type: The type of the sources.
            among: The type of the targets.
            out: A folder or a URL that is new or empty. `{run}` stands for the run's ID.
            k: How many targets to give for each source, if there are so many.
            exclude_edges: Edges from sources to the targets that they must not get, as `embed` takes them.
            exclude_relation: Which of those count: one relation, several, or "any". By default all do, but
                with a `relation`, edges of several relations are refused until this says what is meant.
            only: The targets that are allowed: a list of ids, a file with one on each line, or a table of
                nodes in any form that `embed` takes.
            relation: The kind of edge to predict. By default, any.
            how: `approximate` and `exact`, as `recommend` takes them, and `scheduler`, `workers` and
                `progress`, as `embed` does.
        """
        from graphquilt.tabulating import Wanted, tabulate

        self._formula(relation)
        relations = Relations.of(relation, exclude_relation)
        if relations.chosen and exclude_edges is None:
            raise UsageError("exclude_relation chooses among the exclude_edges, and none are given")
        wanted = Wanted(self.kind(type), self.kind(among), k, True, relations, exclude_edges, only)
        return tabulate(self._open_pin(), self, wanted, out, **how)

    def similar_all(
        self,
        type: str,
        out: str | os.PathLike[str],
        k: int = 10,
        *,
        among: str | None = None,
        only: Source | Ids | None = None,
        **how: Unpack["How"],
    ) -> TableReport:
        """Write the k nodes that are most like each node of a type. See `recommend_all` for the arguments.

        The score is the cosine. A node without edges gets the most popular nodes, each with a score of 0.

        >>> run.similar_all("product", "alike/{run}", k=20, only="stock.txt")
        """
        from graphquilt.tabulating import Wanted, tabulate

        wanted = Wanted(self.kind(type), self.kind(among or type), k, with_bias=False, only=only)
        return tabulate(self._open_pin(), self, wanted, out, **how)

    def queries(self, type: str, ids: Ids, relation: str | None = None) -> F32:
        """What `recommend` multiplies the targets' vectors by, for each of these sources.

        If edges have times, this is the source's vector turned towards its latest targets, in any relation.
        Otherwise it is just the vector. It is zero for a source without edges, whose vector means nothing.
        """
        return self._queries(type, ids, relation, must_know=True)[1]

    @_naming_lost_nodes
    def _queries(self, type: str, ids: Ids, relation: str | None, *, must_know: bool) -> tuple[Mask, F32]:
        ids = listed(ids)
        known, located = self._locate(type, ids, self._formula(relation))
        if must_know and not known.all():
            raise unknown(self.id, self.kind(type), list(compress(ids, ~known)))
        queries = np.zeros((len(ids), DIMENSION), np.float32)
        queries[known] = located.vectors(self._lookup_blobs, self.manifest, of_queries=True)
        queries[np.flatnonzero(known)[~located.has_edges]] = 0
        return known, queries

    @overload
    def similar(
        self,
        type: str,
        ids: Id,
        among: str | None = None,
        k: int = 10,
        *,
        only: Only = None,
        approximate: bool = False,
        exact: bool | None = None,
    ) -> Answer[Neighbour]: ...

    @overload
    def similar(
        self,
        type: str,
        ids: Ids,
        among: str | None = None,
        k: int = 10,
        *,
        only: Only = None,
        approximate: bool = False,
        exact: bool | None = None,
    ) -> Rankings: ...

    def similar(
        self,
        type: str,
        ids: Id | Ids,
        among: str | None = None,
        k: int = 10,
        *,
        only: Only = None,
        approximate: bool = False,
        exact: bool | None = None,
    ) -> Answer[Neighbour] | Rankings:
        """The k other nodes that have the highest cosine with a node, by default among its own type.

        One id gives one list, and a list of ids gives a list for each. Popularity plays no part.
        A node without edges is like no other, so it is in no list, and its own is empty.
        `only`, `approximate` and `exact` are as for `recommend`.

        >>> run.similar("product", 17, among="term")
        >>> run.similar("product", [17, 42]).to_pandas()
        """
        exact = exactness(exact=exact, approximate=approximate)
        if is_single(ids):
            return self.similar(type, [ids], among, k, only=only, exact=exact).first()
        ids = listed(ids)
        located, vectors = self._of_those_with_edges(type, ids)
        sources = plain_ids(self.kind(type), ids)
        search = Search(type=among or type, k=k, exact=exact)
        asked = compress(sources, located.has_edges)
        excluded = [{source} if search.type == type else set() for source in asked]
        found, measure = self._search(search, vectors, excluded, only)
        rest = iter(found)
        lists = (next(rest) if has_edges else [] for has_edges in located.has_edges)
        return Rankings(sources, lists, self._id_types(type, search.type), measure)

    def nearest(
        self,
        vectors: ArrayLike,
        among: str,
        k: int = 10,
        *,
        # The bias raised Gowalla's Recall@20 from .111 to .166, at 775ae63. Off, because it favours popular
        # nodes over near ones. Turn it on to recommend. See journal/bias-and-degrees.md.
        with_bias: bool = False,
        relation: str | None = None,
        only: Only = None,
        approximate: bool = False,
        exact: bool | None = None,
    ) -> Rankings:
        """For each of any vectors, the k nodes of the type `among` that have the highest cosine, best first.

        `with_bias` ranks as `recommend` does, by the cosine plus each node's bias. So does a `relation`.
        Nodes without edges are left out. `only`, `approximate` and `exact` are as for `recommend`.
        """
        queries = _unit_vectors(vectors)
        with_bias = with_bias or relation is not None
        exact = exactness(exact=exact, approximate=approximate)
        search = Search(type=among, k=k, with_bias=with_bias, relation=relation, exact=exact)
        found, measure = self._search(search, queries, [set()] * len(queries), only)
        return Rankings(range(len(queries)), found, (pa.int64(), id_type(self.kind(among))), measure)

    def stock(self, type: str, ids: Ids) -> Stock:
        """Prepare a list of allowed targets, to pass as `only` to many searches of this run or a later one.

        The first search with it in each run finds its nodes. Later ones are as fast as those without a list.

        >>> in_stock = run.stock("product", inventory["sku"])
        >>> run.recommend("shopper", [1], among="product", only=in_stock)
        """
        return Stock(self.kind(type), listed_ids(self, self.kind(type), ids))

    def preload(self, among: str, relation: str | None = None, *, only: Stock | None = None) -> None:
        """Read all of a type's search index now, and keep it, at 165 bytes of memory a node.

        Otherwise each search fetches the parts that it needs, which is slow from a bucket. Pass the relation
        and the stock that the searches will name.
        """
        self._index(among, relation).preload(self._allowed(among, only))

    def preload_lookups(self, type: str) -> None:
        """Read all of a type's nodes now, and keep them, so that looking one up needs no store.

        That takes about 220 bytes of memory a node besides its id, and 350 for a source if edges have times.
        """
        resident.load(self.blobs, self.manifest, self.kind(type), self._blocks)

    def _search(
        self, search: Search, queries: F32, excluded: Sequence[set[Id]], only: Only
    ) -> tuple[list[list[Neighbour]], Measure | None]:
        check_counts(k=search.k)
        nodes, stock = self.kind(search.type).nodes, self._allowed(search.type, only)

        def get_cells() -> Cells:
            return self._index(search.type, search.relation).cells(stock)

        cells, search = get_cells(), search._replace(k=min(search.k, nodes))
        if search.type in (hidden := self._hidden).types:
            kind = self.kind(search.type)
            search = search._replace(
                are_hidden=lambda ids: hidden.among(kind.name, id_array(kind, ids), self._lookup_blobs)
            )
        if isinstance(only, Matches):
            return only.best(search, cells, self.kind(search.type), queries, excluded), None
        search.check_cost(min(int(cells.bounds[-1]), nodes))
        found = search.best(cells, queries, excluded)
        is_approximate = search.exact is False and cells.router
        return found, search.measure(get_cells, queries, excluded, found) if is_approximate else None

    def _allowed(self, among: str, only: Only) -> Stock | None:
        if isinstance(only, Matches):
            only = only.stock
        if not isinstance(only, Stock):
            return None if only is None else self.stock(among, only)
        return only.of(self.kind(among))

    def _id_types(self, type: str, among: str) -> tuple[pa.DataType, pa.DataType]:
        return id_type(self.kind(type)), id_type(self.kind(among))

    def _index(self, among: str, relation: str | None) -> index.TypeIndex | SteppedIndex:
        blobs = self.blobs  # A closed reader is refused, even if its index is in memory.
        if (found := self._indexes.get((among, relation))) is None:
            made = index_of(blobs, self.manifest, self.kind(among), relation, self._cell_cache, self._shared)
            found = self._indexes.setdefault((among, relation), made)
        found.blobs = blobs  # A forked child keeps what is in memory, and reads the rest by its own client.
        return found

    def fold_in(self, edges: Iterable[tuple[str, Id] | tuple[str, Id, float]]) -> F32:
        """Make a vector for a node that is newer than the run, as the weighted mean of its neighbours'.

        Each edge is a neighbour's type and id, and optionally a weight. Neighbours that are unknown, or have
        no edges in the run, are ignored.

        >>> run.fold_in([("product", 17), ("product", 42, 5.0), ("term", "boots")])
        """
        ends: dict[str, list[tuple[Id, float]]] = {}
        for edge in edges:
            try:
                type, id, *weight = edge
                ends.setdefault(type, []).append((id, float(weight[0]) if weight else 1.0))
            except (TypeError, ValueError):
                raise UsageError(f"expected (type, id) or (type, id, weight), found {edge!r}") from None
        known_weights, vectors = [np.empty(0)], [np.empty((0, DIMENSION), np.float32)]
        for type, pairs in ends.items():
            weights = np.array([weight for _, weight in pairs])
            if not (np.isfinite(weights) & (weights >= 0)).all():
                raise UsageError(f"the weights of edges to {type} must be finite and not negative")
            found = self.find(type, [id for id, _ in pairs])
            known_weights.append(weights[found.known][found.degrees > 0])
            vectors.append(found.vectors[found.degrees > 0])
        total = _near_one(np.concatenate(known_weights)) @ np.concatenate(vectors)
        if not total.any():
            raise UnknownNodeError(f"no edge with any weight leads to a node that has edges in run {self.id}")
        return (total / np.linalg.norm(total)).astype(np.float32)

    def _formula(self, relation: str | None) -> BiasFormula:
        return BiasFormula.of(self.manifest, relation)

    def kind(self, type: str) -> NodeType:
        if not isinstance(type, str) or type not in self.types:
            names = ", ".join(map(repr, self.types))
            raise UnknownNodeError(f"run {self.id} has no node type {type!r}; it has {names}")
        return self.types[type]

    @property
    def _lookup_blobs(self) -> Blobs:
        return self._open_pin().lookup_blobs

    @property
    def blobs(self) -> Blobs:
        return self._open_pin().blobs

    def _open_pin(self) -> Pin:
        if self._pin.closed.is_set():
            raise UsageError(f"this reader of run {self.id} has been closed")
        self._pin.connect()
        return self._pin

    def close(self) -> None:
        """Allow retention to delete the run. Garbage collection and the end of the process do so too."""
        if self._release.detach():
            self._pin.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def __repr__(self) -> str:
        counts = ", ".join(f"{kind.nodes:,} {name}" for name, kind in self.types.items())
        return f"<run {self.id}: {counts}>"


def _valid_dimensions(dimensions: int) -> int:
    if dimensions not in range(1, DIMENSION + 1):
        raise UsageError(f"expected 1 to {DIMENSION} dimensions, found {dimensions!r}")
    return dimensions


def _unit_vectors(vectors: ArrayLike) -> F32:
    expected = f"expected finite vectors of {DIMENSION} numbers"
    try:
        rows = np.asarray(vectors)  # A table's column of vectors gives an array of arrays.
        given = np.array(rows.tolist() if rows.dtype == object else rows, np.float64, order="C", ndmin=2)
    except (TypeError, ValueError) as error:
        raise UsageError(f"{expected}: {error}") from error
    if given.shape[1:] != (DIMENSION,) or not np.isfinite(given).all():
        raise UsageError(f"{expected}, found shape {given.shape}")
    return unit(_near_one(given).astype(np.float32))


def _near_one(rows: NDArray[np.float64]) -> NDArray[np.float64]:
    """Each row times a power of two, which is exact, so that its squares neither vanish nor overflow."""
    _, exponents = np.frexp(np.abs(rows).max(axis=-1, keepdims=True, initial=0))
    return np.asarray(np.ldexp(rows, -exponents))
