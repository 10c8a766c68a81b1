"""What the top of a text file shows: its delimiter, and whether it has a header. A doubt is an error."""

import csv
import re
from codecs import BOM_UTF8
from collections.abc import Sequence
from typing import NamedTuple

from graphquilt.errors import BadInputError
from graphquilt.inputs.files import SourceFile, format_suffix
from graphquilt.inputs.schema import ENDS, as_bad_input, how_to_name, shown
from graphquilt.settings import InputSettings

LONGEST_LINE = 1 << 20
PREAMBLE = re.compile(rb"(?:\xef\xbb\xbf)?(?:[#%][^\n]*\n|\r?\n)*")
"""This matches a byte order mark, and the comments with which many published edge lists begin."""
HASHTAG = re.compile(rb"^[#%][^\s#%]", re.MULTILINE)
_NUMBERED_LINE = re.compile(rb"^-?\d", re.MULTILINE)
_UNNUMBERED_LINE = re.compile(rb"^[^-\d#%\xef\r\n]", re.MULTILINE)
_QUOTED_FIELD = re.compile(r'(?<![^,;\t|\x01 ])"(?:[^"]|"")*"')
_HARMLESS_SPACES = re.compile(r"(?<=,) +|(?<=\d) (?=\d\d?:\d\d)| +$")
"""After a comma, within a time, and at the end."""
_NUMERAL = re.compile(r" *-?[\d.]+([eE][+-]?\d+)? *")
NUMBER = re.compile(r"-?[\d.]+")


class Layout(NamedTuple):
    delimiter: str
    columns: list[str]
    header: bytes | None
    start: int
    """The offset of the first row of data."""
    may_have_comments: bool = True
    """Under a header only if the top has some, or if the rows begin with numbers. Plain CSV has none."""
    has_bare_header: bool = False
    """Whether it has a header with no comment above it."""


class Top(NamedTuple):
    head: bytes
    start: int
    """The offset of the first line that is no comment."""
    end: int
    first_line: str
    delimiter: str
    fields: list[str]


def top_of(file: SourceFile, delimiter: str | None = None) -> Top:
    head = bytes(file.read(0, min(file.size, LONGEST_LINE)))
    preamble = PREAMBLE.match(head)
    start = preamble.end() if preamble else 0
    line = head[start:].partition(b"\n")[0]
    with as_bad_input(file.name):
        first_line = line.decode().removesuffix("\r")
        if "\r" in first_line:
            raise ValueError("its lines end in a carriage return alone. Save it with line feeds")
        delimiter = delimiter or _delimiter(file.name, first_line)
        try:
            fields = next(csv.reader([first_line], delimiter=delimiter))
        except csv.Error as error:
            raise ValueError(f"its first line is not CSV: {error}") from error
    return Top(head, start, start + len(line) + 1, first_line, delimiter, fields)


def layout_of(file: SourceFile, settings: InputSettings) -> Layout:
    """An uploaded file has one reading, since in any other the stars of its dropped columns would be ids."""
    layout = _layout_of(file, settings)
    if file.dropped and (
        layout.delimiter != top_of(file).delimiter or set(file.dropped) - set(layout.columns)
    ):
        raise BadInputError(
            f"{file.name}: its upload left columns out, and took its header or its delimiter otherwise "
            "than this run does. Upload it again with every column kept, or run it where it is"
        )
    return layout


def _layout_of(file: SourceFile, settings: InputSettings) -> Layout:
    name = file.name
    head, start, first_row, first_line, delimiter, fields = top_of(file, settings.csv_delimiter)
    doubt = None if settings.csv_delimiter else _doubt_of(delimiter, name, first_line, settings)
    if _is_header(file, fields, settings, doubt):
        if len(set(fields)) < len(fields):
            raise BadInputError(f"{name}: a column's name is repeated in {', '.join(fields)}")
        has_comments = bool(head[:start].removeprefix(BOM_UTF8).strip())
        may_have_comments = has_comments or _is_numbered(head[first_row:])
        return Layout(delimiter, fields, first_line.encode(), first_row, may_have_comments, not has_comments)
    if doubt:
        raise BadInputError(f"{name}: {doubt}")
    if delimiter == "|" and not settings.csv_delimiter and file.holds == "nodes":
        key = settings.advice(flag="--csv-delimiter", key="csv_delimiter")
        raise BadInputError(f"{name}: the '|' in {first_line[:100]!r} could be part of an id. Give its {key}")
    begins_with_number = bool(fields and NUMBER.fullmatch(fields[0]))
    if HASHTAG.search(head[:start].removeprefix(BOM_UTF8)) and not begins_with_number:
        raise BadInputError(
            f"{name}: a line at its top could be a comment, or a row whose id begins with '#' or '%'. "
            "Put a header above it if it is a row, or a space after the mark if it is a comment"
        )
    columns = [str(position + 1) for position in range(len(fields))]
    _refuse_padded_names(file, dict(zip(columns, fields, strict=True)), settings)
    return Layout(delimiter, columns, None, start)


def _possible_delimiters(name: str) -> str:
    """Spreadsheets write semicolons wherever the decimal mark is a comma, Redshift bars, and Hive byte 1."""
    return {".csv": ",;\t|\x01", ".tsv": "\t"}.get(format_suffix(name), "\t,\x01|; ")


def _delimiter(name: str, first_line: str) -> str:
    marks = _possible_delimiters(name)
    unquoted = _QUOTED_FIELD.sub("", first_line)
    return next((mark for mark in marks if mark in unquoted), "\t" if marks == "\t" else ",")


def _doubt_of(delimiter: str, name: str, first_line: str, settings: InputSettings) -> str | None:
    """Why the line has a second reading, which only a header's names can rule out. Values have no tabs."""
    rest = _HARMLESS_SPACES.sub("", _QUOTED_FIELD.sub("", first_line)).replace(delimiter, "")
    rival = next((mark for mark in _possible_delimiters(name) if mark in rest), None)
    if rival is None or delimiter in "\t\x01":
        return None
    key = settings.advice(flag="--csv-delimiter", key="csv_delimiter")
    return (
        f"the {delimiter!r} in {first_line[:100]!r} could be part of an id or a number, with {rival!r} "
        f"between the fields. Give its {key}"
    )


def _is_header(file: SourceFile, fields: Sequence[str], settings: InputSettings, doubt: str | None) -> bool:
    """A wrong guess would drop an edge or invent one, so a doubtful first line is an error."""
    if settings.csv_header is not None:
        return settings.csv_header
    ids = [settings.columns.get(column, column) for column in ENDS[file.holds]]
    by_position = [field for position, field in enumerate(fields, 1) if str(position) in ids]
    if all(map(NUMBER.fullmatch, by_position if all(map(str.isdigit, ids)) else fields)):
        return False
    if any(column in fields for column in ids if not column.isdigit()):
        return True
    if_header = how_to_name(settings, next(iter(ENDS[file.holds])))
    if_data = settings.advice(flag="--no-csv-header", key="csv_header=False")
    raise BadInputError(
        f"{file.name}: column '{ids[0]}' is not in the first line ({shown(fields)}). "
        f"If that is a header, say {if_header}; if it is data, say {if_data}"
        + (f". Besides, {doubt}" if doubt else "")
    )


def _is_numbered(lines: bytes) -> bool:
    """Whether the rows begin with numbers. They do not if more of them begin with a name such as #1001."""
    if _UNNUMBERED_LINE.search(lines):
        return False
    return len(_NUMBERED_LINE.findall(lines)) >= max(len(HASHTAG.findall(lines)), 1)


def _refuse_padded_names(file: SourceFile, row: dict[str, str], settings: InputSettings) -> None:
    """In `ann, bob` the space would make a second node of bob. Before a number or a time it does no harm."""
    later = list(row)[1:]
    if settings.csv_delimiter or not all(row[column].startswith(" ") for column in later):
        return
    named = {name for column, name in settings.columns.items() if column not in ("weight", "time")}
    for column in later:
        if (column in named or len(row) == len(ENDS[file.holds])) and not _NUMERAL.fullmatch(row[column]):
            key = settings.advice(flag="--csv-delimiter", key="csv_delimiter")
            raise BadInputError(
                f"{file.name}: a space follows each delimiter, and would be part of {row[column][:60]!r}. "
                f"Remove those spaces, or if they are meant, give its {key}"
            )
