"""Nodes with a record each, found by their keys, in files that the system pages in and out.

A follower's tables can always be made again, but that takes hours for a large day. So a change is first
written to a journal, and the files survive a process that is killed.
"""

import fcntl
import mmap
import os
import shutil
import tempfile
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import Any, BinaryIO, NamedTuple

import numpy as np
import xxhash

from graphquilt.crashpoints import crash_point
from graphquilt.errors import GraphquiltError
from graphquilt.kernels.columns import I32, I64, U8
from graphquilt.kernels.compiling import kernel
from graphquilt.kernels.grouping import bounds_of
from graphquilt.kernels.keys import Keys
from graphquilt.kernels.simd import prefetch_item
from graphquilt.method.spring import COUNT, Nodes, Records

KEYED = [
    ("word", "i8"),
    ("text_at", "i8"),
    ("counts_at", "i8"),
    ("type", "i4"),
    ("length", "i4"),
    ("counts", "i8"),
]
"""The fields that the table sees to itself."""
MOST_NODES = _SLOT = (1 << 31) - 1
"""An entry of the index has the upper 32 bits of a key's hash, and then one more than its slot."""
_HEAD = np.dtype(
    [("era", "S40"), ("name", "S240"), *((each, "i8") for each in ("nodes", "text", "counts", "due"))]
)
_AHEAD = 8


class _Change(NamedTuple):
    """To apply it twice does no harm."""

    head: Records
    slots: I64
    """Of the first records. The others are added at the end, and so are the `entries` and the `text`."""
    records: Records
    entries: I64
    text: U8
    places: I64
    counts: Records


def lock(folder: Path) -> BinaryIO | None:
    """Unless another process is using the folder, that is ours until this file is closed."""
    file = (folder / "lock").open("ab")
    with suppress(BlockingIOError):
        fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        return file
    file.close()
    return None


class NodeTable:
    def __init__(self, folder: Path | None, kind: str, record: np.dtype[Any], *, is_named: bool) -> None:
        """Unless it `is_named`, its files go with this process. Without a folder they are temporary files."""
        self._types = {
            "head": _HEAD,
            "index": np.dtype("i8"),
            "text": np.dtype("u1"),
            "counts": COUNT,
            "nodes": record,
        }
        self._stack, self._folder, self._is_named = ExitStack(), folder, is_named
        self._files = {
            name: self._stack.enter_context(self._open(f"{kind}-{name}"))
            for name in (*self._types, "journal")
        }
        boot = Path("/proc/sys/kernel/random/boot_id").read_text()
        self._era = xxhash.xxh3_128_hexdigest(f"{boot} {self._types}".encode()).encode()
        self._arrays: dict[str, Records] = {}
        for name in self._types:
            self._map(name, 1)
        if self._head["era"] != self._era:  # A reboot loses what had not reached the disk.
            self.clear()
        elif self._head["due"]:
            self._write(_Change(*(np.load(self._files["journal"]) for _ in _Change._fields)))

    def _open(self, name: str) -> BinaryIO:
        if not (self._folder and self._is_named):
            return tempfile.TemporaryFile(dir=self._folder)
        (path := self._folder / name).touch()
        return path.open("r+b")

    def close(self) -> None:
        self._arrays.clear()
        self._stack.close()

    def __len__(self) -> int:
        return int(self._head["nodes"])

    @property
    def _head(self) -> Any:
        return self._arrays["head"][0]

    @property
    def name(self) -> str:
        """The one that the last change was given."""
        return str(self._head["name"].decode())

    @property
    def records(self) -> Records:
        return self._arrays["nodes"]

    def free_bytes(self) -> int:
        return shutil.disk_usage(self._folder or tempfile.gettempdir()).free

    def clear(self) -> None:
        self._head["era"] = b""
        self._arrays.clear()
        for file in self._files.values():
            file.truncate(0)
        for name in self._types:
            self._map(name, 1)
        self._head["era"] = self._era

    def _map(self, name: str, rows: int) -> Records:
        """With room for so many rows. It is reserved, since a page that found the disk full would kill us."""
        file, width = self._files[name].fileno(), self._types[name].itemsize
        if len(self._arrays.get(name, ())) < rows:
            if (size := os.fstat(file).st_size) < rows * width:
                os.posix_fallocate(file, size, (rows + rows // 8) * width - size)
            pages = mmap.mmap(file, os.fstat(file).st_size // width * width)
            pages.madvise(mmap.MADV_RANDOM)
            self._arrays[name] = np.frombuffer(pages, self._types[name])
        return self._arrays[name]

    def reserve(self, nodes: int) -> None:
        self._map("nodes", nodes)
        if 3 * nodes > 2 * len(index := self._arrays["index"]):
            entries = index[index != 0]
            self._head["era"] = b""  # The journal does not cover this.
            index[:] = 0
            _insert(self._map("index", 2 * nodes), entries)
            self._head["era"] = self._era

    def find(self, keys: Keys, hashes: I64) -> I64:
        """Each key's slot, or -1."""
        records = self.records
        stored = records["type"], records["word"], records["length"], records["text_at"]
        wanted = keys.types, keys.words, bounds_of(keys.lengths), keys.text
        return _find(self._arrays["index"], *stored, self._arrays["text"], *wanted, hashes)

    def read(self, slots: I64, out: Records | None = None) -> Nodes:
        records = self.records.take(slots, out=out, mode="clip")
        lengths = records["counts"].copy()
        return Nodes(records, self._arrays["counts"].take(_ranges(records["counts_at"], lengths)), lengths)

    def allot(self, slots: I64) -> I64:
        """With the next free ones in place of -1, which must come last."""
        allotted = np.where(slots < 0, len(self) + np.cumsum(slots < 0) - 1, slots)
        if allotted.max(initial=0) >= MOST_NODES:
            raise GraphquiltError(
                f"steps have touched {MOST_NODES:,} nodes, which is their limit: make a night"
            )
        return allotted

    def apply(self, name: str, keys: Keys, hashes: I64, slots: I64, nodes: Nodes) -> None:
        head, records = self._arrays["head"][:1].copy(), nodes.records
        old = np.count_nonzero(slots < len(self))
        keys, new = keys.take(np.arange(old, len(slots))), records[old:]
        new["type"], new["word"], new["length"], new["counts"] = keys.types, keys.words, keys.lengths, 0
        new["text_at"] = head["text"] + bounds_of(keys.lengths)[:-1]
        grown = np.flatnonzero(nodes.lengths > records["counts"])
        room = head["counts"] + bounds_of(nodes.lengths[grown])
        records["counts_at"][grown], records["counts"] = room[:-1], nodes.lengths
        head["name"], head["counts"], head["due"] = name, room[-1], 1
        head["nodes"] += len(new)
        head["text"] += len(keys.text)
        entries = hashes[old:] & ~_SLOT | slots[old:] + 1
        places = _ranges(records["counts_at"], nodes.lengths)
        change = _Change(head, slots[:old], records, entries, keys.text, places, nodes.counts)
        if self._is_named:
            self._head["due"] = 0
            (journal := self._files["journal"]).seek(0)
            for array in change:
                np.save(journal, array)
            journal.flush()
            self._head["due"] = 1
        self._write(change)

    def _write(self, change: _Change) -> None:
        [head], old = change.head, len(change.slots)
        self.reserve(head["nodes"])
        _whole(self.records)[change.slots] = _whole(change.records[:old])
        _whole(self._map("counts", head["counts"]))[change.places] = _whole(change.counts)
        for name, added in ("nodes", change.records[old:]), ("text", change.text):
            self._map(name, head[name])
            self._files[name].seek((head[name] - len(added)) * added.itemsize)
            self._files[name].write(added.view(np.uint8).data)  # A mapping would fault for each page.
            self._files[name].flush()
        if old:
            crash_point("while-keeping-step")
        _insert(self._arrays["index"], change.entries)
        self._arrays["head"][0] = head
        self._head["due"] = 0


def _whole(records: Records) -> Records:
    """NumPy would copy a field at a time."""
    return records.view(f"V{records.itemsize}")


def _ranges(starts: I64, lengths: I64) -> I64:
    bounds = bounds_of(lengths)
    return np.asarray(np.arange(bounds[-1]) + (starts - bounds[:-1]).repeat(lengths))


@kernel("void(i8[::1], i8[::1])")
def _insert(index: I64, entries: I64) -> None:
    for i, entry in enumerate(entries):
        prefetch_item(index, (entries[min(i + _AHEAD, len(entries) - 1)] >> 31) % len(index))
        at = (entry >> 31) % len(index)
        while index[at] and index[at] != entry:
            at = at + 1 if at + 1 < len(index) else 0
        index[at] = entry


@kernel("i8[::1](i8[::1], i4[:], i8[:], i4[:], i8[:], u1[::1], i4[::1], i8[::1], i8[::1], u1[::1], i8[::1])")
def _find(
    index: I64,
    types: I32,
    words: I64,
    lengths: I32,
    starts: I64,
    text: U8,
    wanted_types: I32,
    wanted_words: I64,
    bounds: I64,
    wanted_text: U8,
    hashes: I64,
) -> I64:
    places, slots = (hashes >> 31) % len(index), np.full(len(hashes), -1, np.int64)
    for i, name in enumerate(hashes):
        # An entry, a record and a text are each likely to be far from the cache, and each names the next.
        far, middle, near = (
            min(i + 3 * _AHEAD, len(slots) - 1),
            min(i + 2 * _AHEAD, len(slots) - 1),
            min(i + _AHEAD, len(slots) - 1),
        )
        prefetch_item(index, places[far])
        prefetch_item(words, max((index[places[middle]] & _SLOT) - 1, 0))
        if index[places[near]] >> 31 == hashes[near] >> 31:
            prefetch_item(text, starts[max((index[places[near]] & _SLOT) - 1, 0)])
        at, length = places[i], bounds[i + 1] - bounds[i]
        while index[at] and slots[i] < 0:
            slot = (index[at] & _SLOT) - 1
            is_same = index[at] >> 31 == name >> 31 and words[slot] == wanted_words[i]
            if is_same and types[slot] == wanted_types[i] and lengths[slot] == length:
                for byte in range(length):
                    is_same &= text[starts[slot] + byte] == wanted_text[bounds[i] + byte]
                slots[i] = slot if is_same else -1
            at = at + 1 if at + 1 < len(index) else 0
    return slots
