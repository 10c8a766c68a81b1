"""Reads the keys in a database file of etcd's, which etcd itself opens only beside the log that goes with it.

The file is bbolt's tree of pages. Its bucket `key` has a protobuf `KeyValue` for each revision, in order.
"""

import mmap
import struct
from base64 import b64encode
from collections.abc import Iterator
from pathlib import Path
from typing import Final

from graphquilt.errors import UnavailableError
from graphquilt.storage.catalog.etcd_members import Json

_PAGE: Final = struct.Struct("=QHHI")
"""Its number, its kind, how many elements it has, and how many more pages it takes."""
_META: Final = struct.Struct("=III4xQ24xQQ")
"""The magic number, the version, the size of a page, the root's page, the transaction, and a checksum."""
_OF_A_BRANCH: Final = struct.Struct("=8xQ")
_OF_A_LEAF: Final = struct.Struct("=4xIII")
_BUCKET: Final = struct.Struct("=Q8x")
_FORMAT: Final = (0xED0CDAED, 2)
_BRANCH, _LEAF = 1, 2
_KEY, _MOD_REVISION, _VALUE, _LEASE = 1, 3, 5, 6
_REVISION_BYTES: Final = 17
"""That of a deletion has one more."""


def read_database(file: Path) -> tuple[int, list[Json]]:
    """The latest revision, and the keys at it, as etcd's `kv/range` would give them."""
    revision = 0
    pairs: dict[bytes, Json] = {}
    try:
        with file.open("rb") as opened, mmap.mmap(opened.fileno(), 0, access=mmap.ACCESS_READ) as data:
            for at, message in _Tree(data).bucket(b"key"):
                revision = int.from_bytes(at[:8], "big")
                numbers, texts = _fields(message)
                if len(at) > _REVISION_BYTES:
                    pairs.pop(texts[_KEY], None)
                    continue
                pairs[texts[_KEY]] = {
                    "key": b64encode(texts[_KEY]).decode(),
                    "value": b64encode(texts.get(_VALUE, b"")).decode(),
                    "mod_revision": numbers[_MOD_REVISION],
                    "lease": numbers.get(_LEASE, 0),
                }
    except (OSError, LookupError, ValueError, RecursionError, struct.error) as error:
        raise UnavailableError(f"{file} is no whole database of etcd's: {error!r}") from error
    return revision, list(pairs.values())


class _Tree:
    def __init__(self, data: mmap.mmap) -> None:
        self._data = data
        self._seen: set[int] = set()
        first = self._meta(0)
        second = self._meta(first[1] if first else mmap.PAGESIZE)
        _, self._page_bytes, self._root = max(meta for meta in (first, second) if meta)

    def bucket(self, name: bytes) -> Iterator[tuple[bytes, bytes]]:
        value = dict(self._items(self._page(self._root)))[name]
        (root,) = _BUCKET.unpack_from(value)
        return self._items(self._page(root) if root else value[_BUCKET.size :])

    def _meta(self, offset: int) -> tuple[int, int, int] | None:
        """The first two pages are written in turn, so a crash may have torn one."""
        meta = self._data[offset + _PAGE.size : offset + _PAGE.size + _META.size]
        magic, version, page_bytes, root, transaction, checksum = _META.unpack(meta)
        is_whole = (magic, version) == _FORMAT and checksum == _fnv(meta[:-8])
        return (transaction, page_bytes, root) if is_whole else None

    def _page(self, number: int) -> bytes:
        start = number * self._page_bytes
        own_number, _, _, more = _PAGE.unpack(self._data[start : start + _PAGE.size])
        if own_number != number or number in self._seen:
            raise ValueError(f"page {number} is out of place")
        self._seen.add(number)
        return self._data[start : start + (1 + more) * self._page_bytes]

    def _items(self, page: bytes) -> Iterator[tuple[bytes, bytes]]:
        _, kind, count, _ = _PAGE.unpack_from(page)
        if kind not in (_BRANCH, _LEAF):
            raise ValueError(f"expected a page of a tree, found one of kind {kind}")
        for at in range(_PAGE.size, _PAGE.size + count * _OF_A_LEAF.size, _OF_A_LEAF.size):
            if kind == _BRANCH:
                yield from self._items(self._page(*_OF_A_BRANCH.unpack_from(page, at)))
            else:
                distance, key_bytes, value_bytes = _OF_A_LEAF.unpack_from(page, at)
                yield struct.unpack_from(f"{key_bytes}s{value_bytes}s", page, at + distance)


def _fields(message: bytes) -> tuple[dict[int, int], dict[int, bytes]]:
    numbers, texts = {}, {}
    at = 0
    while at < len(message):
        tag, at = _varint(message, at)
        number, at = _varint(message, at)
        if tag & 7:
            (texts[tag >> 3],) = struct.unpack_from(f"{number}s", message, at)
            at += number
        else:
            numbers[tag >> 3] = number
    return numbers, texts


def _varint(message: bytes, start: int) -> tuple[int, int]:
    """A signed number of 64 bits, and where it ends."""
    number = 0
    for place, byte in enumerate(message[start : start + 10]):
        number |= (byte & 0x7F) << 7 * place
        if byte < 0x80:
            return number - (number >> 63 << 64), start + place + 1
    raise ValueError("a number has no end")


def _fnv(data: bytes) -> int:
    value = 0xCBF29CE484222325
    for byte in data:
        value = (value ^ byte) * 0x100000001B3 % (1 << 64)
    return value
