"""The catalog's list of the disks that may hold precious blobs, by store.

An empty folder looks the same whether its disk was replaced or its volume is late, and no timer can tell. So:

- A disk gets a random ID, and is listed, before it takes a precious blob.
- A blob is surely lost only if every listed disk says so.
- A disk leaves the list once every blob has all its copies without it, or when an operator writes it off.
  The blobs that are then lost are `given_up`, and keep no other disk listed.

Nor can a store tell that it has started from a snapshot. So its ID changes with every start, and the last one
stays listed likewise. The leader lists the new one before it drops that, so a restart needs no catalog.
"""

import fcntl
import logging
import os
import random
import time
from collections.abc import Callable, Mapping, Sequence
from contextlib import closing, suppress
from typing import Final, NamedTuple

from graphquilt.errors import AccessDeniedError, UnavailableError
from graphquilt.settings import Frozen
from graphquilt.storage.catalog import ABSENT, Catalog
from graphquilt.storage.grouping import grouped
from graphquilt.storage.volume import Volume

log = logging.getLogger(__name__)

_PREFIX: Final = "disks/"
_STORES_PER_COMMIT: Final = 100
_RETRY_SECONDS: Final = 2.0


class StoreDisks(Frozen):
    ids: frozenset[str] = frozenset()
    mount: str = ""
    """Where the store's newest disk was, as `Volume.mount` gives it."""


class ListedDisk(NamedTuple):
    store: str
    id: str

    def at_any_start(self) -> "ListedDisk":
        return self._replace(id=self.id.partition("-")[0])


def listed_disks(catalog: Catalog) -> set[ListedDisk]:
    return {
        ListedDisk(key.removeprefix(_PREFIX), disk)
        for key, entry in catalog.scan(_PREFIX).items()
        for disk in StoreDisks.model_validate_json(entry.value).ids
    }


def known_stores(catalog: Catalog) -> set[str]:
    """All that have ever had a disk, also if it has been written off."""
    return {key.removeprefix(_PREFIX) for key in catalog.scan(_PREFIX)}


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
    arrived = {ListedDisk(store, disk) for store, disk in present.items() if disk} - listed
    _edit(catalog, arrived, frozenset.union)
    missing = _missing(listed, present)
    if missing and has_all_copies():
        # A disk that has returned meanwhile may have been counted.
        unneeded = missing & _missing(listed, ask())
        _edit(catalog, unneeded, frozenset.difference)
        for each in unneeded:
            log.info("no blob needs a missing disk", extra={"store": each.store, "disk": each.id})


def write_off(catalog: Catalog, store: str, *, present: str) -> None:
    """Give up every disk of the store except the `present` one. With none, stop waiting for its volume."""

    def without_others(_: str, known: StoreDisks) -> StoreDisks:
        return StoreDisks(ids=frozenset({present}), mount=known.mount) if present else StoreDisks()

    _change(catalog, [store], without_others)


def member_mount_key(member: str) -> str:
    """Its value is the mount on which that catalog member last ran. It waits for that until a write-off."""
    return f"mounts/{member}"


def _edit(
    catalog: Catalog, disks: set[ListedDisk], combine: Callable[[frozenset[str], list[str]], frozenset[str]]
) -> None:
    """Many stores share a commit, since a whole fleet may restart at once."""

    def change(store: str, known: StoreDisks) -> StoreDisks:
        return StoreDisks(ids=combine(known.ids, ids[store]), mount=known.mount)

    ids = grouped(disks)
    stores = sorted(ids)
    for start in range(0, len(stores), _STORES_PER_COMMIT):
        _change(catalog, stores[start : start + _STORES_PER_COMMIT], change)


def _change(catalog: Catalog, stores: Sequence[str], change: Callable[[str, StoreDisks], StoreDisks]) -> None:
    while True:
        entries = catalog.scan(_PREFIX + (stores[0] if len(stores) == 1 else ""))
        expect = {}
        put = {}
        for store in stores:
            entry = entries.get(key := _PREFIX + store)
            known = StoreDisks.model_validate_json(entry.value) if entry else StoreDisks()
            expect[key] = entry.revision if entry else ABSENT
            put[key] = change(store, known).model_dump_json().encode()
        if catalog.commit(expect=expect, put=put):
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
        ids = {self.volume.id_of(label)}
        _change(catalog, [self._store], lambda _, known: StoreDisks(ids=known.ids | ids, mount=label.mount))
        self.volume.confirm(label)
