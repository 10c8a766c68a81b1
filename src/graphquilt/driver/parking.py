"""Keeps scratch in the home while every worker that could hold it has left.

Only this driver knows what it has parked. It puts all of it back before it takes any blob for lost.
"""

import threading
from collections.abc import Collection, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from typing import Final

from graphquilt.errors import BlobLostError, BlobMissedError
from graphquilt.storage.blobs import BlobRef, Blobs, Sealed
from graphquilt.storage.formats import CHECKPOINT, SCRATCH

_AT_ONCE: Final = 4


class Parking:
    def __init__(self, blobs: Blobs) -> None:
        self._blobs = blobs
        self._parked: set[BlobRef] = set()
        self._putting_back = threading.Lock()

    def park(self, refs: Sequence[BlobRef]) -> None:
        def park_one(ref: BlobRef) -> None:
            with suppress(BlobMissedError):
                self._blobs.put(Sealed(self._in_home(ref), self._blobs.read_whole(ref).data))
                self._parked.add(ref)

        with ThreadPoolExecutor(_AT_ONCE) as pool:
            list(pool.map(park_one, [ref for ref in refs if ref not in self._parked]))

    def put_back(self, needed: Collection[BlobRef]) -> None:
        """Raises `UnavailableError` while no worker can take them."""

        def put_one_back(ref: BlobRef) -> None:
            with suppress(BlobLostError):
                self._blobs.put(Sealed(ref, self._blobs.read_whole(self._in_home(ref)).data))
            self._parked.discard(ref)

        with self._putting_back, ThreadPoolExecutor(_AT_ONCE) as pool:
            list(pool.map(put_one_back, [ref for ref in needed if ref in self._parked]))

    def _in_home(self, ref: BlobRef) -> BlobRef:
        """As a checkpoint of its run, it is freed with the rest, whoever ends that run."""
        return ref._replace(space=f"{ref.space.removesuffix(SCRATCH)}-parked{CHECKPOINT}")
