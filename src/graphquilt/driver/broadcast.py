"""Fetches what every task of a step reads once for a machine, and not once for each of its tasks.

Such a blob lies on two stores, and the whole fleet asks them for it at the same moment.
"""

import fcntl
import mmap
import struct
import time
from collections.abc import Iterator, Sequence
from contextlib import ExitStack, contextmanager, suppress
from itertools import accumulate, pairwise
from pathlib import Path
from typing import Final

from pydantic_core import to_json
from xxhash import xxh3_64_intdigest, xxh3_128_digest

from graphquilt.storage.blobs import BlobRef, Blobs

CELLS: Final = 32
CELL_BYTES: Final = 8 << 20
"""A larger reading is not kept. Only the bytes that are used take memory."""
WAIT_SECONDS: Final = 2.0
"""For another process that is fetching. It may be paused, or wait for a store that is."""
_POLL_SECONDS: Final = 0.002
_HEAD: Final = struct.Struct("<16sQ")
"""A checksum of both what was asked for and the contents, and the length of those."""


def shared_memory() -> memoryview:
    """Make it before the task processes are forked."""
    return memoryview(mmap.mmap(-1, CELLS * CELL_BYTES))


class BroadcastBlobs:
    """Blobs that only read sections. Each reading replaces the last that had the same cell."""

    def __init__(self, blobs: Blobs, memory: memoryview, lock_file: Path) -> None:
        self._blobs = blobs
        self._memory = memory
        self._lock_file = lock_file

    def read_sections(self, wanted: Sequence[tuple[BlobRef, int]]) -> list[memoryview]:
        key = xxh3_128_digest(to_json(wanted))
        lengths = struct.Struct(f"<{len(wanted)}Q")
        with self._cell(xxh3_64_intdigest(key) % CELLS) as cell:
            checksum, size = _HEAD.unpack_from(cell)
            contents = bytes(cell[_HEAD.size :][:size])
            if checksum == xxh3_128_digest(key + contents):
                bounds = accumulate(lengths.unpack_from(contents), initial=lengths.size)
                return [memoryview(bytearray(contents[start:end])) for start, end in pairwise(bounds)]
            sections = self._blobs.read_sections(wanted)
            if _HEAD.size + lengths.size + sum(map(len, sections)) <= CELL_BYTES:
                contents = b"".join([lengths.pack(*map(len, sections)), *sections])
                entry = _HEAD.pack(xxh3_128_digest(key + contents), len(contents)) + contents
                cell[: len(entry)] = entry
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
