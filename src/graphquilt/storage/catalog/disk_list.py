"""The catalog's list of the mount on which each store last had its disk.

A disk is listed before it takes a precious blob. So a store that starts before its volume is mounted knows to
wait for it, and writes nothing that the volume would hide.
"""

import time
from collections.abc import Callable
from contextlib import suppress
from typing import Final

from graphquilt.errors import AccessDeniedError, UnavailableError
from graphquilt.paths import locked
from graphquilt.settings import Frozen
from graphquilt.storage.catalog import Catalog
from graphquilt.storage.catalog.etcd_members import pause_after
from graphquilt.storage.volume import Volume

_PREFIX: Final = "disks/"
_LONGEST_PAUSE: Final = 8.0


class _Listing(Frozen):
    mount: str = ""
    """As `Volume.mount` gives it."""


def known_stores(catalog: Catalog) -> set[str]:
    """All that have ever had a disk, also if it has been written off."""
    return {key.removeprefix(_PREFIX) for key in catalog.scan(_PREFIX)}


def member_mount_key(member: str) -> str:
    """Its value is the mount on which that catalog member last ran. It waits for that until a write-off."""
    return f"mounts/{member}"


def write_off(catalog: Catalog, store: str) -> None:
    """Stop waiting for the volume that the store last had."""
    _note_mount(catalog, store, "")


def _note_mount(catalog: Catalog, store: str, mount: str) -> None:
    catalog.commit(expect={}, put={_PREFIX + store: _Listing(mount=mount).model_dump_json().encode()})


class OwnDisk:
    """A store's way to have its disk listed. Safe to share between threads and processes."""

    def __init__(
        self,
        store: str,
        volume: Volume,
        catalog: Catalog,
        wait_for: Callable[[str | None], None] = lambda what: None,
    ) -> None:
        """`list_soon` tells `wait_for` which volume the store waits for, if any."""
        self.volume = volume
        self._store = store
        self._catalog = catalog
        self._wait_for = wait_for
        self._awaited: str | None = None

    def list_soon(self) -> None:
        """Keep trying until it is listed. A disk of version 0.4 already has blobs, and may get no more."""
        began = time.monotonic()
        while True:
            with suppress(UnavailableError, AccessDeniedError, OSError):
                self.require_listed()
                self._wait_for(None)
                return
            self._wait_for(self._awaited)
            time.sleep(pause_after(time.monotonic() - began, _LONGEST_PAUSE))

    def require_listed(self) -> None:
        """Only a disk that is new, or is mounted in a new place, needs the catalog for this."""
        if not self.volume.disk():
            with locked(self.volume.folder):
                if not self.volume.disk():
                    self._list(self._catalog)

    def _list(self, catalog: Catalog) -> None:
        entry = catalog.get(_PREFIX + self._store)
        last_mount = _Listing.model_validate_json(entry.value).mount if entry else self.volume.old_note()
        self._awaited = self.volume.awaited(last_mount)
        if self._awaited:
            raise UnavailableError(f"waiting for {self._awaited}")
        label = self.volume.draft_label()
        _note_mount(catalog, self._store, label.mount)
        self.volume.confirm(label)
