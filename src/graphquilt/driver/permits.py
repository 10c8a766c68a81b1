"""Keeps a saved partition from being started again.

An engine may start a call long after it was queued, as when a paused worker wakes. Another attempt may have
saved that partition by then. So the driver posts the partitions that are still unsaved, and takes each off
the list before its receipt is written. A task that trains a partition reads the list first.
"""

import itertools
from collections.abc import Collection
from contextlib import suppress
from functools import cached_property
from http import HTTPStatus
from typing import Final

from graphquilt.driver.election import DeposedError, OrderedKey
from graphquilt.errors import UnavailableError
from graphquilt.home import Home, Port
from graphquilt.runs.ledger import UNSAVED, Ledger
from graphquilt.settings import Frozen
from graphquilt.storage.bucket import Bucket
from graphquilt.storage.catalog import Catalog
from graphquilt.storage.catalog.etcd_members import KEY_PATH
from graphquilt.storage.catalog.poster import NotSentError, Poster

_FOLDER: Final = "unsaved"
_SUPERVISOR_SECONDS: Final = 30


class _Unsaved(Frozen):
    work_space: str
    partitions: str
    """A hexadecimal number that has bit p set if partition p is unsaved."""


class Permits:
    """A cluster keeps the list in its catalog. Thousands of tasks could not each open a catalog in a bucket
    or on a shared file system, so there the list is a file, of which the one with the last name counts.
    """

    def __init__(self, home: Home, node: str | None = None) -> None:
        """The tasks of a cluster's `node` share their reads through its supervisor."""
        self._home = home
        self._supervisor = home.cluster.node(node).url(Port.SUPERVISOR) if home.cluster and node else None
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
        if self._supervisor:
            with suppress(NotSentError):  # If it is paused or out of reach, the tasks still have the catalog.
                return self._read_through(self._supervisor)
        if self._files is None:
            entry = self._catalog.get(UNSAVED)
            return entry.value if entry else None
        while names := self._files.list(_FOLDER):
            if (value := self._files.get(f"{_FOLDER}/{max(names)}")) is not None:
                return bytes(value)
        return None

    def _read_through(self, supervisor: str) -> bytes:
        try:
            status, content = self._poster.get(f"{supervisor}{KEY_PATH}{UNSAVED}", _SUPERVISOR_SECONDS)
        except NotSentError:
            raise
        except OSError as error:
            raise UnavailableError(
                f"waiting for this node's supervisor to read the permits: {error}"
            ) from error
        if status != HTTPStatus.OK:
            raise UnavailableError(content.decode())
        return content

    @cached_property
    def _poster(self) -> Poster:
        return Poster(self._home.credentials.client_context())

    @cached_property
    def _catalog(self) -> Catalog:
        return self._home.catalog()
