"""The catalog's list of the blobs that had no sound copy when an operator wrote their disks off."""

import json
from collections.abc import Collection, Iterator, Mapping, Sequence
from typing import Final

from graphquilt.storage.catalog import Catalog
from graphquilt.storage.formats import BlobRef

_PREFIX: Final = "given-up/"
_BLOBS_PER_COMMIT: Final = 100


def blobs(catalog: Catalog) -> dict[BlobRef, list[str]]:
    """Each has the stores whose copy was only unreadable. Those copies are not given up."""
    return {
        BlobRef(*json.loads(key.removeprefix(_PREFIX))): entry.value.decode().split()
        for key, entry in catalog.scan(_PREFIX).items()
    }


def add(catalog: Catalog, unreadable: Mapping[BlobRef, Collection[str]]) -> None:
    for refs in _shares(list(unreadable)):
        catalog.commit(expect={}, put={_key(ref): " ".join(sorted(unreadable[ref])).encode() for ref in refs})


def remove(catalog: Catalog, refs: Sequence[BlobRef]) -> None:
    for some in _shares(refs):
        catalog.commit(expect={}, delete=list(map(_key, some)))


def _key(ref: BlobRef) -> str:
    """It has the whole ref, since two tasks may have put the same bytes on different stores."""
    return _PREFIX + json.dumps(ref)


def _shares(refs: Sequence[BlobRef]) -> Iterator[Sequence[BlobRef]]:
    for start in range(0, len(refs), _BLOBS_PER_COMMIT):
        yield refs[start : start + _BLOBS_PER_COMMIT]
