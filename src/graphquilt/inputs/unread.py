"""Keeping the columns that are not read out of the home's copy of a file. They may be private.

Their bytes are overwritten on the way. The others keep their places, so the copy has the file's own blocks.
"""

import base64
import io
import re
from codecs import BOM_UTF8
from collections.abc import Callable, Collection, Iterator, Set
from dataclasses import replace
from functools import cached_property, partial

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from graphquilt.errors import BadInputError, UsageError
from graphquilt.inputs import pages, parquet
from graphquilt.inputs.conditions import Path, names_fields
from graphquilt.inputs.files import RangeFile, SourceFile
from graphquilt.inputs.found import BoundFile
from graphquilt.inputs.pages import bounds_of_chunk
from graphquilt.inputs.parquet import TRAILER_BYTES, parts_tested
from graphquilt.inputs.schema import ENDS, LABELS, as_bad_input, partition_keys, shown
from graphquilt.inputs.text import BLOCK_BYTES, read_metadata
from graphquilt.inputs.text_layout import top_of
from graphquilt.settings import InputSettings
from graphquilt.storage.bucket import in_parallel

# The fields of Parquet's footer that lead to a chunk's name, and to its least and greatest values.
_ROW_GROUPS, _CHUNKS, _DESCRIPTION, _PATH, _STATISTICS, _BOUNDING_BOX = 4, 1, 3, 3, 12, 17
# And to the writer's notes, which may repeat those. Only Arrow's own bears on how a column is read.
_NOTES, _KEY, _TEXT, _ARROWS_NOTE = 5, 1, 2, b"ARROW:schema"
_PLAIN = InputSettings.model_validate({})


def without_unread(file: BoundFile) -> SourceFile:
    source, metadata = file.source, file.metadata
    read = file.read_columns
    if read.issuperset(metadata.columns) and not _reads_part_of_a_column(file):
        return source
    if metadata.delimiter:
        are_read = [column in read for column in metadata.columns]
        return replace(source, censor=partial(_censor_text, source, metadata.delimiter.encode(), are_read, 0))
    return replace(source, censor=_ParquetCensor(source, partial(_paths_read, file)))


def for_an_upload(
    keep: Collection[str], say: Callable[[str], None], files: list[SourceFile]
) -> list[SourceFile]:
    """With only the standard columns and those to `keep`. Until any is named, other columns are refused."""
    narrowed = in_parallel(partial(_narrowed, keep=keep), files)
    names = {name for file, columns in narrowed for name in (*columns, *partition_keys(file.name, _PLAIN))}
    if unknown := sorted(set(keep) - names):
        raise UsageError(f"no file has the column '{unknown[0]}' that --keep names")
    dropped = shown(sorted({name for file, _ in narrowed for name in file.dropped}))
    if dropped and not keep:
        raise UsageError(
            f"the files have columns that a run reads only if it names them: {dropped}. They may be private, "
            "so give --keep for each that runs will name, or for `src`. The others are then left out"
        )
    for file, columns in narrowed:
        if file.dropped and file.is_text:
            _scan(file, columns)
    if dropped:
        say(f"these columns are left out: {dropped}")
    return [file for file, _ in narrowed]


def _narrowed(file: SourceFile, keep: Collection[str]) -> tuple[SourceFile, list[str]]:
    """And all its columns. Text has a header if its top names a kept one, unless `keep` is all positions."""
    ends = ENDS[file.holds]
    kept = {*keep, *_standard(file)}
    censor: Callable[[int, memoryview], memoryview]
    if file.is_text:
        top = top_of(file)
        by_position = bool(keep) and all(map(str.isdigit, keep))
        has_header = not by_position and any(field in kept and not field.isdigit() for field in top.fields)
        columns = top.fields if has_header else [str(at + 1) for at in range(len(top.fields))]
        kept.update(columns if not has_header and len(columns) == len(ends) else ())
        are_kept, first_row = [column in kept for column in columns], top.end if has_header else top.start
        censor = partial(_censor_text, file, top.delimiter.encode(), are_kept, first_row)
    else:
        metadata = parquet.read_metadata(file)
        times = {column: spans for column, spans in metadata.times.items() if column in kept}
        file, columns = (
            replace(file, metadata=metadata.model_copy(update={"times": times})),
            list(metadata.columns),
        )
        censor = _ParquetCensor(file, lambda _: {(column,) for column in kept})
    dropped = tuple(column for column in columns if column not in kept)
    return replace(file, censor=censor, dropped=dropped) if dropped else file, columns


def _scan(file: SourceFile, columns: list[str]) -> None:
    """Refuse what a run that reads the kept columns would, since stars would hide it from that run."""
    positions = [str(at + 1) for at in range(len(columns))]
    has_header = columns != positions
    roles = [role for role in (*ENDS[file.holds], *LABELS[file.holds]) if role not in columns]
    others = [name for name in columns if name not in {*file.dropped, *_standard(file)}]
    named = dict(zip(roles, others, strict=False))
    try:
        if has_header and set(file.dropped) & set(positions):
            raise BadInputError(f"{file.name}: a number in its first line could be a name or a position")
        if not has_header and set(top_of(file).fields) >= set(ENDS[file.holds]):
            raise BadInputError(
                f"{file.name}: its first line looks like a header, but --keep gives positions"
            )
        read_metadata(
            replace(file, dropped=()),
            InputSettings.model_validate({"csv_header": has_header, "columns": named}),
        )
    except BadInputError as error:
        raise BadInputError(
            "columns are left out only of text that a run reads with no --csv-delimiter or --max-bad-rows. "
            f"Mend it, keep every column, or run it where it is. The fault is in {error}"
        ) from error


def _standard(file: SourceFile) -> set[str]:
    return {*ENDS[file.holds], *LABELS[file.holds], *(("weight", "time") if file.holds == "edges" else ())}


def _reads_part_of_a_column(file: BoundFile) -> bool:
    return not file.metadata.delimiter and names_fields(file.table.condition_on(file.source))


class _ParquetCensor:
    """Only the chunks that are read stay, and the footer. Indexes and Bloom filters tell of values too."""

    def __init__(self, file: SourceFile, paths_read: Callable[[pa.Schema], set[Path]]) -> None:
        self._file, self._paths_read = file, paths_read

    def __call__(self, start: int, data: memoryview) -> memoryview:
        with as_bad_input(self._file.name):
            kept, footer_start, footer = self._parts
        copy = memoryview(bytearray(len(data)))
        for each in kept:
            place = _within(each, start)
            copy[place] = data[place].cast("B")
        place = _within(range(footer_start, self._file.size), start)
        copy[place] = footer[_within(range(start, start + len(data)), footer_start)]
        return copy

    @cached_property
    def _parts(self) -> tuple[list[range], int, bytearray]:
        """The chunks that stay, where the footer starts, and what is left of that."""
        file = self._file
        opened = pq.ParquetFile(RangeFile(file.read, file.size), pre_buffer=False)
        described, read = opened.metadata, self._paths_read(opened.schema_arrow)
        length = int.from_bytes(file.read(file.size - TRAILER_BYTES, file.size)[:4], "little")
        start = file.size - TRAILER_BYTES - length
        footer = bytes(file.read(start, file.size))
        fields = pages.thrift_struct(io.BytesIO(footer))

        def text(place: range) -> bytes:
            return footer[place.start : place.stop]

        kept, censored = [], bytearray(footer)
        for note in fields.get(_NOTES, ()):
            if text(note[_KEY]) == _ARROWS_NOTE and (place := note.get(_TEXT)):
                censored[place.start : place.stop] = _without_notes_on_unread(text(place), read)
        telling = [note.get(_TEXT) for note in fields.get(_NOTES, ()) if text(note[_KEY]) != _ARROWS_NOTE]
        for index, group in enumerate(fields[_ROW_GROUPS]):
            for position, chunk in enumerate(each[_DESCRIPTION] for each in group[_CHUNKS]):
                if _is_among(tuple(text(name).decode() for name in chunk[_PATH]), read):
                    kept.append(range(*bounds_of_chunk(described.row_group(index).column(position))))
                else:
                    telling += chunk.get(_STATISTICS), chunk.get(_BOUNDING_BOX)
        for place in (place for each in telling for place in _places_in(each)):
            censored[place.start : place.stop] = bytes(len(place))
        return kept, start, censored


def _paths_read(file: BoundFile, stored: pa.Schema) -> set[Path]:
    declared = {each.name: each for each in file.declared}
    read: set[Path] = {(field.stored_as,) for field in file.binding.values() if field.stored_as}
    for field in file.tested:
        read.update(
            parts_tested(stored, field, file.table.settings.where, declared) if field.stored_as else ()
        )
    return read


def _is_among(path: Path, read: Set[Path]) -> bool:
    return any(path[:length] in read for length in range(1, len(path) + 1))


def _without_notes_on_unread(encoded: bytes, read: Set[Path]) -> bytes:
    """Arrow's schema has notes on each column. Polars lists the values of an `Enum` there."""
    schema = base64.b64decode(encoded)
    fields = list(pa.ipc.read_schema(pa.py_buffer(schema)))
    unread = {note for each in fields for note in _notes_on(each, (), read)}
    for note in (
        unread - {name.encode() for path in read for name in path} - {f.name.encode() for f in fields}
    ):
        length = len(note).to_bytes(4, "little")
        schema = schema.replace(length + note, length + b"*" * len(note))
    return base64.b64encode(schema)[: len(encoded)]


def _notes_on(field: pa.Field, above: Path, read: Set[Path]) -> Iterator[bytes]:
    """Less the formats' own, and those so short that their bytes might be a number of the schema's."""
    if (path := (*above, field.name)) in read:
        return
    for key, text in (field.metadata or {}).items():
        if len(text) >= 4 and not key.startswith((b"ARROW:", b"PARQUET:")):
            yield text
    for index in range(field.type.num_fields):
        yield from _notes_on(field.type.field(index), path, read)


def _places_in(value: object) -> Iterator[range]:
    if isinstance(value, range):
        yield value
    elif isinstance(value, dict):
        for each in value.values():
            yield from _places_in(each)


def _within(place: range, start: int) -> slice:
    return slice(max(place.start - start, 0), max(place.stop - start, 0))


def _censor_text(
    file: SourceFile, delimiter: bytes, are_read: list[bool], first: int, start: int, data: memoryview
) -> memoryview:
    """From the offset `first` on, each byte of another field becomes a star. Data may begin mid-line."""
    before = bytes(file.read(max(start - BLOCK_BYTES, 0), start))
    lines = before[before.rfind(b"\n") + 1 :] + data
    if len(lines) == start + len(data) and lines.startswith(BOM_UTF8):  # A field begins after it.
        lines = b"\n" * len(BOM_UTF8) + lines.removeprefix(BOM_UTF8)
    copy = np.frombuffer(lines, np.uint8).copy()
    ends_line = (copy == ord("\n")) | (copy == ord("\r"))
    ends_field = ends_line | (copy == ord(delimiter))
    for quoted in _quoted_delimiters(delimiter).finditer(lines) if b'"' in lines else ():
        ends_field[quoted.start(1) : quoted.end(1)] = False
    ends = np.flatnonzero(ends_field)
    fields = np.arange(len(ends) + 1)
    first_of_line = np.maximum.accumulate(fields * np.append(True, ends_line[ends]))
    is_read = np.append(are_read, False).take(fields - first_of_line, mode="clip")
    stays = np.repeat(is_read, np.diff(ends, prepend=0, append=len(copy))) | ends_field
    stays[: max(first - (start + len(data) - len(copy)), 0)] = True
    copy[~stays] = ord("_" if delimiter == b"*" else "*")
    return copy[len(copy) - len(data) :].data


def _quoted_delimiters(delimiter: bytes) -> re.Pattern[bytes]:
    """Each match ends in the next quoted field that holds a delimiter. A quote opens only a whole field."""
    ends = re.escape(delimiter) + rb"\r\n"
    harmless = rb'[^"]++|(?<=[^%b])"|"(?:[^"%b]++|"")*+"' % (ends, ends)
    return re.compile(rb'(?:%b)*+("(?:[^"\r\n]++|"")*+"?|)' % harmless)
