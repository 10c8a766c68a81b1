"""Starting in the middle of a row group, which Arrow cannot do.

A column's chunk is an optional dictionary, and then pages that each say how many rows and bytes they have.
We step over those headers, and show Arrow a file from which the unwanted pages are missing.
"""

import io
from collections.abc import Iterator
from itertools import groupby, takewhile
from typing import Any, BinaryIO, Final, NamedTuple, cast

import pyarrow.parquet as pq

from graphquilt.inputs.files import SECTION_BYTES, Page, RangeFile, ReadRange

# The fields of Parquet's PageHeader.
_SIZE, _DATA_PAGE, _DATA_PAGE_V2, _ROWS = 3, 5, 8, 1
_ROWS_BETWEEN_NOTED_PAGES: Final = 100_000
_BOOLEANS, _BYTE, _INTEGERS, _DOUBLE, _BINARY, _LIST, _STRUCT = (1, 2), 3, (4, 5, 6), 7, 8, 9, 12
_DEEPEST = 16


class Shortened(NamedTuple):
    read: ReadRange
    rows: int
    """How many are missing from the start of the chunk."""


def bounds_of_chunk(chunk: pq.ColumnChunkMetaData) -> tuple[int, int]:
    start = min(chunk.dictionary_page_offset or chunk.data_page_offset, chunk.data_page_offset)
    return start, start + chunk.total_compressed_size


def some_pages(read: ReadRange, chunk: pq.ColumnChunkMetaData) -> list[Page]:
    """Enough of them that a reader need step over only a few, wherever it starts."""
    pages = _pages(read, chunk, Page(0, bounds_of_chunk(chunk)[0]))
    return [next(some) for _, some in groupby(pages, lambda page: page.row // _ROWS_BETWEEN_NOTED_PAGES)]


def without_first_rows(
    read: ReadRange, chunk: pq.ColumnChunkMetaData, most: int, near: Page | None
) -> Shortened:
    """Leave out whole pages. The later ones move up, and zeros fill the rest of the chunk."""
    start, end = bounds_of_chunk(chunk)
    gap = next(_pages(read, chunk, Page(0, start))).start
    *_, (skipped, kept) = takewhile(lambda page: page.row <= most, _pages(read, chunk, near or Page(0, gap)))

    def read_shortened(first: int, stop: int) -> memoryview:
        before = read(first, min(stop, gap)) if first < gap else b""
        moved = range(max(first, gap) + kept - gap, min(stop + kept - gap, end))
        after = read(moved.start, moved.stop) if moved else b""
        return memoryview(b"".join([before, after]).ljust(stop - first, b"\0"))

    return Shortened(read_shortened, skipped)


def _pages(read: ReadRange, chunk: pq.ColumnChunkMetaData, first: Page) -> Iterator[Page]:
    """Those that have rows."""
    file = cast(io.RawIOBase, RangeFile(read, size=bounds_of_chunk(chunk)[1]))
    stream = io.BufferedReader(file, SECTION_BYTES)
    row, start = first
    while row < max(chunk.num_values, 1):
        stream.seek(start)
        header = thrift_struct(stream)
        counts = header.get(_DATA_PAGE) or header.get(_DATA_PAGE_V2) or {_ROWS: 0}
        if not (isinstance(counts, dict) and _is_count(counts.get(_ROWS)) and _is_count(header.get(_SIZE))):
            raise ValueError("the header of a page is damaged")
        if counts[_ROWS]:
            yield Page(row, start)
        row, start = row + counts[_ROWS], stream.tell() + header[_SIZE]


def _is_count(value: object) -> bool:
    return isinstance(value, int) and value >= 0


def thrift_struct(stream: BinaryIO, depth: int = 0) -> dict[int, Any]:
    """Thrift's compact protocol, in which Parquet describes its pages and its files.

    Its fields by their numbers. Of bytes or a float it gives only the `range` that they occupy.
    """
    fields: dict[int, Any] = {}
    number = 0
    while head := _byte(stream):
        step, kind = divmod(head, 16)
        number = number + step if step else _signed(_varint(stream))
        if kind not in _BOOLEANS:
            fields[number] = _value(stream, kind, depth + 1)
    return fields


def _value(stream: BinaryIO, kind: int, depth: int) -> object:
    if kind in _INTEGERS:
        return _signed(_varint(stream))
    if kind in (_BINARY, _DOUBLE):
        size = _varint(stream) % 2**32 if kind == _BINARY else 8
        stop = stream.seek(size, io.SEEK_CUR)
        return range(stop - size, stop)
    if kind == _BYTE or kind in _BOOLEANS:
        return _byte(stream)
    if kind == _STRUCT and depth < _DEEPEST:
        return thrift_struct(stream, depth)
    if kind == _LIST and depth < _DEEPEST:
        count, kind = divmod(_byte(stream), 16)
        count = _varint(stream) if count == 15 else count
        if count < 2**24:
            return [_value(stream, kind, depth + 1) for _ in range(count)]
    raise ValueError("the header of a page is damaged")


def _varint(stream: BinaryIO) -> int:
    value = 0
    for shift in range(0, 64, 7):
        value |= ((byte := _byte(stream)) & 127) << shift
        if byte < 128:
            break
    return value


def _signed(zigzag: int) -> int:
    return (zigzag >> 1) ^ -(zigzag & 1)


def _byte(stream: BinaryIO) -> int:
    if not (found := stream.read(1)):
        raise ValueError("its pages have fewer rows than the footer promises")
    return found[0]
