"""Fetches once for a machine, and not once for each of its tasks, through memory that they share.

What every task of a step reads lies on two stores, and the whole fleet asks them for it at the same moment.
A task's inbox lies on all the stores, in parts so small that to ask for them costs more than to send them.
"""

import fcntl
import mmap
import struct
import time
from collections.abc import Iterator, Sequence
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import dataclass
from itertools import accumulate, pairwise
from pathlib import Path
from typing import Any, Final, cast

from pydantic_core import to_json
from xxhash import xxh3_64_intdigest, xxh3_128_digest

from graphquilt.storage.blobs import BlobRef, Blobs, is_scratch

CELLS: Final = 128
CELL_BYTES: Final = 8 << 20
"""A larger reading is not kept. Only the bytes that are used take memory."""
WAIT_SECONDS: Final = 2.0
"""For another process that is fetching. It may be paused, or wait for a store that is."""
DOCUMENT_BYTES: Final = 2 << 20
LANES: Final = 4
LANE_BYTES: Final = 256 << 20
"""Steps that run side by side leave their inboxes in different lanes, and fill half of one at most."""
SMALL_REPLY_BYTES: Final = 128 << 10
"""A store's reply costs about as much for these bytes as for being asked."""
_POLL_SECONDS: Final = 0.002
_HEAD: Final = struct.Struct("<16s16sQ")
"""A hash of what was asked for, a checksum of that and the contents, and the length of those."""


def shared_memory() -> memoryview:
    """Make it before the task processes are forked."""
    return memoryview(mmap.mmap(-1, CELLS * CELL_BYTES + LANES * LANE_BYTES))


class BroadcastBlobs:
    """Blobs that only read sections. Each reading replaces the last that had the same cell."""

    def __init__(self, blobs: Blobs, memory: memoryview, lock_file: Path) -> None:
        self._blobs = blobs
        self._memory = memory
        self._lock_file = lock_file
        self.run = ""
        """No run is given what another has read, which may have been lost or erased since."""

    def read_sections(self, wanted: Sequence[tuple[BlobRef, int]]) -> list[memoryview]:
        key = xxh3_128_digest(to_json((self.run, wanted)))
        with self._cell(xxh3_64_intdigest(key) % CELLS) as cell:
            if (sections := _find(cell, key, len(wanted))) is None:
                _leave(cell, key, sections := self._blobs.read_sections(wanted))
            return sections

    @contextmanager
    def _cell(self, number: int) -> Iterator[memoryview]:
        """The lock only saves work, so we can do without it. Whoever reads a cell must check it."""
        give_up = time.monotonic() + WAIT_SECONDS
        with ExitStack() as stack:
            with suppress(OSError):
                file = stack.enter_context(self._lock_file.open("ab"))
                while time.monotonic() < give_up:
                    with suppress(BlockingIOError):
                        fcntl.lockf(file, fcntl.LOCK_EX | fcntl.LOCK_NB, 1, number)
                        break
                    time.sleep(_POLL_SECONDS)
            yield self._memory[number * CELL_BYTES : (number + 1) * CELL_BYTES]


class SharingBlobs:
    """Blobs that broadcast small readings of the documents that a run is given, such as the last manifest.

    Thousands of tasks each look several things up in those, and would all ask the same few stores.
    """

    def __init__(self, blobs: Blobs, broadcast: BroadcastBlobs) -> None:
        self._blobs = blobs
        self._broadcast = broadcast

    def __getattr__(self, name: str) -> Any:
        return getattr(self._blobs, name)

    def read_sections(self, wanted: Sequence[tuple[BlobRef, int]]) -> list[memoryview]:
        ref = wanted[0][0] if wanted else None
        is_document = ref and not (ref.affinity or is_scratch(ref.space)) and ref == wanted[-1][0]
        if ref and is_document and len(wanted) * ref.size <= DOCUMENT_BYTES * ref.count:
            return self._broadcast.read_sections(wanted)
        return self._blobs.read_sections(wanted)


@dataclass
class InboxPool:
    """Reads a task's section of each blob, and with it those of the `mates` that have yet to begin.

    Those are the tasks that take turns with it in one slot. So no task waits for another, and the requests of
    a machine's slots come together, for the multiplexer to merge.
    """

    blobs: Blobs
    memory: memoryview
    lane: int
    machines: int
    number: int
    mates: Sequence[int]

    def __call__(self, refs: Sequence[BlobRef]) -> list[memoryview]:
        usual = sum(ref.size // ref.count for ref in refs)
        size = (2 * usual // mmap.PAGESIZE + 1) * mmap.PAGESIZE
        cells = LANE_BYTES // size
        if len(self.mates) < 2 or cells < 2 or usual > self.machines * SMALL_REPLY_BYTES:
            return self.blobs.read_sections([(ref, self.number) for ref in refs])
        inbox = xxh3_128_digest("".join([ref.digest for ref in refs]).encode())

        block = self.number // self.machines // cells

        def start(number: int) -> int:
            return (
                CELLS * CELL_BYTES + self.lane % LANES * LANE_BYTES + number // self.machines % cells * size
            )

        def key(number: int) -> bytes:
            return xxh3_128_digest(inbox, number)

        def cell(number: int) -> memoryview:
            return self.memory[start(number) :][:size]

        sections = _find(cell(self.number), key(self.number), len(refs))
        with suppress(AttributeError, OSError):  # Only Linux gives the pages back.
            cast(mmap.mmap, self.memory.obj).madvise(mmap.MADV_REMOVE, start(self.number), size)
        _HEAD.pack_into(cell(self.number), 0, key(self.number), b"", 0)  # Nobody need fetch it again.
        if sections is not None:
            return sections
        mates = [n for n in self.mates if n // self.machines // cells == block and cell(n)[:16] != key(n)]
        fetched = self.blobs.read_sections([(ref, n) for ref in refs for n in (self.number, *mates)])
        for at, mate in enumerate(mates, 1):
            _leave(cell(mate), key(mate), fetched[at :: len(mates) + 1])
        return fetched[:: len(mates) + 1]


def _find(cell: memoryview, key: bytes, count: int) -> list[memoryview] | None:
    """So many sections, if the cell has them whole under this key."""
    found, checksum, size = _HEAD.unpack_from(cell)
    contents = memoryview(bytearray(cell[_HEAD.size :][: size * (found == key)]))
    if found != key or checksum != xxh3_128_digest(contents, xxh3_64_intdigest(key)):
        return None
    bounds = accumulate(struct.unpack_from(f"<{count}Q", contents), initial=8 * count)
    return [contents[start:end] for start, end in pairwise(bounds)]


def _leave(cell: memoryview, key: bytes, sections: Sequence[memoryview]) -> None:
    lengths = [len(section) for section in sections]
    if (end := _HEAD.size + 8 * len(lengths) + sum(lengths)) <= len(cell):
        contents = b"".join([struct.pack(f"<{len(lengths)}Q", *lengths), *sections])
        cell[_HEAD.size : end] = contents
        _HEAD.pack_into(cell, 0, key, xxh3_128_digest(contents, xxh3_64_intdigest(key)), len(contents))
