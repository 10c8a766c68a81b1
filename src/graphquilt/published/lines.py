"""Reading a file that has an id on each line, as people and programs really save one."""

import re
from collections.abc import Callable
from contextlib import suppress
from dataclasses import replace
from pathlib import Path
from typing import Final, NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from graphquilt.errors import BadInputError
from graphquilt.inputs import text
from graphquilt.inputs.files import CODECS, SourceFile, format_suffix, open_file
from graphquilt.inputs.schema import as_bad_input
from graphquilt.inputs.text_layout import LONGEST_LINE
from graphquilt.inputs.values import NULL_WORDS
from graphquilt.kernels.columns import Mask
from graphquilt.paths import refuse_secrets
from graphquilt.published.filter_rule import MESSAGE, SPACES
from graphquilt.storage.object_stores import is_object_url

_PARQUET: Final = re.compile(rb"PAR1[\x00-\x08\x0e-\x1c]")
"""An id may begin with those letters too, but only Parquet goes on with a byte that is no text."""
_DELIMITERS: Final = re.compile(r'"?[,;\t|\x01]"?')
_QUOTED: Final = r'^"([^"]|"")*"$'
_NULL: Final = r"^\\\\?N$"
_GZIP: Final = b"\x1f\x8b"
_MOST_BYTES_UNDER_A_HEADER: Final = 1 << 26
"""A larger file of one column is read as a table, which needs less memory."""
_COUNT: Final = rb'"?(?:\(|# *)(\d+(?:,\d{3})*) (?i:rows?(?: affected)?)\)?"?[ \t,;]*'
_FIRST_COUNT: Final = re.compile(rb"(?:\xef\xbb\xbf)?(?:#[^\r\n]*+|\s)*?(?=\"?#)%b(?:[\r\n]+|\Z)" % _COUNT)
"""Only comments and blank lines may stand before it."""
_ENDING: Final = re.compile(rb"(?<![^\r\n])(?:%b)?[\s\x1a]*\Z" % _COUNT)
_NO_ROW: Final = r"^\s*#|^[\s\x1a]*$|^[\s=+-]{3,}$"
"""A comment, a blank line or a rule."""
_HEADER: Final = re.compile(r"[^\W\d]\w*([ .]\w+){0,2}")


class Text(NamedTuple):
    """A list in one file of text, which its writer may not have finished."""

    source: str | SourceFile
    """What to read as a table, if there are no `lines`."""
    lines: pa.Array | None
    """Without the header, unless that is not the column's name."""
    rows: int | None
    """How many rows its first or its last line says that it has."""


def text_of(given: str | SourceFile, column: str) -> Text | None:
    location = given if isinstance(given, str) else given.name
    if format_suffix(location) in (".toml", ".json"):
        return None
    stored = _file_at(given) if isinstance(given, str) else given
    if not stored or _PARQUET.match(_top(stored)):
        return None
    file = text.decompressed(replace(stored, is_declared_text=True))
    # A sound gzip may end so, but that has a checksum.
    if any(_tail(each).endswith(bytes(8)) and not _top(each).startswith(_GZIP) for each in (stored, file)):
        raise BadInputError(f"{location} ends in zeros, as if it were only half written")
    first, last = _FIRST_COUNT.match(_top(file)), _ENDING.search(_tail(file))
    counts = [int(found[1].replace(b",", b"")) for found in (first, last) if found and found[1]]
    rows = max(counts) if first or any(counts) else None  # A query that finds nothing may have failed.
    if rows and not last:
        raise BadInputError(f"{location} may be cut within its last row. End that with a line break")
    if first or (last and last[0].strip(b"\r\n")):
        start = first.end() if first else 0
        content = file.read(start, max(start, file.size - (len(last[0]) if last else 0)))
        name = location.rpartition(".")[0] if Path(location).suffix.lower() in CODECS else location
        given = file = replace(SourceFile.of_bytes(name, "nodes", memoryview(content)), is_declared_text=True)
    elif isinstance(given, str) and Path(given).is_fifo():  # It cannot be read again.
        given = file
    return Text(given, None if column.isdigit() else _lines_of(file, column, rows), rows)


def _lines_of(file: SourceFile, column: str, rows: int | None) -> pa.Array | None:
    """Unless it is a table that has this column."""
    first_line = re.split(rb"[\r\n]", _top(file), maxsplit=1)[0].decode("utf-8-sig", "replace")
    header = _DELIMITERS.split(first_line.strip('"'))
    if column in header and rows != 0 and (len(header) > 1 or file.size > _MOST_BYTES_UNDER_A_HEADER):
        return None
    with as_bad_input(file.name):
        content = bytes(file.read(0, file.size)).decode("utf-8-sig")
    lines = pa.array(re.findall(r"[^\r\n]+", content), pa.large_string())
    if column in header and rows != 0 and len(lines) == 1:  # A table without a row is a mistake.
        return None
    return lines[1:] if column in header else lines


def rows_among(
    lines: pa.Array, are_known: Callable[[pa.Array], Mask], *, textual: bool, count: int | None
) -> pa.Array:
    """The ids, or nulls. Among strings only a count can tell a header from a node that the run lacks."""
    ids = as_meant(lines, are_known)
    is_no_row = np.array(pc.match_substring_regex(ids, _NO_ROW), np.bool_)
    is_no_row[is_no_row] = ~are_known(ids.filter(is_no_row))
    ids = ids.filter(~is_no_row)
    may_have_a_header = len(ids) > 1 and (not textual or count == len(ids) - 1)
    if may_have_a_header and _is_a_name(ids[0].as_py()) and not are_known(ids[:1])[0]:
        ids = ids[1:]
    return pc.if_else(pc.match_substring_regex(ids, _NULL), None, ids)


def _is_a_name(line: str) -> bool:
    return bool(_HEADER.fullmatch(line)) and line not in NULL_WORDS and not re.search(MESSAGE, line)


def as_meant(lines: pa.Array, are_known: Callable[[pa.Array], Mask]) -> pa.Array:
    """Lines may be quoted or padded. Padding is part of an id only if the run has such a node."""
    written, trimmed = _unquoted(lines), _unquoted(pc.utf8_trim(lines, SPACES + ",;"))
    is_padded = np.array(pc.not_equal(written, trimmed).fill_null(False), np.bool_)
    is_padded[is_padded] = ~are_known(written.filter(is_padded))
    return pc.if_else(is_padded, trimmed, written)


def row_among(lines: pa.Array, are_known: Callable[[pa.Array], Mask]) -> str | None:
    """If most lines have a delimiter, one that is no id but has an id in a field. They are then a table."""
    if 2 * pc.match_substring_regex(lines, _DELIMITERS.pattern).true_count <= len(lines):
        return None
    strangers = lines.filter(~are_known(as_meant(lines, are_known)))
    if len(strangers) == len(lines):  # Such a file is refused in any case.
        return None
    fields = pc.split_pattern_regex(pc.utf8_trim(strangers, '"'), _DELIMITERS.pattern)
    rows = pc.list_parent_indices(fields).filter(are_known(pc.list_flatten(fields)))
    return str(strangers[rows[0].as_py()]) if len(rows) else None


def _unquoted(lines: pa.Array) -> pa.Array:
    inside = pc.replace_substring(pc.utf8_slice_codeunits(lines, 1, -1), '""', '"')
    return pc.if_else(pc.match_substring_regex(lines, _QUOTED), inside, lines)


def _top(file: SourceFile) -> bytes:
    return bytes(file.read(0, min(file.size, LONGEST_LINE)))


def _tail(file: SourceFile) -> bytes:
    return bytes(file.read(max(file.size - 256, 0), file.size))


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
