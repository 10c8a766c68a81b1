"""The catalog's list of the blobs that had no copy left when an operator wrote their disks off."""

import json
from collections.abc import Iterator, Sequence
from typing import Final

from graphquilt.storage.catalog import Catalog
from graphquilt.storage.formats import BlobRef

_PREFIX: Final = "given-up/"
_BLOBS_PER_COMMIT: Final = 100


def blobs(catalog: Catalog) -> set[BlobRef]:
    return {BlobRef(*json.loads(key.removeprefix(_PREFIX))) for key in catalog.scan(_PREFIX)}


def add(catalog: Catalog, refs: Sequence[BlobRef]) -> None:
    for keys in _keys(refs):
        catalog.commit(expect={}, put=dict.fromkeys(keys, b""))


def remove(catalog: Catalog, refs: Sequence[BlobRef]) -> None:
    for keys in _keys(refs):
        catalog.commit(expect={}, delete=keys)


def _keys(refs: Sequence[BlobRef]) -> Iterator[list[str]]:
    """A key has the whole ref, since two tasks may have put the same bytes on different stores."""
    for start in range(0, len(refs), _BLOBS_PER_COMMIT):
        yield [_PREFIX + json.dumps(ref) for ref in refs[start : start + _BLOBS_PER_COMMIT]]
