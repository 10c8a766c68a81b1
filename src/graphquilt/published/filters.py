"""Reading what a search is given in files: ids, such as a stock list, and edges that it must leave out.

The commands, Python, tables and the server all read them here. They are read as a run reads its input, except
that only ids and their types are used, a bad row is skipped, and a table which names no types is taken to
have those of the search.
"""

import os
import sys
from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import replace
from functools import partial
from typing import Any, Final, NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from graphquilt.errors import BadInputError
from graphquilt.inputs import values
from graphquilt.inputs.files import SourceFile
from graphquilt.inputs.rows import CheckedRows, Tally, by_table, read_split
from graphquilt.inputs.schema import ENDS, Assumed, how_to_name
from graphquilt.inputs.snapshot import read_rows, take_snapshot
from graphquilt.inputs.splits import Snapshot
from graphquilt.inputs.table_formats import rereadable
from graphquilt.inputs.tables import FlaggedTable, Graph, Table, canonical, location, name_of, tables_of
from graphquilt.kernels.columns import Mask
from graphquilt.kernels.keys import Keys
from graphquilt.published import lookup
from graphquilt.published.format import NodeType
from graphquilt.published.ids import id_array, id_column
from graphquilt.published.lines import SPACES, as_meant, lines_of, row_among
from graphquilt.published.lookup import Published
from graphquilt.published.stock import Stock
from graphquilt.settings import IGNORED, InputSettings
from graphquilt.storage.blobs import Blobs
from graphquilt.storage.catalog import Catalog

_FIRST_ROWS: Final = 64
"""Sound input shows itself in so few, and the others are looked up only if those fail."""
_HOW_TO_NAME_IDS: Final = (
    "A table must begin with its header. Unless its column of ids is called just 'id', "
    'say --column id=NAME, or in Python Table(..., id="NAME")'
)


class UsableIds(NamedTuple):
    columns: list[pa.Array]
    tally: Tally
    """A row is also bad if no node of the type could have its id, as when a spreadsheet has rounded that."""


class Given(NamedTuple):
    """Some tables, and how to read the ids in them."""

    run: Published
    name: str
    graph: Graph
    settings: InputSettings
    kinds: tuple[NodeType, ...]
    """One for a list of nodes, and two for edges."""
    presumed: pa.Array | None = None
    """If the run cannot be asked, the ids that it is taken to have."""
    is_a_list: bool = False
    """Whether a program gave the ids one by one, and so means each as it is."""

    def read(self, blobs: Blobs | None = None, catalog: Catalog | None = None) -> Iterator[UsableIds]:
        """In this process. A mistake may be raised only after the last."""
        is_sound = False
        for rows in read_rows(self.graph, self.settings, blobs, catalog, self._assumed, keeps_undated=True):
            found = self._checked(rows)
            is_sound = is_sound or self._has_known_row(found)
            yield found
        if not is_sound:
            raise self._no_known_row()

    def snapshot(self, blobs: Blobs, space: str, catalog: Catalog) -> Snapshot:
        """For the fleet to read, by `rows_of_split`, once `check` has passed it."""
        return take_snapshot(
            self.graph, blobs, space, self.settings, catalog, assumed=self._assumed, keeps_undated=True
        )

    def check(self, all_rows: Iterable[CheckedRows]) -> None:
        """Refuse what `read` would. Edges are read only until one of them is seen to be the run's."""
        is_sound = False
        for found in map(self._checked, all_rows):
            is_sound = is_sound or self._has_known_row(found)
            if is_sound and len(self.kinds) > 1:
                return
        if not is_sound:
            raise self._no_known_row()

    @property
    def _assumed(self) -> Assumed:
        first, last = self.kinds[0].name, self.kinds[-1].name
        return {"src_type": first, "relation": "any", "dst_type": last, "type": last}

    def _knows(self, type: str, ids: pa.Array) -> Mask:
        return are_known(self.run, type, ids, self.presumed)

    def _checked(self, rows: CheckedRows) -> UsableIds:
        found = ids_in(rows, self.kinds)
        if len(self.kinds) == 1 and rows.excerpt.file.holds == "nodes":
            self._refuse_doubtful_types(rows)
            if not self.is_a_list:
                self._refuse_padding(found.columns[0])
        return found

    def _refuse_doubtful_types(self, rows: CheckedRows) -> None:
        """A column `type` may hold a shop's own kinds of product, or a type of node that the run lacks."""
        settings, [kind] = rows.excerpt.settings, self.kinds
        if "type" in settings.columns:
            return
        types = rows.columns["type"]
        is_foreign = pc.invert(pc.is_in(types.dictionary, pa.array(self.run.manifest.type_names)))
        foreign = pa.table(rows.columns).filter(is_foreign.take(types.indices))
        if len(doubtful := foreign.filter(self._knows(kind.name, foreign["id"]))):
            raise BadInputError(
                f"{self.name}: the run has the {kind.name} {doubtful['id'][0].as_py()!r}, but the column "
                f"'type' calls that id a {doubtful['type'][0].as_py()!r}, which is no type of the run. "
                f"If every row is a {kind.name}, say {how_to_name(settings, 'type', IGNORED)}; "
                f"to leave out such rows, {how_to_name(settings, 'type', 'type')}"
            )

    def _refuse_padding(self, ids: pa.Array) -> None:
        """In a table, as in a run's input, spaces are part of an id."""
        [kind] = self.kinds
        if kind.textual:
            padded = ids.filter(pc.not_equal(ids, pc.utf8_trim(ids, SPACES)))
            knows = partial(self._knows, kind.name)
            if len(lost := padded.filter(knows(pc.utf8_trim(padded, SPACES)) & ~knows(padded))):
                raise BadInputError(
                    f"{self.name}: the run has the {kind.name} {lost[0].as_py()!r} only without the spaces "
                    "around it. Remove those"
                )

    def _has_known_row(self, found: UsableIds) -> bool:
        rows = np.arange(len(found.columns[0]))
        for some in rows[:_FIRST_ROWS], rows[_FIRST_ROWS:]:
            for kind, ids in zip(self.kinds[::-1], found.columns[::-1], strict=True):
                some = some[self._knows(kind.name, ids.take(some))]
            if len(some):
                return True
        return False

    def _no_known_row(self) -> BadInputError:
        if len(self.kinds) == 1:
            return BadInputError(
                f"{self.name} has no {self.kinds[0].name} of the run: no line is the id of a "
                f"{self.kinds[0].name}. {_HOW_TO_NAME_IDS}"
            )
        return BadInputError(
            f"no row of {self.name} leads from a {self.kinds[0].name} to a {self.kinds[1].name} "
            "of the run. To name its columns, say --column src=NAME --column dst=NAME, or in Python a Table"
        )


def rows_of_split(blobs: Blobs, snapshot: Snapshot, index: int) -> list[CheckedRows]:
    return read_split(blobs, snapshot, index, keeps_undated=True)


def given_edges(
    run: Published, graph: Graph, settings: InputSettings, source: NodeType, target: NodeType
) -> Given:
    """A table may be described for training, but no weight, relation or time may cost it an edge here.

    Nor may the windows of the home or of a file of tables. Only one that is given in Python applies.
    """
    unread = dict.fromkeys(("relation", "weight", "time"), IGNORED)
    lenient = _lenient(settings, columns=settings.columns | unread)
    is_path = isinstance(graph, str | os.PathLike)
    if is_path and not str(graph).endswith(".toml"):
        return Given(run, name_of(graph), graph, lenient, (source, target))
    distinct = {}
    for given in graph if isinstance(graph, list | tuple) else [graph]:
        for table, own in tables_of(rereadable(given), settings):
            if not table.lists_nodes:
                has_window = not is_path and (table.since or table.until)
                bare = _bare(table, time=own.columns.get("time", "time") if has_window else None)
                [(_, reading)] = tables_of(bare, lenient)
                where = location(bare)
                distinct[canonical(where) if where else id(bare.source), bare.version, repr(reading)] = bare
    return Given(run, name_of(graph), list(distinct.values()), lenient, (source, target))


def _bare(table: Table, time: str | None) -> Table:
    """Without what it says for training. Its window stays only if it is given a column of times."""
    table = replace(
        table, name=None, kind="log", relation=None, weight=None, time=time, max_bad_rows=None, csv_ids=None
    )
    return replace(table, time_unit=None, since=None, until=None) if time is None else table


def given_ids(
    run: Published, ids: Any, settings: InputSettings, kind: NodeType, presumed: pa.Array | None = None
) -> Given:
    """`ids` is a file with one on each line, a table of nodes in any form that a run reads, or a list."""

    def just(listed: pa.Array) -> Table:
        return Table(pa.table({column: listed}), id=column, type=kind.name)

    column = settings.columns.get("id", "id")
    name = ids.name if isinstance(ids, SourceFile) else name_of(ids)
    is_a_list = False
    if isinstance(ids, Table):
        table = replace(_bare(ids, time=None), id=ids.id or column, attributes=())
    elif isinstance(ids, str | os.PathLike | SourceFile):
        if (lines := lines_of(ids if isinstance(ids, SourceFile) else os.fspath(ids), column)) is None:
            table = FlaggedTable(ids, id=column)
        else:
            knows = partial(are_known, run, kind.name, presumed=presumed)
            if row := row_among(lines, knows):
                raise BadInputError(
                    f"{name} has rows of several fields, such as {row[:60]!r}. {_HOW_TO_NAME_IDS}"
                )
            table = just(as_meant(lines, knows))
    elif hasattr(ids, "columns") or isinstance(ids, pa.RecordBatchReader):
        table = Table(ids, id=column)
    else:
        table = just(id_column(kind, ids.of(kind).ids if isinstance(ids, Stock) else ids).sort())
        is_a_list = True
    return Given(run, name, rereadable(table), _lenient(settings, defaults={}), (kind,), presumed, is_a_list)


def read_ids(
    run: Published,
    ids: Any,
    settings: InputSettings,
    kind: NodeType,
    say: Callable[[str], None],
    presumed: pa.Array | None = None,
) -> pa.Array:
    """All that `given_ids` takes, in this process."""
    given = given_ids(run, ids, settings, kind, presumed)
    assert isinstance(given.graph, Table)
    if isinstance(given.graph.source, pa.Table) and not given.graph.source.num_rows:
        say(f"warning: {given.name} is empty")
        return id_array(kind, [])
    parts = list(given.read())
    warn_of_skipped([part.tally for part in parts], say)
    return pa.concat_arrays([part.columns[0] for part in parts])


def are_known(run: Published, type: str, ids: pa.Array | pa.ChunkedArray, presumed: pa.Array | None) -> Mask:
    """Whether the run has each of these ids from a file, where an integer may be text."""
    if presumed is not None:
        return np.array(pc.is_in(ids.cast(presumed.type), presumed), np.bool_)
    code = run.manifest.type_names.index(type)
    usable = as_ids_of(run.manifest.types[code], pa.chunked_array(ids)).combine_chunks()
    distinct = usable.drop_null().unique()
    keys = Keys.of(np.full(len(distinct), code, np.int32), distinct)
    known = distinct.filter(lookup.find(run.blobs, run.manifest, keys).rows >= 0)
    return np.array(pc.is_in(usable, known), np.bool_)


def warn_of_skipped(tallies: Sequence[Tally], say: Callable[[str], None]) -> None:
    for tally in by_table(tallies):
        if tally.skipped:
            say(f"warning: skipped {tally.describe()}")


def ids_in(rows: CheckedRows, kinds: Sequence[NodeType]) -> UsableIds:
    """A column of ids for each of the kinds, from those of the rows that have these types."""
    ends = ENDS[rows.excerpt.file.holds]
    if len(ends) != len(kinds):
        return UsableIds([id_array(kind, []) for kind in kinds], rows.tally)
    table = pa.table(rows.columns)
    for label, kind in zip(ends.values(), kinds, strict=True):
        types = table[label].combine_chunks()
        table = table.filter(pc.equal(types.dictionary, kind.name).take(types.indices))
    usable = {ids: as_ids_of(kind, table[ids]) for ids, kind in zip(ends, kinds, strict=True)}
    sound = pa.table(usable).drop_null()
    example = rows.tally.example
    for ids, column in usable.items():
        if column.null_count:
            example = f"{table[ids].filter(column.is_null())[-1].as_py()[:60]!r}, which is no integer id"
    skipped = rows.tally.skipped + len(table) - len(sound)
    tally = rows.tally.model_copy(update={"skipped": skipped, "example": example})
    return UsableIds([column.combine_chunks() for column in sound.columns], tally)


def as_ids_of(kind: NodeType, ids: pa.ChunkedArray) -> pa.ChunkedArray:
    """An integer may have been written 007, or 7.0 as pandas does beside a gap."""
    if kind.textual:
        return ids.cast(pa.large_string())
    return ids if pa.types.is_integer(ids.type) else values.integers_in(ids, padded=True)


def _lenient(settings: InputSettings, **changes: object) -> InputSettings:
    lenient = {"since": None, "until": None, "max_bad_rows": float(sys.maxsize), "csv_ids": "string"}
    return settings.model_copy(update=lenient | changes)
