"""A catalog lease that a background thread keeps renewing until it is released."""

import threading
import time
from contextlib import suppress

from graphquilt.errors import UnavailableError
from graphquilt.storage.catalog import Catalog

RENEWALS = 5
"""How often a lease is renewed within its lifetime. Several tries let it outlast an election in etcd."""


class Lease:
    def __init__(self, catalog: Catalog, seconds: int) -> None:
        self._catalog = catalog
        self._seconds = seconds
        self._deadline = time.monotonic() + seconds
        self.id = catalog.grant(seconds)
        self._released = threading.Event()
        threading.Thread(target=self._renew, name="lease", daemon=True).start()

    @property
    def alive(self) -> bool:
        """This turns False slightly early, because our clock starts before the catalog's does."""
        return time.monotonic() < self._deadline

    def release(self) -> None:
        self._released.set()
        self._deadline = 0
        with suppress(UnavailableError):
            self._catalog.revoke(self.id)

    def _renew(self) -> None:
        while not self._released.wait(self._seconds / RENEWALS):
            asked = time.monotonic()
            with suppress(UnavailableError):
                if not self._catalog.renew(self.id):
                    self._deadline = 0
                    return
                if not self._released.is_set():
                    self._deadline = asked + self._seconds
