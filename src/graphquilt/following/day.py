"""The nodes that steps have touched since the night, in files that the system pages in and out.

It is a function of the night and the recorded steps, so it can always be made again. That takes hours for a
large day. So a change is first written to a journal, and the files survive a process that is killed.
"""

import fcntl
import mmap
import os
import shutil
import tempfile
from contextlib import ExitStack, closing, suppress
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np

from graphquilt.crashpoints import crash_point
from graphquilt.errors import GraphquiltError
from graphquilt.kernels.columns import I32, I64, U8
from graphquilt.kernels.compiling import kernel
from graphquilt.kernels.grouping import bounds_of
from graphquilt.kernels.keys import Keys
from graphquilt.kernels.simd import prefetch_item
from graphquilt.method.spring import COUNT, NODE, Nodes, Records

RECORD = np.dtype(
    [
        *NODE,
        *((name, "i8") for name in ("word", "text_at", "counts_at")),
        *((name, "i4") for name in ("type", "length", "counts", "partition", "table", "row")),
    ]
)
_HEAD = np.dtype([("boot", "S40"), ("step", "S160"), *((name, "i8") for name in ("nodes", "text", "counts"))])
_FILES = {"head": _HEAD, "index": np.dtype("i8"), "nodes": RECORD, "text": np.dtype("u1"), "counts": COUNT}
_SLOT = (1 << 31) - 1
"""An entry of the index has the upper 32 bits of a key's hash, and then one more than its slot."""
_AHEAD = 16


class Change(NamedTuple):
    """To apply it twice does no harm."""

    head: Records
    slots: I64
    records: Records
    entries: I64
    text: U8
    places: I64
    counts: Records


class Day:
    def __init__(self, folder: Path | None) -> None:
        """Without a folder, or if another process is using it, the files have no names and go with us."""
        self._stack = ExitStack()
        self.folder = folder if folder and self._lock(folder) else None
        self._files = {name: self._open(name, folder) for name in _FILES}
        self._arrays: dict[str, Records] = {}
        for name in _FILES:
            self._map(name, 1)
        if self._head["boot"] != _boot():  # What had not reached the disk is lost.
            self.clear()
        elif self.folder:
            with suppress(FileNotFoundError), (self.folder / "journal").open("rb") as journal:
                self._write(Change(*(np.load(journal) for _ in Change._fields)))

    @classmethod
    def remove(cls, folder: Path) -> None:
        """Unless another process is using it."""
        with suppress(FileNotFoundError), closing(cls(folder)) as day:
            if day.folder:
                shutil.rmtree(folder)

    def _lock(self, folder: Path) -> bool:
        with suppress(BlockingIOError):
            fcntl.flock(self._stack.enter_context((folder / "lock").open("a")), fcntl.LOCK_EX | fcntl.LOCK_NB)
            return True
        return False

    def _open(self, name: str, beside: Path | None) -> int:
        file = (self.folder / name).open("a+b") if self.folder else tempfile.TemporaryFile(dir=beside)  # noqa: SIM115
        return self._stack.enter_context(file).fileno()

    def close(self) -> None:
        self._arrays.clear()
        self._stack.close()

    @property
    def _head(self) -> Any:
        return self._arrays["head"][0]

    @property
    def step(self) -> str:
        """The name that the last change was given."""
        return str(self._head["step"].decode())

    @property
    def records(self) -> Records:
        return self._arrays["nodes"]

    def clear(self) -> None:
        self._head["boot"] = b""
        if self.folder:
            (self.folder / "journal").unlink(missing_ok=True)
        for name, file in self._files.items():
            del self._arrays[name]
            os.ftruncate(file, 0)
            self._map(name, 1)
        self._head["boot"] = _boot()

    def _map(self, name: str, rows: int) -> Records:
        """With room for so many rows. It is reserved, since a page that found the disk full would kill us."""
        file, width = self._files[name], _FILES[name].itemsize
        if len(self._arrays.get(name, ())) < rows:
            if (size := os.fstat(file).st_size) < rows * width:
                os.posix_fallocate(file, size, (rows + rows // 4) * width - size)
            pages = mmap.mmap(file, os.fstat(file).st_size // width * width)
            pages.madvise(mmap.MADV_RANDOM)
            self._arrays[name] = np.frombuffer(pages, _FILES[name])
        return self._arrays[name]

    def find(self, keys: Keys, hashes: I64) -> I64:
        """Each key's slot, or -1."""
        records = self.records
        stored = records["type"], records["word"], records["length"], records["text_at"]
        wanted = keys.types, keys.words, bounds_of(keys.lengths), keys.text
        return _find(self._arrays["index"], *stored, self._arrays["text"], *wanted, hashes)

    def read(self, slots: I64) -> Nodes:
        records = self.records.take(slots)
        lengths = records["counts"].astype(np.int64)
        return Nodes(records, self._arrays["counts"].take(_ranges(records["counts_at"], lengths)), lengths)

    def allot(self, slots: I64) -> I64:
        """With the next free ones in place of -1."""
        allotted = np.where(slots < 0, self._head["nodes"] + np.cumsum(slots < 0) - 1, slots)
        if allotted.max(initial=0) >= _SLOT:
            raise GraphquiltError(f"steps have touched {_SLOT:,} nodes, which is their limit: make a night")
        return allotted

    def apply(self, step: str, keys: Keys, hashes: I64, slots: I64, nodes: Nodes) -> None:
        head, records = self._arrays["head"][:1].copy(), nodes.records
        new = np.flatnonzero(slots >= head["nodes"])
        keys = keys.take(new)
        records["type"][new], records["word"][new], records["length"][new] = (
            keys.types,
            keys.words,
            keys.lengths,
        )
        records["text_at"][new] = head["text"] + bounds_of(keys.lengths)[:-1]
        grown = np.flatnonzero(nodes.lengths > records["counts"])
        room = head["counts"] + bounds_of(nodes.lengths[grown])
        records["counts_at"][grown], records["counts"] = room[:-1], nodes.lengths
        head["step"], head["counts"] = step, room[-1]
        head["nodes"] += len(new)
        head["text"] += len(keys.text)
        entries = hashes[new] & ~_SLOT | slots[new] + 1
        places = _ranges(records["counts_at"], nodes.lengths)
        change = Change(head, slots, records, entries, keys.text, places, nodes.counts)
        if self.folder:
            with (self.folder / "draft").open("wb") as draft:
                for array in change:
                    np.save(draft, array)
            (self.folder / "journal").unlink(missing_ok=True)  # To rename over a file would sync it.
            (self.folder / "draft").rename(self.folder / "journal")
        self._write(change)

    def _write(self, change: Change) -> None:
        [head] = change.head
        whole = f"V{RECORD.itemsize}"  # NumPy would copy a field at a time.
        self._map("nodes", head["nodes"]).view(whole)[change.slots] = change.records.view(whole)
        self._map("counts", head["counts"]).view("V24")[change.places] = change.counts.view("V24")
        self._map("text", head["text"])[head["text"] - len(change.text) : head["text"]] = change.text
        if 3 * head["nodes"] > 2 * len(index := self._arrays["index"]):
            self._head["boot"] = b""  # The journal does not cover this.
            entries = index[index != 0]
            index[:] = 0
            _insert(self._map("index", 3 * head["nodes"]), entries)
        crash_point("while-keeping-step")
        _insert(self._arrays["index"], change.entries)
        self._arrays["head"][0] = head


def _boot() -> bytes:
    return Path("/proc/sys/kernel/random/boot_id").read_bytes()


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
    slots = np.full(len(hashes), -1, np.int64)
    for i, name in enumerate(hashes):
        prefetch_item(index, (hashes[min(i + _AHEAD, len(hashes) - 1)] >> 31) % len(index))
        at, length = (name >> 31) % len(index), bounds[i + 1] - bounds[i]
        while index[at] and slots[i] < 0:
            slot = (index[at] & _SLOT) - 1
            is_same = index[at] >> 31 == name >> 31 and words[slot] == wanted_words[i]
            if is_same and types[slot] == wanted_types[i] and lengths[slot] == length:
                for byte in range(length):
                    is_same &= text[starts[slot] + byte] == wanted_text[bounds[i] + byte]
                slots[i] = slot if is_same else -1
            at = at + 1 if at + 1 < len(index) else 0
    return slots
