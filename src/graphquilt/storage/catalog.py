"""The contract of the catalog: a small, linearisable key-value store with transactions and leases."""

from collections.abc import Mapping, Sequence
from typing import NamedTuple, Protocol

ABSENT = 0
"""The revision of a key that does not exist."""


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

    def delete_prefix(self, prefix: str) -> None: ...

    def grant(self, seconds: int) -> int:
        """Create a lease, which ends unless it is renewed within this many seconds."""

    def renew(self, lease: int) -> bool:
        """Restart the lease's time. Returns False if it has already ended."""

    def revoke(self, lease: int) -> None: ...

    def close(self) -> None: ...
