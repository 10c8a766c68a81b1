"""Lets a task go on computing while its blobs are stored."""

import threading
from concurrent.futures import Future, ThreadPoolExecutor, wait
from typing import Any, Final

from graphquilt.storage.blobs import BlobRef, Blobs, Sealed
from graphquilt.storage.blobs.readings import Reading

_PUTS_AT_ONCE: Final = 3
_PENDING_BYTES: Final = 64 << 20
"""A task may hold this much beyond its memory budget. A put that does not fit is waited for."""


class WriteBehind:
    """A blob store whose puts are sure only once `flush` has returned. Threads may share it."""

    put_sections = Blobs.put_sections
    put_table = Blobs.put_table
    read_sections = Blobs.read_sections
    gather_rows = Blobs.gather_rows
    read_whole = Blobs.read_whole

    def __init__(self, blobs: Blobs) -> None:
        self._blobs = blobs
        self._pool = ThreadPoolExecutor(_PUTS_AT_ONCE, "put")
        self._puts: dict[BlobRef, Future[BlobRef]] = {}
        self._lock = threading.Lock()

    def __getattr__(self, name: str) -> Any:
        return getattr(self._blobs, name)

    def put(self, blob: Sealed) -> BlobRef:
        with self._lock:
            pending = sum(ref.size for ref, put in self._puts.items() if not put.done())
            if blob.ref not in self._puts and pending + blob.ref.size <= _PENDING_BYTES:
                self._puts[blob.ref] = self._pool.submit(self._blobs.put, blob)
                return blob.ref
        return self._blobs.put(blob)

    def read(self, reading: Reading) -> None:
        with self._lock:
            own = [put for ref, put in self._puts.items() if ref in reading.refs]
        for put in own:
            put.result()
        self._blobs.read(reading)

    def flush(self) -> None:
        """Wait for every put, and raise the first one's error."""
        with self._lock:
            puts, self._puts = self._puts.values(), {}
        wait(puts)
        for put in puts:
            put.result()
