"""The blobs that a run no longer needs, from when the catalog allows their deletion until it is done."""

from collections.abc import Iterable
from typing import Final

from graphquilt.driver.backlog import Backlog
from graphquilt.storage.blobs import BlobRef

RETRY_SECONDS: Final = 5.0


class Unfreed:
    """A machine that is down when a step's scratch is freed would keep gigabytes of it to the end of the
    run. So a deletion that some node has missed is repeated.
    """

    def __init__(self) -> None:
        self._new: set[BlobRef] = set()
        self._missed: set[BlobRef] = set()
        self._retry_at = 0.0

    def add(self, refs: Iterable[BlobRef]) -> None:
        self._new.update(refs)

    def add_missed(self, refs: Iterable[BlobRef]) -> None:
        self._missed.update(refs)

    def take(self, backlog: Backlog, now: float) -> list[BlobRef]:
        """The blobs to delete now. While they waited, some may have been written again to restore others."""
        due, self._new = self._new, set()
        if now >= self._retry_at:
            self._retry_at = now + RETRY_SECONDS
            retries = {ref for ref in self._missed if not backlog.may_be_writing(ref)}
            self._missed -= retries
            due |= retries
        return [ref for ref in due if not backlog.is_stored(ref)]
