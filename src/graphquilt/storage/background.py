"""Lets a task go on working while its blobs are on their way to the stores."""

import time
from collections.abc import Iterable, Sequence
from concurrent.futures import FIRST_COMPLETED, Future, ThreadPoolExecutor, wait
from contextvars import copy_context
from typing import Any, Final

import numpy as np
from numpy.typing import NDArray

from graphquilt.storage import formats
from graphquilt.storage.blobs import BlobRef, Blobs, Bytes, Sealed

PUTS_AT_ONCE: Final = 4
PENDING_BYTES: Final = 128 << 20
"""The caller waits while more than this is unconfirmed, which bounds the memory that puts hold."""


class BackgroundPuts:
    """Stands in for a blob store, for one thread. Its puts return as soon as the blob's ref is known.

    A ref must not be shown to anyone else until `confirm_puts` has returned.
    """

    def __init__(self, blobs: Blobs, pending_bytes: int = PENDING_BYTES) -> None:
        self._blobs, self._pending_bytes = blobs, pending_bytes
        self._threads = ThreadPoolExecutor(PUTS_AT_ONCE, "put")
        self._pending: dict[Future[float], BlobRef] = {}
        self.cpu_seconds = 0.0
        """What the confirmed puts have used so far, in their own threads."""

    def __getattr__(self, name: str) -> Any:
        return getattr(self._blobs, name)

    def put_sections(self, space: str, sections: Sequence[Bytes], place: int | None = None) -> BlobRef:
        return self.put(formats.seal_sections(space, sections, place))

    def put_table(self, space: str, rows: NDArray[np.uint8], place: int | None = None) -> BlobRef:
        return self.put(formats.seal_table(space, rows, place))

    def put(self, blob: Sealed) -> BlobRef:
        self._pending[self._threads.submit(copy_context().run, self._store, blob)] = blob.ref
        while sum(ref.size for ref in self._pending.values()) > self._pending_bytes:
            self._confirm(wait(self._pending, return_when=FIRST_COMPLETED).done)
        return blob.ref

    def read_sections(self, wanted: Sequence[tuple[BlobRef, int]]) -> list[memoryview]:
        self._confirm_puts_of(ref for ref, _ in wanted)
        return self._blobs.read_sections(wanted)

    def gather_rows(self, wanted: Sequence[tuple[BlobRef, NDArray[np.uint32]]]) -> NDArray[np.uint8]:
        self._confirm_puts_of(ref for ref, _ in wanted)
        return self._blobs.gather_rows(wanted)

    def confirm_puts(self) -> None:
        """Wait until every blob has all its copies, or raise the error of a put that failed."""
        self._confirm(list(self._pending))

    def abandon_puts(self) -> None:
        """Drop the puts that have not begun and wait for the others, so that none outlives a failed task."""
        wait([put for put in self._pending if not put.cancel()])
        self._pending.clear()

    def _store(self, blob: Sealed) -> float:
        began = time.thread_time()
        self._blobs.put(blob)
        return time.thread_time() - began

    def _confirm_puts_of(self, refs: Iterable[BlobRef]) -> None:
        if self._pending:
            digests = {ref.digest for ref in refs}
            self._confirm([put for put, ref in self._pending.items() if ref.digest in digests])

    def _confirm(self, puts: Iterable[Future[float]]) -> None:
        for put in puts:
            # A failed put stays pending, so a caller that swallows its error cannot go on to succeed.
            self.cpu_seconds += put.result()
            del self._pending[put]
