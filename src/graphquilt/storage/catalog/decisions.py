"""Ties a deletion to the catalog whose records allowed it, which may be replaced or restored meanwhile."""

from graphquilt.errors import UnavailableError
from graphquilt.storage.catalog import Catalog
from graphquilt.storage.catalog.ownership import IDENTITY_KEY, catalog_identity, check_same_catalog


class Decision:
    """Make it before reading the records that say what to delete."""

    def __init__(self, catalog: Catalog) -> None:
        self._catalog = catalog
        self._identity = catalog_identity(catalog)
        self._leaps = _leaps(catalog)

    def confirm(self, identity: str) -> None:
        """Raise `UnavailableError` unless that catalog is still in place, and has this identity."""
        # A plain copy has the same identity. But a client of its log fails if it knew a later commit.
        self._catalog.get(IDENTITY_KEY)
        if _leaps(self._catalog) != self._leaps:
            raise UnavailableError("the catalog moved far on after a deletion was decided, so that waits")
        check_same_catalog(self._identity, identity)


def _leaps(catalog: Catalog) -> int:
    """Only a log has them. See `BucketCatalog.leaps`."""
    return getattr(catalog, "leaps", 0)
