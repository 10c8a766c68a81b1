"""Reading what a search is given in files: ids, such as a stock list, and edges that it must leave out.

The commands, Python, tables and the server all read them here, and `filter_rule` judges them. They are read
as a run reads its input, except that weights and times are not used, and a table which names no types is
taken to have those of the search.
"""

import math
import os
from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import replace
from functools import partial
from typing import Any, Final, NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from graphquilt.errors import BadInputError
from graphquilt.inputs.files import SourceFile
from graphquilt.inputs.rows import CheckedRows, Tally, by_table, read_split
from graphquilt.inputs.schema import Assumed, how_to_name
from graphquilt.inputs.snapshot import read_rows, take_snapshot
from graphquilt.inputs.splits import Snapshot
from graphquilt.inputs.table_formats import memory_file, rereadable
from graphquilt.inputs.tables import FlaggedTable, Graph, Table, canonical, location, name_of, tables_of
from graphquilt.kernels.columns import Mask
from graphquilt.published.filter_rule import (
    ANY,
    Relations,
    UsableIds,
    are_known,
    as_ids_of,
    ids_in,
    listed_ids,
    refuse_bad_rows,
    refuse_messages,
)
from graphquilt.published.format import NodeType
from graphquilt.published.ids import id_array
from graphquilt.published.lines import Text, row_among, rows_among, text_of
from graphquilt.published.lookup import Published
from graphquilt.published.stock import Stock
from graphquilt.settings import IGNORED, InputSettings
from graphquilt.storage.blobs import Blobs
from graphquilt.storage.catalog import Catalog

_FIRST_ROWS: Final = 64
"""Sound input shows itself in so few, and the others are looked up only if those fail."""
_MOST_EDGES_CHECKED: Final = 1_000_000
"""By the client of a table. The fleet checks them all, but only once the table has begun."""
_HOW_TO_NAME_IDS: Final = (
    "A table must begin with its header. Unless its column of ids is called just 'id', "
    'say --column id=NAME, or in Python Table(..., id="NAME")'
)


class Given(NamedTuple):
    """Some tables, and how to read the ids in them."""

    run: Published
    name: str
    graph: Graph
    settings: InputSettings
    kinds: tuple[NodeType, ...]
    """One for a list of nodes, and two for edges."""
    relations: Relations = Relations()
    presumed: pa.Array | None = None
    """If the run cannot be asked, the ids that it is taken to have."""
    text: Text | None = None
    may_all_be_unknown: bool = False

    def read(self, blobs: Blobs | None = None, catalog: Catalog | None = None) -> Iterator[UsableIds]:
        """In this process. A mistake may be raised only after the last."""
        if self.is_empty:
            return iter(())
        rows = read_rows(self.graph, self.settings, blobs, catalog, self._assumed, keeps_undated=True)
        return self._judged(rows, enough=math.inf)

    def snapshot(self, blobs: Blobs, space: str, catalog: Catalog) -> Snapshot:
        """For the fleet to read, by `rows_of_split`, once `check` has passed it."""
        return take_snapshot(
            self.graph, blobs, space, self.settings, catalog, assumed=self._assumed, keeps_undated=True
        )

    def check(self, all_rows: Iterable[CheckedRows]) -> None:
        """Refuse what `read` would. Of many edges, the first will do once one is seen to be the run's."""
        for _ in self._judged(all_rows, enough=_MOST_EDGES_CHECKED if len(self.kinds) > 1 else math.inf):
            pass

    @property
    def is_empty(self) -> bool:
        """Whether it says that it has no rows, and has none."""
        return self.text is not None and self.text.rows == 0 and not self.graph

    @property
    def may_be_cut(self) -> bool:
        """Whether it is text that would look just the same if its writer had stopped early."""
        return self.text is not None and self.text.rows is None

    def _judged(self, all_rows: Iterable[CheckedRows], enough: float) -> Iterator[UsableIds]:
        tallies: list[Tally] = []
        relations: set[str] = set()
        is_sound, count = self.may_all_be_unknown, 0
        for rows in all_rows:
            found = self._checked(rows)
            tallies.append(found.tally)
            relations |= found.relations
            self.relations.refuse_mixed(relations)
            is_sound, count = is_sound or self._has_known_row(found), count + found.tally.rows
            yield found
            if is_sound and count > enough:
                return
        self.relations.check(relations, self.run.manifest.relations)
        if not is_sound:
            raise self._no_known_row()
        refuse_bad_rows(tallies)
        if self.text and self.text.rows not in (None, count):
            raise BadInputError(f"{self.name} says that it has {self.text.rows:,} rows, but has {count:,}")

    @property
    def _assumed(self) -> Assumed:
        first, last = self.kinds[0].name, self.kinds[-1].name
        return {"src_type": first, "relation": ANY, "dst_type": last, "type": last}

    def knows(self, kind: NodeType, ids: pa.Array) -> Mask:
        if self.presumed is None:
            return are_known(self.run, kind, ids)
        asked, presumed = (as_ids_of(kind, pa.chunked_array(each)) for each in (ids, self.presumed))
        return np.array(pc.is_in(asked, presumed.drop_null().combine_chunks()), np.bool_)

    def _checked(self, rows: CheckedRows) -> UsableIds:
        if len(self.kinds) == 1 and rows.excerpt.file.holds == "nodes":
            self._refuse_doubtful_types(rows)
            if self.may_be_cut if self.text else rows.excerpt.delimiter:
                ids = rows.columns["id"].cast(pa.large_string())
                refuse_messages(self.name, self.kinds[0], ids, self.knows, is_list=True)
        if self.text:
            rows = rows._replace(tally=rows.tally.model_copy(update={"table": self.name}))
        return ids_in(rows, self.kinds, self.relations, self.knows, self.run.manifest.type_names)

    def _refuse_doubtful_types(self, rows: CheckedRows) -> None:
        """A column `type` may hold a shop's own kinds of product, or a type of node that the run lacks."""
        settings, [kind] = rows.excerpt.settings, self.kinds
        if "type" in settings.columns:
            return
        types = rows.columns["type"]
        is_foreign = pc.invert(pc.is_in(types.dictionary, pa.array(self.run.manifest.type_names)))
        foreign = pa.table(rows.columns).filter(is_foreign.take(types.indices))
        if len(doubtful := foreign.filter(self.knows(kind, foreign["id"]))):
            raise BadInputError(
                f"{self.name}: the run has the {kind.name} {doubtful['id'][0].as_py()!r}, but the column "
                f"'type' calls that id a {doubtful['type'][0].as_py()!r}, which is no type of the run. "
                f"If every row is a {kind.name}, say {how_to_name(settings, 'type', IGNORED)}; "
                f"to leave out such rows, {how_to_name(settings, 'type', 'type')}"
            )

    def _has_known_row(self, found: UsableIds) -> bool:
        rows = np.arange(len(found.columns[0]))
        for some in rows[:_FIRST_ROWS], rows[_FIRST_ROWS:]:
            for kind, ids in zip(self.kinds[::-1], found.columns[::-1], strict=True):
                some = some[self.knows(kind, ids.take(some))]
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
    run: Published,
    graph: Graph,
    settings: InputSettings,
    kinds: tuple[NodeType, NodeType],
    relations: Relations,
) -> Given:
    """A table may be described for training, but no weight or time may cost it an edge here.

    Nor may the windows of the home or of a file of tables. Only one that is given in Python applies.
    """
    unread = ("weight", "time") if relations.matter else ("weight", "time", "relation")
    plain = _plain(settings, columns=settings.columns | dict.fromkeys(unread, IGNORED))
    is_path = isinstance(graph, str | os.PathLike)
    if is_path and not str(graph).endswith(".toml"):
        return Given(run, name_of(graph), graph, plain, kinds, relations)
    distinct = {}
    for given in graph if isinstance(graph, list | tuple) else [graph]:
        for table, own in tables_of(rereadable(given), settings):
            if not table.lists_nodes:
                has_window = not is_path and (table.since or table.until)
                bare = _bare(table, time=own.columns.get("time", "time") if has_window else None)
                bare = bare if relations.matter else replace(bare, relation=None)
                [(_, reading)] = tables_of(bare, plain)
                where = location(bare)
                distinct[canonical(where) if where else id(bare.source), bare.version, repr(reading)] = bare
    return Given(run, name_of(graph), list(distinct.values()), plain, kinds, relations)


def _bare(table: Table, time: str | None) -> Table:
    """Without what it says for training. Its window stays only if it is given a column of times."""
    table = replace(table, name=None, kind="log", weight=None, time=time, csv_ids=None)
    return replace(table, time_unit=None, since=None, until=None) if time is None else table


class EmptyListError(BadInputError):
    """A query that fails often leaves one."""


def given_ids(
    run: Published, ids: Any, settings: InputSettings, kind: NodeType, presumed: pa.Array | None = None
) -> Given:
    """`ids` is a file with one on each line, a table of nodes in any form that a run reads, or a list."""
    column = settings.columns.get("id", "id")
    name = ids.name if isinstance(ids, SourceFile) else name_of(ids)
    given = Given(run, name, (), _plain(settings, defaults={}), (kind,), presumed=presumed)

    def just(listed: pa.Array) -> Table:
        if not len(listed):
            raise EmptyListError(
                f"{name} is empty: it has no rows. If that is meant, give a file with the line '# 0 rows'"
            )
        return FlaggedTable(
            memory_file(pa.table({column: listed}), f"{name}, as a list", "nodes", given.settings),
            id=column,
            type=kind.name,
        )

    text = None
    if isinstance(ids, Table):
        table = replace(_bare(ids, time=None), id=ids.id or column, attributes=())
    elif isinstance(ids, str | os.PathLike | SourceFile):
        text = text_of(ids if isinstance(ids, SourceFile) else os.fspath(ids), column)
        if text is None or text.lines is None:
            table = FlaggedTable(text.source if text else ids, id=column)
        else:
            knows = partial(given.knows, kind)
            if row := row_among(text.lines, knows):
                raise BadInputError(
                    f"{name} has rows of several fields, such as {row[:60]!r}. {_HOW_TO_NAME_IDS}"
                )
            listed = rows_among(text.lines, knows, textual=kind.textual, count=text.rows)
            if text.rows == len(listed) == 0:
                return given._replace(text=text)
            table = just(listed)
    elif hasattr(ids, "columns") or isinstance(ids, pa.RecordBatchReader):
        table = Table(ids, id=column)
    else:
        table = just((ids.of(kind).ids if isinstance(ids, Stock) else listed_ids(run, kind, ids)).sort())
    return given._replace(graph=rereadable(table), text=text)


def read_ids(given: Given, say: Callable[[str], None], *, as_written: bool = False) -> pa.Array:
    """A whole list, in this process."""
    parts = list(given.read())
    warn_of_skipped([part.tally for part in parts], say)
    ids = [part.written if as_written else part.columns[0] for part in parts] or [
        id_array(given.kinds[0], [])
    ]
    return pa.concat_arrays([some.cast(pa.large_string()) if as_written else some for some in ids])


def read_sources(
    run: Published, ids: Any, settings: InputSettings, kind: NodeType, say: Callable[[str], None]
) -> pa.Array:
    """The nodes that are asked about. Unlike a filter, they may be none."""
    try:
        return read_ids(given_ids(run, ids, settings, kind), say)
    except EmptyListError as error:
        say(f"warning: {error}")
        return id_array(kind, [])


def warn_of_skipped(tallies: Sequence[Tally], say: Callable[[str], None]) -> None:
    for tally in by_table(tallies):
        if tally.skipped:
            say(f"warning: skipped {tally.describe()}")


def _plain(settings: InputSettings, **changes: object) -> InputSettings:
    return settings.model_copy(update={"since": None, "until": None, "csv_ids": "string"} | changes)
