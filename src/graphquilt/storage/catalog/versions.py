"""A home has a *format*: that of the newest release which has changed it. No older release may write to it.

`barrier` sees to that in a folder or a bucket, and `etcd` and the stores do in a cluster.
"""

import time
from collections.abc import Callable
from typing import Final

from graphquilt.errors import AccessDeniedError, UnavailableError
from graphquilt.storage.catalog import Catalog, value_of

FORMAT: Final = 7
"""Raise it whenever the last release could do harm with what this one stores, and see to `generations`."""
UNSTATED: Final = 4
"""That of every release before 0.5."""
FORMAT_KEY: Final = "format"
"""A cluster's catalog has its format under this key."""
MENDED: Final = "mended"
"""A catalog with this key has no record that `graphquilt.upgrade` would change."""
_FRESH_SECONDS: Final = 0.2
_OUTAGE_SECONDS: Final = 60


class OutdatedError(AccessDeniedError):
    """A newer release has changed the home."""


class KnownFormat:
    """A cluster's format, for a store that an older release asks for something."""

    def __init__(self, ask: Callable[[], int]) -> None:
        self._ask = ask
        self._format = UNSTATED
        self._stale_at = 0.0

    def now(self) -> int:
        self._format = max(self._ask(), self._format)
        return self._format

    def lately(self) -> int:
        """Reads must neither flood the catalog during an upgrade, nor fail without it."""
        if self._format < FORMAT and time.monotonic() >= self._stale_at:
            self._stale_at = time.monotonic() + _FRESH_SECONDS
            try:
                self.now()
            except UnavailableError:
                self._stale_at = time.monotonic() + _OUTAGE_SECONDS
        return self._format


def cluster_format(catalog: Catalog) -> int:
    return int(value_of(catalog, FORMAT_KEY) or UNSTATED)


def require_format(needed: int, home: str, ours: int = FORMAT) -> None:
    if needed > ours:
        raise OutdatedError(
            f"a newer graphquilt has changed {home} to format {needed}, and this one has {ours}: "
            "upgrade this machine"
        )
