"""Reading a file that has an id on each line, as people and programs really save one."""

import re
from collections.abc import Callable
from contextlib import suppress
from dataclasses import replace
from pathlib import Path
from typing import Final

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from graphquilt.errors import BadInputError
from graphquilt.inputs import text
from graphquilt.inputs.files import SourceFile, format_suffix, open_file
from graphquilt.inputs.schema import as_bad_input
from graphquilt.kernels.columns import Mask
from graphquilt.paths import refuse_secrets
from graphquilt.storage.object_stores import is_object_url

SPACES: Final = " \t\N{NO-BREAK SPACE}\N{BYTE ORDER MARK}"
_PARQUET: Final = re.compile(rb"PAR1[\x00-\x08\x0e-\x1c]")
"""An id may begin with those letters too, but only Parquet goes on with a byte that is no text."""
_DELIMITERS: Final = re.compile(r'"?[,;\t|\x01]"?')
_QUOTED: Final = r'^"([^"]|"")*"$'
_NULL: Final = r"^\\\\?N$"
_GZIP: Final = b"\x1f\x8b"
_MOST_BYTES_UNDER_A_HEADER: Final = 1 << 26
"""A larger file of one column is read as a table, which needs less memory."""


def lines_of(given: str | SourceFile, column: str) -> pa.Array | None:
    """The lines of a file of text, without any header, unless it is a table that has this column."""
    location = given if isinstance(given, str) else given.name
    if column.isdigit() or format_suffix(location) in (".toml", ".json"):
        return None
    file = _file_at(given) if isinstance(given, str) else given
    if not (file and (file := _as_text(file))):
        return None
    header = _header(file)
    if column in header and (len(header) > 1 or file.size > _MOST_BYTES_UNDER_A_HEADER):
        return None
    with as_bad_input(location):
        content = bytes(file.read(0, file.size)).decode("utf-8-sig")
    lines = pa.array(re.findall(r"[^\r\n]+", content), pa.large_string())
    if column in header and len(lines) == 1:  # A table without a row is a mistake, unlike an empty list.
        return None
    return pc.if_else(pc.match_substring_regex(lines, _NULL), None, lines)[1:] if column in header else lines


def header_of(file: SourceFile) -> list[str]:
    """The fields of the first line, if the file is text."""
    return _header(plain) if (plain := _as_text(file)) else [""]


def _header(plain: SourceFile) -> list[str]:
    first_line = re.split(rb"[\r\n]", _top(plain), maxsplit=1)[0].decode("utf-8-sig", "replace")
    return _DELIMITERS.split(first_line.strip('"'))


def lines_without_fields(file: SourceFile) -> list[str]:
    """Those of a table of text with several columns that cannot be its rows."""
    if not (plain := _as_text(file)) or len(_header(plain)) < 2:
        return []
    content = bytes(plain.read(0, plain.size))
    header = re.split(rb"[\r\n]", _top(plain), maxsplit=1)[0]
    delimiters = bytes(set(header).intersection(b",;\t|\x01"))
    lone = re.findall(rb"[\r\n]([^%b\r\n]+)(?=[\r\n]|\Z)" % delimiters, content)
    return [line.decode(errors="replace") for line in lone]


def ends_in_zeros(file: SourceFile) -> bool:
    """Whether it does, or its text. A sound gzip may, but that has a checksum."""
    forms = [_as_text(file), None if _top(file).startswith(_GZIP) else file]
    return any(each and bytes(each.read(max(each.size - 8, 0), each.size)) == bytes(8) for each in forms)


def _as_text(file: SourceFile) -> SourceFile | None:
    return None if _PARQUET.match(_top(file)) else text.decompressed(replace(file, is_declared_text=True))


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
    return bytes(file.read(0, min(file.size, text.LONGEST_LINE)))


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
