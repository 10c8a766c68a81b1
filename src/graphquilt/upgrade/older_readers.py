"""A reader of 0.6 shows no proof when it takes or renews a hold. Refused, it would read on with none."""

from typing import Final

from graphquilt.storage.catalog import Catalog
from graphquilt.storage.catalog.versions import cluster_format

_LAST_FORMAT_WITHOUT_PROOFS: Final = 6


class OlderReaders:
    def __init__(self, catalog: Catalog) -> None:
        self._catalog = catalog
        self._are_shut_out = False

    def are_admitted(self) -> bool:
        self._are_shut_out = self._are_shut_out or cluster_format(self._catalog) > _LAST_FORMAT_WITHOUT_PROOFS
        return not self._are_shut_out
