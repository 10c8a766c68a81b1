"""A catalog lease that renews itself."""

import threading
import time
from contextlib import suppress

from graphquilt.errors import UnavailableError
from graphquilt.storage.catalog import Catalog

RENEWALS = 5
"""In one lifetime, so that a lease outlasts an election inside the catalog."""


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
        """Errs towards False: its clock starts before the catalog's does."""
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
