"""Keeps a saved partition from being started again.

An engine may start a call long after it was queued, as when a paused worker wakes. Another attempt may have
saved that partition by then. So the driver posts the partitions that are still unsaved, and takes each off
the list before its receipt is written. A task that trains a partition reads the list first.
"""

import itertools
from collections.abc import Collection
from functools import cached_property
from typing import Final

from graphquilt.driver.election import DeposedError, OrderedKey
from graphquilt.home import Home
from graphquilt.runs.ledger import UNSAVED, Ledger
from graphquilt.settings import Frozen
from graphquilt.storage.bucket import Bucket
from graphquilt.storage.catalog import Catalog

_FOLDER: Final = "unsaved"


class _Unsaved(Frozen):
    work_space: str
    partitions: str
    """A hexadecimal number that has bit p set if partition p is unsaved."""


class Permits:
    """A cluster keeps the list in its catalog. Thousands of tasks could not each open a catalog in a bucket
    or on a shared file system, so there the list is a file, of which the one with the last name counts.
    """

    def __init__(self, home: Home) -> None:
        self._home = home
        self._files: Bucket | None = None if home.cluster else home.storage.files()
        self._key = OrderedKey(UNSAVED)
        self._numbers = itertools.count()

    def allow(self, work_space: str, partition: int) -> bool:
        """In a task: whether this partition may be trained."""
        if not (posted := self._read()):
            return False
        unsaved = _Unsaved.model_validate_json(posted)
        return unsaved.work_space == work_space and bool(int(unsaved.partitions, 16) >> partition & 1)

    def post(self, ledger: Ledger, fence: int, work_space: str, partitions: Collection[int]) -> None:
        """In the driver: replace the list. This has no effect if another driver leads."""
        bits = sum(1 << partition for partition in partitions)
        value = _Unsaved(work_space=work_space, partitions=f"{bits:x}").model_dump_json().encode()
        if self._files is None:
            self._key.commit(ledger, fence, {UNSAVED: value})
            return
        # Files that are there while we still lead are not a later driver's, so they may go.
        earlier = self._files.list(_FOLDER)
        if not ledger.is_leader(fence):
            raise DeposedError
        name = f"{fence:016}-{next(self._numbers):09}"
        self._files.put(f"{_FOLDER}/{name}", value)
        if stale := [f"{_FOLDER}/{other}" for other in earlier if other != name]:
            self._files.delete(stale)

    def _read(self) -> bytes | None:
        if self._files is None:
            entry = self._catalog.get(UNSAVED)
            return entry.value if entry else None
        while names := self._files.list(_FOLDER):
            if (value := self._files.get(f"{_FOLDER}/{max(names)}")) is not None:
                return bytes(value)
        return None

    @cached_property
    def _catalog(self) -> Catalog:
        return self._home.catalog()
