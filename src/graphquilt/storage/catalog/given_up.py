"""The catalog's list of the blobs whose loss an operator has accepted."""

import json
from collections.abc import Sequence
from typing import Final

from graphquilt.storage.catalog import Catalog
from graphquilt.storage.formats import BlobRef
from graphquilt.storage.grouping import batched

_PREFIX: Final = "given-up/"
_BLOBS_PER_COMMIT: Final = 100


def blobs(catalog: Catalog) -> set[BlobRef]:
    """Version 0.5 put in the value the stores whose copy was only unreadable, and was not given up."""
    entries = catalog.scan(_PREFIX).items()
    return {BlobRef(*json.loads(key.removeprefix(_PREFIX))) for key, entry in entries if not entry.value}


def add(catalog: Catalog, refs: Sequence[BlobRef]) -> None:
    for some in batched(refs, _BLOBS_PER_COMMIT):
        catalog.commit(expect={}, put={_key(ref): b"" for ref in some})


def remove(catalog: Catalog, refs: Sequence[BlobRef]) -> None:
    for some in batched(refs, _BLOBS_PER_COMMIT):
        catalog.commit(expect={}, delete=list(map(_key, some)))


def _key(ref: BlobRef) -> str:
    """It has the whole ref, since two tasks may have put the same bytes on different stores."""
    return _PREFIX + json.dumps(ref)
