"""Thrift's compact protocol, in which Parquet describes its pages and its files."""

import io
from typing import Any, BinaryIO

_BOOLEANS, _BYTE, _INTEGERS, _DOUBLE, _BINARY, _LIST, _STRUCT = (1, 2), 3, (4, 5, 6), 7, 8, 9, 12
_DEEPEST = 16


def struct(stream: BinaryIO, depth: int = 0) -> dict[int, Any]:
    """Its fields by their numbers. Of bytes or a float it gives only the `range` that they occupy."""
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
        return struct(stream, depth)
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
