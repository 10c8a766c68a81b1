"""Reading CSV and TSV. Text has no footer, so the snapshot scans all of it for its rows and types."""

import re
from codecs import BOM_UTF8
from collections import defaultdict
from collections.abc import Sequence
from dataclasses import replace
from functools import reduce
from pathlib import PurePosixPath
from typing import NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.csv

from graphquilt.errors import BadInputError
from graphquilt.inputs import conditions, id_kinds, values
from graphquilt.inputs.files import (
    CODECS,
    DATA_SUFFIXES,
    Block,
    Metadata,
    RangeFile,
    ReadRange,
    SourceFile,
    format_suffix,
)
from graphquilt.inputs.schema import ENDS, LABELS, as_bad_input, partition_keys
from graphquilt.inputs.spans import Span, Survey
from graphquilt.inputs.splits import Excerpt
from graphquilt.inputs.spool import Spool
from graphquilt.inputs.text_layout import HASHTAG, LONGEST_LINE, NUMBER, PREAMBLE, Layout, layout_of
from graphquilt.settings import IGNORED, InputColumn, InputSettings

BLOCK_BYTES = 1 << 21
_MOST_TYPES_NOTED = 1024
_PARQUET_MAGIC = b"PAR1"
_MARKED_LINE = re.compile(rb"^(?:[#%]|\xef\xbb\xbf).*", re.MULTILINE)
_QUOTE_OR_ESCAPE = re.compile(rb'\\.|""?', re.DOTALL)


class Malformed(NamedTuple):
    line: str
    complaint: str


def may_have_column(file: SourceFile, column: str) -> bool:
    """Only the top of the file is read and unpacked."""
    with as_bad_input(file.name):
        packed = pa.PythonFile(RangeFile(file.read, file.size), "r")
        head = pa.input_stream(packed, compression=_codec(file)).read(LONGEST_LINE)
    header = PREAMBLE.sub(b"", head, count=1).partition(b"\n")[0]
    return bool(re.search(rb"(?<!\w)%b(?!\w)" % re.escape(column.encode()), header))


def _codec(file: SourceFile) -> str | None:
    return CODECS.get(PurePosixPath(file.name).suffix.lower())


def read_metadata(file: SourceFile, settings: InputSettings) -> Metadata:
    """Scan the whole file, and cut it into blocks of whole lines."""
    name = file.name
    layout = layout_of(file, settings)
    delimiter, columns, header, start, may_have_comments, _ = layout
    is_in_field = False
    blocks = []
    ends = ENDS[file.holds]
    stored_as = {column: column for column in columns}
    if not header and len(columns) == len(ends):
        stored_as |= dict(zip(ends, columns, strict=True))
    found = {each: stored_as.get(settings.columns.get(each) or each) for each in ends}
    ids = {column for column in found.values() if column} or set(columns[:2])
    unread = _unread(file, columns, settings) if header or len(columns) > len(ends) else set()
    spellings: dict[InputColumn, dict[str, id_kinds.Spellings]] = {end: {} for end in ends}
    times = defaultdict[str, list[Span | None]](list)
    survey = Survey()
    scanning = values.as_tested(settings) if settings.where else settings
    while start < file.size:
        lines = bytes(file.read(start, min(start + BLOCK_BYTES, file.size)))
        if start + len(lines) < file.size:
            lines = lines[: lines.rfind(b"\n") + 1]
        if not lines:
            raise BadInputError(f"{name}: the line at byte {start} is over {BLOCK_BYTES} bytes long")
        if b'"' in lines:
            _refuse_stray_quotes(name, lines, delimiter, columns, unread)
            is_in_field = _refuse_escaped_line_breaks(name, lines, delimiter, is_in_field=is_in_field)
        table, malformed = _parse(name, lines, delimiter, columns, scanning)
        if header:
            _refuse_second_header(name, table, unread)
        if may_have_comments and any(mark in lines for mark in (b"#", b"%", BOM_UTF8[:1])):
            _refuse_second_top(file, lines, layout, ids, settings)
        blocks.append(Block(rows=len(table) + len(malformed), start=start, stop=start + len(lines)))
        start += len(lines)
        if settings.max_bad_rows or settings.has_window or settings.where:
            table, all_seconds = _rows_that_are_used(file, table, ids, scanning)
            for column, seconds in all_seconds.items():
                if malformed or seconds.null_count:
                    survey = survey.including(seconds, len(malformed))._replace(is_complete=True)
                times[column].append(None if malformed or seconds.null_count else Span.of(seconds))
        for end, label in ends.items():
            types = settings.columns.get(label, label)
            _note_ids(spellings[end], table, found[end], types if types != IGNORED else None)
    return Metadata(
        columns=dict.fromkeys(columns, "string"),
        blocks=tuple(blocks),
        delimiter=delimiter,
        positional=not header,
        times={column: tuple(spans) for column, spans in times.items()},
        survey=survey,
        spellings=spellings,
    )


def _note_ids(
    found: dict[str, id_kinds.Spellings], table: pa.Table, ids: str | None, types: str | None
) -> None:
    """Ids that are in a folder's name have no column, but their types may still have one."""
    if len(found) <= _MOST_TYPES_NOTED:
        id_kinds.add_block(
            found,
            table[ids] if ids else pa.chunked_array([pa.nulls(len(table), pa.large_binary())]),
            table[types] if types in table.column_names else None,
        )


def read_lines(read: ReadRange, excerpt: Excerpt) -> tuple[pa.Table, list[Malformed]]:
    """The excerpt's rows, and apart from them, what is wrong with each of its malformed lines.

    In a block, those are counted after the rows.
    """
    tables = []
    complaints = []
    first = excerpt.skip
    last = excerpt.skip + excerpt.rows
    for rows, start, stop in excerpt.blocks.values():
        lines = read(start, stop)
        table, malformed = _parse(
            excerpt.file.name, lines, excerpt.delimiter, excerpt.header, excerpt.settings
        )
        tables.append(table[max(first, 0) : max(last, 0)])
        complaints += malformed[max(first - len(table), 0) : max(last - len(table), 0)]
        first -= rows
        last -= rows
    return pa.concat_tables(tables), complaints


def _parse(
    name: str, lines: bytes | memoryview, delimiter: str, columns: Sequence[str], settings: InputSettings
) -> tuple[pa.Table, list[Malformed]]:
    """Parse every column as bytes. Few unquoted fields are null, so "NA" may be an ordinary id.

    If bad rows may be skipped, the lines with the wrong number of fields are left out, and described.
    """
    malformed = []

    def set_aside(row: pyarrow.csv.InvalidRow) -> str:
        fault = "fields are missing" if row.actual_columns < len(columns) else "there are too many fields"
        complaint = f"{fault} in {row.text[:60]!r}. Expected {len(columns)} columns, got {row.actual_columns}"
        malformed.append(Malformed(row.text, complaint))
        return "skip"

    if bytes(lines[: len(BOM_UTF8)]) == BOM_UTF8:  # Arrow would drop it, but this is not the file's start.
        lines = b"\n" + bytes(lines)
    lines = _with_legible_mistakes(bytes(lines), delimiter, len(columns))
    with as_bad_input(name):
        table = pyarrow.csv.read_csv(
            pa.BufferReader(lines),
            pyarrow.csv.ReadOptions(column_names=columns, use_threads=False, block_size=len(lines) + 1),
            pyarrow.csv.ParseOptions(delimiter=delimiter, invalid_row_handler=set_aside),
            pyarrow.csv.ConvertOptions(
                column_types=dict.fromkeys(columns, pa.large_binary()),
                null_values=values.nulls_in_text(settings),
                strings_can_be_null=True,
                quoted_strings_can_be_null=False,
            ),
        )
    if malformed and not settings.max_bad_rows:
        raise BadInputError(f"{name}: {malformed[0].complaint}. {values.HOW_TO_SKIP}")
    return table, malformed


def _with_legible_mistakes(lines: bytes, delimiter: str, fields: int) -> bytes:
    """Arrow cannot set a malformed line aside unless it is UTF-8, so such a one is made so."""

    def is_utf8(text: bytes) -> bool:
        return text.isascii() or text.decode(errors="ignore").encode() == text

    def is_malformed(line: bytes) -> bool:
        unquoted = re.sub(rb'(^|%b)"([^"]|"")*"' % re.escape(mark), rb"\1", line)
        return unquoted.count(mark) != fields - 1

    if is_utf8(lines):
        return lines
    mark = delimiter.encode()
    return b"\n".join(
        line.decode(errors="replace").encode() if not is_utf8(line) and is_malformed(line) else line
        for line in lines.splitlines()
    )


def declared(file: SourceFile, spool: Spool) -> SourceFile:
    """For a table that was given a delimiter."""
    return decompressed(replace(file, is_declared_text=True), spool) if is_unnamed_text(file) else file


def is_unnamed_text(file: SourceFile) -> bool:
    """Redshift, Hive and Athena name text as they name Parquet."""
    if format_suffix(file.name) in DATA_SUFFIXES or file.version is not None:
        return False
    return file.read(0, min(file.size, len(_PARQUET_MAGIC))) != _PARQUET_MAGIC


def decompressed(file: SourceFile, spool: Spool | None = None) -> SourceFile:
    """Compressed text can only be read from its start, so it is unpacked once."""
    codec = _codec(file)
    if codec is None or not file.is_text:
        return file
    packed = pa.PythonFile(RangeFile(file.read, file.size), "r")
    caveat = " (the .lz4 of Spark and Hadoop is another format, so have them write gzip)" * (codec == "lz4")
    with as_bad_input(f"{file.name}: cannot unpack it{caveat}"):
        stream = pa.input_stream(packed, compression=codec, buffer_size=8 * BLOCK_BYTES)
        return (spool or Spool()).in_place_of(file, stream.read)


def _unread(file: SourceFile, columns: Sequence[str], settings: InputSettings) -> set[str]:
    wanted: list[InputColumn] = [*ENDS[file.holds], *LABELS[file.holds]]
    if file.holds == "edges":
        wanted += ["weight", "time"]
    named = {settings.columns.get(column, column) for column in wanted}
    return set(columns) - named - set(conditions.columns_in(settings.where))


def _refuse_stray_quotes(
    name: str, lines: bytes, delimiter: str, columns: Sequence[str], unread: set[str]
) -> None:
    """Arrow would drop them from an id, or let one swallow the rows after it.

    A field may not span lines either, since we cut files into blocks at line ends. In a column that is not
    read, text may follow the closing quote, provided that the line still has the right number of fields.
    It must also have them if a backslash escapes a quote, as Spark writes it, or the field may still be open.
    """
    mark = f"\\x{ord(delimiter):02x}"
    field = f'("([^"]|"")*"|[^"{mark}][^{mark}]*|)'
    each = pa.array(lines.splitlines(), pa.large_binary())
    stray = each.filter(pc.invert(pc.match_substring_regex(each, f"^{field}({mark}{field})*$")))
    if not len(stray):
        return
    exact = f'(?:"(?:[^"]|"")*"|[^"{mark}]*)'
    readings = []
    for within_quotes in ('[^"]|""', r'[^"\\]|""|\\.'):
        loose = f'(?:"(?:{within_quotes})*")?(?:[^"{mark}][^{mark}]*)?'
        readings.append(re.compile(mark.join(loose if column in unread else exact for column in columns)))
    texts = (line.decode(errors="replace") for line in stray.to_pylist())
    harmful = (text for text in texts if not all(reading.fullmatch(text) for reading in readings))
    if (line := next(harmful, None)) is None:
        return
    position = 0
    for column in columns:  # noqa: B007  The first that is not sound is named.
        if not (sound := re.compile(field + mark).match(line, position)):
            break
        position = sound.end()
    raise BadInputError(
        f"{name}: column '{column}': a quote is not closed at the end of its field, in {line[:100]!r}. "
        'A field that begins with a quote ends with one on the same line, and one inside it is written "". '
        "Rewrite the file so, or as Parquet"
    )


def _refuse_escaped_line_breaks(name: str, lines: bytes, delimiter: str, *, is_in_field: bool) -> bool:
    """A field that ends in a backslash may instead go on in the next lines, if a later quote would close it.

    Returns whether such a field would still be open after these lines.
    """
    if delimiter == "\\" or not (is_in_field or b'\\"' in lines):
        return False
    mark = re.escape(delimiter)
    quoted = r'"(?:[^"\\\n]|""|\\.)*+'
    left_open = re.compile(rf'^(?:(?:{quoted}"|[^"{mark}\n][^{mark}\n]*+|){mark})*+{quoted}$'.encode(), re.M)
    position = 0
    while True:
        if not is_in_field:
            if not (opened := left_open.search(lines, position)):
                return False
            position = opened.end()
        marks = _QUOTE_OR_ESCAPE.finditer(lines, position)
        if not (quote := next((each for each in marks if each[0] == b'"'), None)):
            return True
        position = lines.rfind(b"\n", 0, quote.start()) + 1
        if lines[quote.end() : quote.end() + 1] in (delimiter.encode(), b"\r", b"\n", b""):
            line = lines[position : quote.end()][-100:].decode(errors="replace")
            raise BadInputError(
                f'{name}: {line!r} could be a row, or the end of one field of several lines in which \\" '
                'stands for a quote. A field may not span lines, and a quote inside it is written "". '
                "Rewrite the file so, or as Parquet"
            )
        is_in_field = False


def _refuse_second_header(name: str, table: pa.Table, unread: set[str]) -> None:
    """It may be quoted differently, list the columns in another order, or rename those that are not read."""
    named = [column for column in table.column_names if column]
    read = [column for column in named if column not in unread]
    telling = read if len(read) > 1 else named  # One name alone may well be an id.
    if not telling:
        return
    suspects = _rows_with(table, named, among=read or named)
    for column in telling:
        if not len(suspects):
            return
        suspects = _rows_with(suspects, [column], among=table.column_names)
    for row in suspects.to_pylist():
        fields = {(field or b"").decode(errors="replace") for field in row.values()}
        if not any(map(NUMBER.fullmatch, fields.difference(named))):
            raise BadInputError(f"{name}: its header appears again among its rows, as if files were joined")


def _rows_with(table: pa.Table, names: Sequence[str], *, among: Sequence[str]) -> pa.Table:
    """The rows that have any of these names, as a header would write it, in any of those columns."""
    forms = (b"%b", BOM_UTF8 + b"%b", b'"%b"', BOM_UTF8 + b'"%b"')
    spellings = pa.array([form % name.encode() for name in names for form in forms], pa.large_binary())
    return table.filter(reduce(pc.or_, (pc.is_in(table[column], spellings) for column in among)))


def _refuse_second_top(
    file: SourceFile, lines: bytes, layout: Layout, ids: set[str], settings: InputSettings
) -> None:
    """A comment or a byte order mark among the rows must not become part of the graph.

    One that makes a bad row is left to be treated as such.
    """
    if settings.csv_ids == "int" and layout.columns[0] in ids:
        return
    if not (marked := _MARKED_LINE.findall(lines)):
        return
    as_written = settings.model_copy(update={"csv_ids": "string"})
    table, _ = _parse(file.name, b"\n".join(marked), layout.delimiter, layout.columns, as_written)
    table, _ = _rows_that_are_used(file, table, ids, settings)
    firsts = table.columns[0].to_pylist()
    # A name such as #N/A beside integer ids is no comment.
    are_rows = (
        layout.has_bare_header
        and all(HASHTAG.match(first) for first in firsts)
        and all(id_kinds.ordinary_integers(table[column]) is not None for column in ids)
    )
    if firsts and not are_rows:
        raise BadInputError(
            f"{file.name}: a line among its rows begins with a comment's mark or a byte order mark, as if "
            f"files were joined: {firsts[0][:100].decode(errors='replace')!r}. "
            "Give the files apart. If it is a row, quote that field, or use Parquet"
        )


def _rows_that_are_used(
    file: SourceFile, table: pa.Table, ids: set[str], settings: InputSettings
) -> tuple[pa.Table, dict[str, pa.ChunkedArray]]:
    """A row that is bad, or is left out, must not decide whether the ids are integers.

    This also returns the times of all the rows, by their column's name.
    """
    seconds = {}
    given = {
        name: pa.chunked_array([values.repeated(constant, len(table))])
        for name, constant in partition_keys(file.name, settings).items()
    }
    given |= {name: table[name] for name in table.column_names}
    given.pop(IGNORED, None)  # pandas gives its index this name.
    used = np.ones(len(table), bool)
    if settings.where and given.keys() >= set(conditions.columns_in(settings.where)):
        with as_bad_input(file.name):
            skips = bool(settings.max_bad_rows)
            used = conditions.judged(settings.where, given, is_text=True, skips_bad_rows=skips).meets
    labels = {settings.columns.get(label, label) for label in LABELS[file.holds]}
    for name in (ids | labels) & given.keys():
        used &= given[name].is_valid().to_numpy()
    for column in ("weight", "time") if file.holds == "edges" else ():
        if (name := settings.columns.get(column, column)) in given:
            with as_bad_input(file.name, name):
                numbers = values.usable(column, given[name], integer_ids=False, settings=settings)
            used &= numbers.is_valid().to_numpy()
            if column == "time":
                used &= ~values.outside_window(numbers, settings)
                seconds[name] = numbers
    return table.filter(used), seconds
