"""Reading what a search is given in files: ids, such as a stock list, and edges that it must leave out.

They are read as a run reads its input, except that a bad row is skipped, and that a table which names no
types is taken to have those of the search.
"""

import os
import re
import sys
from collections.abc import Callable, Iterator, Sequence
from contextlib import suppress
from dataclasses import replace
from pathlib import Path
from typing import Any, Final, NamedTuple

import pyarrow as pa
import pyarrow.compute as pc

from graphquilt.errors import BadInputError
from graphquilt.inputs import text, values
from graphquilt.inputs.files import SourceFile, format_suffix, open_file
from graphquilt.inputs.rows import CheckedRows, Tally, by_table
from graphquilt.inputs.schema import ENDS, as_bad_input
from graphquilt.inputs.snapshot import read_rows
from graphquilt.inputs.tables import Graph, Table, name_of, tables_of
from graphquilt.paths import refuse_secrets
from graphquilt.published.format import NodeType
from graphquilt.published.ids import id_array, plain_ids
from graphquilt.settings import IGNORED, InputSettings
from graphquilt.storage.blobs import Blobs
from graphquilt.storage.catalog import Catalog
from graphquilt.storage.object_stores import is_object_url

_PARQUET_MAGIC: Final = b"PAR1"
_DELIMITERS: Final = re.compile(r'"?[,;\t|\x01]"?')
_QUOTED: Final = r'^"([^"]|"")*"$'


class Given(NamedTuple):
    """Some tables, and how to read the ids in them."""

    graph: Graph
    settings: InputSettings
    kinds: tuple[NodeType, ...]
    """One for a list of nodes, and two for edges."""

    def rows(self, blobs: Blobs | None = None, catalog: Catalog | None = None) -> Iterator[CheckedRows]:
        return read_rows(self.graph, self.settings, blobs, catalog)


def given_edges(graph: Graph, settings: InputSettings, source: NodeType, target: NodeType) -> Given:
    """The home and a file of tables may have windows for training, which must drop none of these edges."""
    if isinstance(graph, str | os.PathLike) and str(graph).endswith(".toml"):
        graph = [
            replace(table, relation=None, weight=None, time=None, since=None, until=None)
            for table, _ in tables_of(graph, settings)
            if not table.lists_nodes
        ]
    tables = [
        each for each in (graph if isinstance(graph, list | tuple) else [graph]) if isinstance(each, Table)
    ]
    unread = ["relation", "weight"] + ["time"] * (not any(each.since or each.until for each in tables))
    columns = settings.columns | dict.fromkeys(unread, IGNORED)
    defaults = {"src_type": source.name, "relation": "any", "dst_type": target.name} | settings.defaults
    return Given(graph, _lenient(settings, columns=columns, defaults=defaults), (source, target))


def given_ids(ids: Any, settings: InputSettings, kind: NodeType) -> Given:
    """`ids` is a file with one on each line, a table of nodes in any form that a run reads, or a list."""
    column = settings.columns.get("id", "id")
    if isinstance(ids, Table):
        table = replace(ids, id=ids.id or column)
    elif isinstance(ids, str | os.PathLike):
        lines = _lines_of(os.fspath(ids), column)
        table = Table(ids if lines is None else pa.table({column: lines}), id=column)
    elif hasattr(ids, "columns"):
        table = Table(ids, id=column)
    else:
        table = Table(pa.table({column: id_array(kind, plain_ids(kind, ids)).sort()}), id=column)
    return Given(table, _lenient(settings, defaults={"type": kind.name}), (kind,))


def read_ids(
    ids: Any, kind: NodeType, say: Callable[[str], None], settings: InputSettings | None = None
) -> pa.Array:
    """All that `given_ids` takes, in this process."""
    given = given_ids(ids, settings or InputSettings.model_construct(), kind)
    assert isinstance(given.graph, Table)
    if isinstance(given.graph.source, pa.Table) and not given.graph.source.num_rows:
        say(f"warning: {name_of(ids)} is empty")
        return id_array(kind, [])
    parts = [ids_in(rows, given.kinds) for rows in given.rows()]
    found = pa.concat_arrays([part.columns[0] for part in parts])
    if not len(found):
        raise no_id_of(kind, name_of(ids))
    warn_of_skipped([part.tally for part in parts], say)
    return found


def warn_of_skipped(tallies: Sequence[Tally], say: Callable[[str], None]) -> None:
    for tally in by_table(tallies):
        if tally.skipped:
            say(f"warning: skipped {tally.describe()}")


def no_id_of(kind: NodeType, where: str) -> BadInputError:
    advice = (
        "A table must begin with its header. Unless its column of ids is called just 'id', "
        'say --column id=NAME, or in Python Table(..., id="NAME")'
    )
    return BadInputError(f"{where}: no line is the id of a {kind.name}. {advice}")


class UsableIds(NamedTuple):
    columns: list[pa.Array]
    tally: Tally
    """A row is also bad if no node of the type could have its id, as when a spreadsheet has rounded that."""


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


def _lines_of(location: str, column: str) -> pa.Array | None:
    """The lines of a file of text, unless it is a table that has this column. They may be quoted."""
    if column.isdigit() or format_suffix(location) in (".toml", ".json") or not (file := _file_at(location)):
        return None
    file = text.decompressed(file)
    top = bytes(file.read(0, min(file.size, text.LONGEST_LINE)))
    first_line = top.partition(b"\n")[0].decode("utf-8-sig", "replace").strip('"\r')
    if top.startswith(_PARQUET_MAGIC) or column in _DELIMITERS.split(first_line):
        return None
    with as_bad_input(location):
        content = bytes(file.read(0, file.size)).decode("utf-8-sig")
    lines = pa.array(re.findall(r"[^\r\n]+", content), pa.large_string())
    unquoted = pc.replace_substring(pc.utf8_slice_codeunits(lines, 1, -1), '""', '"')
    return pc.if_else(pc.match_substring_regex(lines, _QUOTED), unquoted, lines)


def _file_at(location: str) -> SourceFile | None:
    """A folder, or a table's URL, is no file."""
    refuse_secrets(location)
    if is_object_url(location):
        with suppress(BadInputError):
            file = open_file(location, location, "nodes")
            return file if file.size else None
        return None
    path = Path(location).expanduser()
    if path.is_file():
        return open_file(str(path), location, "nodes")
    with suppress(FileNotFoundError, IsADirectoryError):  # A pipe has no size.
        return SourceFile.of_bytes(location, "nodes", memoryview(path.read_bytes()))
    return None
