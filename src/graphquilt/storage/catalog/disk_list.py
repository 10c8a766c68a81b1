"""The catalog's list of the disks that may hold precious blobs, by store.

An empty folder looks the same whether its disk was replaced or its volume is late, and no timer can tell. So:

- A disk gets a random ID, and is listed, before it takes a precious blob.
- A blob is surely lost only if every listed disk says so.
- A disk leaves the list once every blob has all its copies without it, or when an operator writes it off.

Nor can a store tell that it has started from a snapshot. So its ID changes with every start, and the last one
stays listed likewise. The leader lists the new one before it drops that, so a restart needs no catalog.
"""

import fcntl
import logging
import os
import random
import time
from collections.abc import Callable, Mapping
from contextlib import closing, suppress
from typing import Final, NamedTuple

from graphquilt.errors import AccessDeniedError, UnavailableError
from graphquilt.settings import Frozen
from graphquilt.storage.catalog import ABSENT, Catalog
from graphquilt.storage.volume import Volume

log = logging.getLogger(__name__)

_PREFIX: Final = "disks/"
_RETRY_SECONDS: Final = 2.0


class StoreDisks(Frozen):
    ids: frozenset[str] = frozenset()
    mount: str = ""
    """Where the store's newest disk was, as `Volume.mount` gives it."""


class ListedDisk(NamedTuple):
    store: str
    id: str


def listed_disks(catalog: Catalog) -> set[ListedDisk]:
    return {
        ListedDisk(key.removeprefix(_PREFIX), disk)
        for key, entry in catalog.scan(_PREFIX).items()
        for disk in StoreDisks.model_validate_json(entry.value).ids
    }


def _missing(listed: set[ListedDisk], present: Mapping[str, str]) -> set[ListedDisk]:
    """Those whose store now has another listed disk, or is no longer a store."""
    return {disk for disk in listed if present.get(disk.store) not in ("", disk.id)}


def reconcile(
    catalog: Catalog, ask: Callable[[], Mapping[str, str]], has_all_copies: Callable[[], bool]
) -> None:
    """List the disks that have returned, and drop the missing ones if nothing needs them.

    `ask` gives what `Blobs.disks` does, for all the stores that there are now.
    """
    listed = listed_disks(catalog)
    present = ask()
    for store, disk in present.items():
        if disk and ListedDisk(store, disk) not in listed:
            _add(catalog, ListedDisk(store, disk))
    missing = _missing(listed, present)
    if missing and has_all_copies():
        # A disk that has returned meanwhile may have been counted.
        for each in missing & _missing(listed, ask()):
            _drop(catalog, each)
            log.info("no blob needs a missing disk", extra={"store": each.store, "disk": each.id})


def write_off(catalog: Catalog, store: str, *, present: str) -> None:
    """Give up every disk of the store except the `present` one. With none, stop waiting for its volume."""

    def without_others(known: StoreDisks) -> StoreDisks:
        return StoreDisks(ids=frozenset({present}), mount=known.mount) if present else StoreDisks()

    _change(catalog, store, without_others)


def _add(catalog: Catalog, disk: ListedDisk, mount: str | None = None) -> None:
    def with_disk(known: StoreDisks) -> StoreDisks:
        return StoreDisks(ids=known.ids | {disk.id}, mount=known.mount if mount is None else mount)

    _change(catalog, disk.store, with_disk)


def _drop(catalog: Catalog, disk: ListedDisk) -> None:
    _change(catalog, disk.store, lambda known: StoreDisks(ids=known.ids - {disk.id}, mount=known.mount))


def _change(catalog: Catalog, store: str, change: Callable[[StoreDisks], StoreDisks]) -> None:
    key = _PREFIX + store
    while True:
        entry = catalog.get(key)
        changed = change(StoreDisks.model_validate_json(entry.value) if entry else StoreDisks())
        expect = {key: entry.revision if entry else ABSENT}
        if catalog.commit(expect=expect, put={key: changed.model_dump_json().encode()}):
            return


class OwnDisk:
    """A store's way to have its disk listed. Safe to share between threads and processes."""

    def __init__(
        self,
        store: str,
        volume: Volume,
        open_catalog: Callable[[], Catalog],
        wait_for: Callable[[str | None], None] = lambda what: None,
    ) -> None:
        """`list_soon` tells `wait_for` which volume the store waits for, if any."""
        self.volume = volume
        self._store = store
        self._open_catalog = open_catalog
        self._wait_for = wait_for
        self._awaited: str | None = None

    def list_soon(self) -> None:
        """Keep trying until it is listed. A disk of version 0.4 already has blobs, and may get no more."""
        while True:
            with suppress(UnavailableError, AccessDeniedError, OSError):
                self.require_listed()
                self._wait_for(None)
                return
            self._wait_for(self._awaited)
            time.sleep(random.uniform(0, _RETRY_SECONDS))

    def require_listed(self) -> None:
        """Only a disk that is new, or is mounted in a new place, needs the catalog for this."""
        if not self.volume.disk():
            lock = os.open(self.volume.folder, os.O_RDONLY)
            try:
                fcntl.flock(lock, fcntl.LOCK_EX)
                if not self.volume.disk():
                    with closing(self._open_catalog()) as catalog:
                        self._list(catalog)
            finally:
                os.close(lock)

    def _list(self, catalog: Catalog) -> None:
        entry = catalog.get(_PREFIX + self._store)
        last_mount = StoreDisks.model_validate_json(entry.value).mount if entry else self.volume.old_note()
        self._awaited = self.volume.awaited(last_mount)
        if self._awaited:
            raise UnavailableError(f"waiting for {self._awaited}")
        label = self.volume.draft_label()
        _add(catalog, ListedDisk(self._store, self.volume.id_of(label)), label.mount)
        self.volume.confirm(label)
