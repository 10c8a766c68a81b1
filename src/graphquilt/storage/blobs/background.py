"""Lets a task go on while its blobs are on their way to the stores."""

import threading
import time
from collections.abc import Iterator
from concurrent.futures import FIRST_COMPLETED, Future, ThreadPoolExecutor, wait
from contextlib import contextmanager
from contextvars import copy_context
from functools import partial
from typing import Any, Final

from graphquilt.storage.blobs import BlobRef, Blobs, Sealed

_AT_ONCE: Final = 3
PENDING_BYTES: Final = 64 << 20
"""No more is held in memory for puts that have returned."""


class BackgroundPuts:
    """Stands in for a blob store. While `deferring`, a put returns as soon as its blob is sealed.

    Any other call but `stash` first waits for the puts. So it finds their blobs, and a read gets the
    connections that it had before.
    """

    def __init__(self, blobs: Blobs) -> None:
        self.cpu_seconds = 0.0
        """What the confirmed puts have taken in other threads."""
        self._blobs = blobs
        self._threads: ThreadPoolExecutor | None = None
        self._pending: dict[Future[float], int] = {}
        self._lock = threading.Lock()

    def __getattr__(self, name: str) -> Any:
        if self._threads and name in ("put_sections", "put_table"):
            return partial(getattr(Blobs, name), self)
        member = getattr(self._blobs, name)
        if name == "stash" or not (self._pending and callable(member)):
            return member

        def call(*args: object, **options: object) -> object:
            self.confirm_puts()
            return member(*args, **options)

        return call

    @contextmanager
    def deferring(self) -> Iterator[None]:
        """No put outlives it. Their refs may be shown to others only if it ends without an error."""
        self._threads = ThreadPoolExecutor(_AT_ONCE, "put")
        try:
            yield
            self.confirm_puts()
        finally:
            self._threads.shutdown(cancel_futures=True)
            self._threads = None
            self._pending.clear()

    def put(self, blob: Sealed) -> BlobRef:
        if not self._threads or blob.ref.size > PENDING_BYTES:
            return self._blobs.put(blob)
        with self._lock:
            self._wait_for_all_but(PENDING_BYTES - blob.ref.size)
            self._pending[self._threads.submit(copy_context().run, self._store, blob)] = blob.ref.size
        return blob.ref

    def confirm_puts(self) -> None:
        """Wait until every blob has its copies, or raise the error of a put that has failed."""
        with self._lock:
            self._wait_for_all_but(0)

    def _store(self, blob: Sealed) -> float:
        began = time.thread_time()
        self._blobs.put(blob)
        return time.thread_time() - began

    def _wait_for_all_but(self, size: int) -> None:
        while sum(self._pending.values()) > size:
            for put in wait(self._pending, return_when=FIRST_COMPLETED).done:
                # One that has failed stays, so a caller that swallows its error cannot go on to succeed.
                self.cpu_seconds += put.result()
                del self._pending[put]
