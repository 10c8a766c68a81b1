"""What the analyses read in this process: a run, and a graph's edges with that run's ids."""

from collections.abc import Callable, Iterable, Iterator
from datetime import datetime
from functools import cache
from typing import Any, Final, NamedTuple, Protocol

import numpy as np
import pyarrow as pa
from numpy.typing import ArrayLike

from graphquilt.errors import BadInputError
from graphquilt.home import Home
from graphquilt.inputs.erased import Erased
from graphquilt.inputs.rows import by_table, check_tallies
from graphquilt.inputs.schema import LABELS, Assumed
from graphquilt.inputs.snapshot import read_rows
from graphquilt.inputs.table_formats import rereadable
from graphquilt.inputs.tables import Graph
from graphquilt.kernels.columns import F32, I64
from graphquilt.pin import connected
from graphquilt.published.filter_rule import as_ids_of
from graphquilt.published.filters import warn_of_skipped
from graphquilt.published.format import NodeType
from graphquilt.published.ids import Ids
from graphquilt.published.lookup import Published
from graphquilt.published.rankings import Rankings
from graphquilt.settings import InputSettings

IN_DOUBT: Final = "(not named)"
"""The relation or a type of a table that names none, unless two runs would take it for the same."""


class Reader(Published, Protocol):
    """The part of `reader.Run` that is used here."""

    id: str
    types: dict[str, NodeType]
    relations: tuple[str, ...]

    def kind(self, type: str) -> NodeType: ...
    def vectors(self, type: str, ids: Ids) -> F32: ...
    def degrees(self, type: str, ids: Ids, relation: str | None = None) -> I64: ...
    def find(self, type: str, ids: Ids, relation: str | None = None) -> Any: ...
    def nearest(self, vectors: ArrayLike, among: str, k: int, *, exact: bool | None) -> Rankings: ...
    def recommend(
        self,
        type: str,
        ids: Ids,
        among: str,
        k: int,
        *,
        exclude: Iterable[Ids],
        relation: str | None,
        exact: bool | None,
    ) -> Rankings: ...


def degrees_or_zero(run: Reader, type: str, ids: Ids, relation: str | None = None) -> I64:
    found = run.find(type, ids, relation)
    degrees = np.zeros(len(found.known), np.int64)
    degrees[found.known] = found.degrees
    return degrees


class EdgeKind(NamedTuple):
    src_type: str
    relation: str
    dst_type: str


class Edges(NamedTuple):
    """A graph that can be gone through many times, a split at a time."""

    graph: Graph
    settings: InputSettings
    home: Home
    types: dict[str, NodeType]
    assumed: Assumed
    say_once: Callable[[str], None]
    unlike: frozenset[str] = frozenset()
    """The types whose ids are integers in one of two runs, and strings in the other."""
    erased_by: str | None = None
    """Only the nodes that were erased by this digest are left out, and not all."""

    @classmethod
    def of(
        cls,
        graph: Graph,
        settings: InputSettings | None,
        home: Home,
        run: Reader,
        say: Callable[[str], None],
        until: datetime | None = None,
    ) -> "Edges":
        """A table that names no types or no relation is given them, where the run leaves only one choice."""
        settings = settings or home.config.input
        sources = [source] if (source := settings.defaults.get("src_type")) else list(run.types)
        targets = [name for name in run.types if name not in sources] or sources
        choices = zip(LABELS["edges"], (sources, run.relations, targets), strict=True)
        assumed = {label: names[0] for label, names in choices if len(names) == 1}
        settings = settings.model_copy(update={"since": None, "until": until})
        return cls(rereadable(graph), settings, home, run.types, assumed, cache(say))

    def also_for(self, other: "Edges") -> "Edges":
        """For two runs at once, whichever comes first. A label is assumed only if both would do so."""
        types = other.types | self.types
        unlike = frozenset(name for name, kind in other.types.items() if kind.textual != types[name].textual)
        assumed = {
            label: name if self.assumed.get(label) == other.assumed.get(label) else IN_DOUBT
            for label, name in (other.assumed | self.assumed).items()
        }
        return self._replace(types=types, assumed=assumed, unlike=unlike)

    def read(self) -> Iterator[tuple[EdgeKind, pa.Table]]:
        """Tables of src, dst and any time, without edges of weight zero or of types that the run lacks."""
        tallies = []
        strings = {name for name, kind in self.types.items() if kind.textual}
        with connected(self.home) as (ledger, blobs):
            erased = Erased.read(ledger.catalog, blobs).loaded(blobs)
            for excerpt, columns, tally, *_ in read_rows(
                self.graph,
                self.settings,
                blobs,
                ledger.catalog,
                self.assumed,
                published_strings=strings.copy,
                erased=erased if self.erased_by is None else erased.until(self.erased_by),
            ):
                tallies.append(tally)
                if excerpt.file.holds == "edges":
                    yield from self._by_kind(pa.record_batch(columns))
        check_tallies(by_table(tallies))
        warn_of_skipped(tallies, self.say_once)

    def _by_kind(self, rows: pa.RecordBatch) -> Iterator[tuple[EdgeKind, pa.Table]]:
        labels = [rows[label] for label in LABELS["edges"]]
        codes = np.zeros(len(rows), np.int64)
        for label in labels:
            codes = codes * len(label.dictionary) + label.indices.to_numpy()
        if "weight" in rows.column_names:
            codes[rows["weight"].to_numpy() == 0] = -1
        if "time" in rows.column_names and self.settings.until:  # A table's own may be later.
            codes[rows["time"].to_numpy() >= self.settings.until.timestamp()] = -1
        plain = pa.table(rows).select([name for name in ("src", "dst", "time") if name in rows.column_names])
        for code in sorted(set(pa.array(codes).unique().to_pylist()) - {-1}):
            is_of_it = codes == code
            kind = EdgeKind(*(label[is_of_it.argmax()].as_py() for label in labels))
            for end in "src_type", "dst_type":
                if getattr(kind, end) == IN_DOUBT:
                    raise BadInputError(
                        f"the runs have different types, and a table has no {end}. "
                        f'Say --default {end}=NAME, or in Python Table(..., {end}="NAME")'
                    )
            for name in sorted(self.unlike & {kind.src_type, kind.dst_type}):
                raise BadInputError(
                    f"the ids of {name} are integers in one run and strings in the other. Give only the "
                    "edges of other types, or make the runs with one kind of id"
                )
            if kind.src_type in self.types and kind.dst_type in self.types:
                some = plain.filter(is_of_it)
                some = some.set_column(0, "src", as_ids_of(self.types[kind.src_type], some["src"]))
                some = some.set_column(1, "dst", as_ids_of(self.types[kind.dst_type], some["dst"]))
                yield kind, some.drop_null()
