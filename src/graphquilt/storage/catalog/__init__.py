"""The contract of the catalog: a small, linearisable key-value store with transactions and leases."""

import threading
import time
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import contextmanager, suppress
from contextvars import ContextVar
from typing import NamedTuple, Protocol, TypeVar

from pydantic import ValidationError

from graphquilt.errors import UnavailableError

T = TypeVar("T")

ABSENT = 0
"""The revision of a key that does not exist."""
RENEWALS = 5
"""How often a lease is renewed within its lifetime. Several tries let it outlast an election in etcd."""
IS_POLLING = ContextVar("is_polling", default=False)


class CatalogDamagedError(UnavailableError):
    """Part of the catalog is missing or corrupt, and only an operator can mend that."""


class CatalogReplacedError(UnavailableError):
    """This client's revisions and leases mean nothing in the catalog that is there now. Open another."""


class HomeRestoredError(CatalogReplacedError):
    """A restore has ended this catalog for good, so waiting is of no use."""


class Entry(NamedTuple):
    value: bytes
    revision: int
    """The revision of the commit that last wrote it. Revisions only ever grow."""


class Catalog(Protocol):
    """Safe to share between threads. Any call may raise `UnavailableError`."""

    def get(self, key: str) -> Entry | None: ...

    def scan(self, prefix: str) -> dict[str, Entry]:
        """Every key with the prefix, as of one moment."""

    def commit(
        self,
        *,
        expect: Mapping[str, int],
        put: Mapping[str, bytes] | None = None,
        delete: Sequence[str] = (),
        lease: int | None = None,
    ) -> int | None:
        """Write all or nothing, if each expected key is at its revision. At most 100 keys of each kind.

        Returns the new revision, or None if an expectation failed or the lease has ended. Keys put under
        a lease vanish with it. Raises `OutcomeUnknownError` if the commit may have been applied.
        """

    def delete_prefix(self, prefix: str, fence: Mapping[str, int] | None = None) -> None:
        """Delete every key with the prefix, unless a key of the `fence` is not at its revision."""

    def grant(self, seconds: int) -> int:
        """Create a lease, which ends unless it is renewed within this many seconds."""

    def renew(self, lease: int) -> bool:
        """Restart the lease's time. Returns False if it has already ended."""

    def revoke(self, lease: int) -> None: ...

    def close(self) -> None: ...


@contextmanager
def polling() -> Iterator[None]:
    """Reads in this block cost less, and may repeat their last answer just after it has ceased to hold.

    So what they find may decide only that there is nothing to do until the next look.
    """
    token = IS_POLLING.set(True)
    try:
        yield
    finally:
        IS_POLLING.reset(token)


def value_of(catalog: Catalog, key: str, default: bytes = b"") -> bytes:
    entry = catalog.get(key)
    return entry.value if entry else default


def readable_values(catalog: Catalog, prefix: str, parse: Callable[[bytes], T]) -> dict[str, T]:
    """The values under a prefix, by the rest of their keys, less any that only a newer version can read."""
    found = {}
    for key, entry in catalog.scan(prefix).items():
        with suppress(ValidationError):
            found[key.removeprefix(prefix)] = parse(entry.value)
    return found


class Lease:
    """A lease that a background thread keeps renewing until it is released."""

    def __init__(self, catalog: Catalog, seconds: int, renewals: int = RENEWALS) -> None:
        self._catalog = catalog
        self._seconds = seconds
        self._renewals = renewals
        self._deadline = time.monotonic() + seconds
        self.id = catalog.grant(seconds)
        self._released = threading.Event()
        threading.Thread(target=self._renew, name="lease", daemon=True).start()

    @property
    def alive(self) -> bool:
        """This turns False slightly early, because our clock starts before the catalog's does."""
        return time.monotonic() < self._deadline

    def let_lapse(self) -> None:
        """Stop renewing it, so that it ends when its time is up."""
        self._released.set()
        self._deadline = 0

    def release(self) -> None:
        self.let_lapse()
        with suppress(UnavailableError):
            self._catalog.revoke(self.id)

    def _renew(self) -> None:
        while not self._released.wait(self._seconds / self._renewals):
            asked = time.monotonic()
            with suppress(UnavailableError):
                if not self._catalog.renew(self.id):
                    self._deadline = 0
                    return
                if not self._released.is_set():
                    self._deadline = asked + self._seconds
