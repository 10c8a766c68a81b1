"""A home has a *format*: that of the newest release which has changed it. No older release may write to it.

`barrier` sees to that in a folder or a bucket, and `etcd` and the stores do in a cluster.
"""

from typing import Final

from graphquilt.errors import AccessDeniedError
from graphquilt.storage.catalog import Catalog, value_of

FORMAT: Final = 5
"""Raise it whenever the last release could do harm with what this one stores. Nothing else is needed."""
UNSTATED: Final = 4
"""That of every release before 0.5."""
FORMAT_KEY: Final = "format"
"""A cluster's catalog has its format under this key."""


class OutdatedError(AccessDeniedError):
    """A newer release has changed the home."""


def cluster_format(catalog: Catalog) -> int:
    return int(value_of(catalog, FORMAT_KEY) or UNSTATED)


def require_format(needed: int, home: str, ours: int = FORMAT) -> None:
    if needed > ours:
        raise OutdatedError(
            f"a newer graphquilt has changed {home} to format {needed}, and this one has {ours}: "
            "upgrade this machine"
        )
