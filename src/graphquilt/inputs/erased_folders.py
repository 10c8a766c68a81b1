"""Finding the files whose folders are named for erased nodes, as in seller=ann/. Their names are private."""

import re
from bisect import bisect_left
from collections.abc import Iterable, Iterator

import pyarrow as pa

from graphquilt.inputs.erased import Erased
from graphquilt.inputs.files import SourceFile
from graphquilt.inputs.found import BoundFile, FoundTable
from graphquilt.inputs.schema import ENDS, partition_keys
from graphquilt.settings import Label
from graphquilt.storage.blobs import Blobs
from graphquilt.storage.grouping import grouped

_INTEGER = re.compile(r"\s*([+-]?\d{1,19})(\.0*)?\s*")


def _ids_in_name(table: FoundTable, source: SourceFile) -> Iterator[tuple[Label, str]]:
    """Each spelling, after the label that gives its type."""
    constants = source.constants or partition_keys(source.name, table.settings)
    for end, label in ENDS[source.holds].items():
        if (value := constants.get(table.settings.columns.get(end) or end)) is not None:
            yield label, str(value)
            if (integer := _INTEGER.fullmatch(str(value))) and str(int(integer[1])) != str(value):
                yield label, str(int(integer[1]))


def named_for(files: Iterable[tuple[FoundTable, SourceFile]], erased: Erased, blobs: Blobs) -> set[int]:
    """The places of those that may be: only their rows tell the id's type."""
    places, ids = list[int](), list[str]()
    for at, (table, source) in enumerate(files if erased else ()):
        for _, id in _ids_in_name(table, source):
            places.append(at)
            ids.append(id)
    texts = pa.array(ids, pa.large_string())
    return {
        places[at] for kind in erased.types if ids for at in erased.among(kind, texts, blobs).nonzero()[0]
    }


def unnamed_until(files: Iterable[BoundFile], erased: Erased, blobs: Blobs) -> str | None:
    """The digest of the list before the first erasure for which one of these is named, if there is any."""
    ids = grouped(
        (kind, id)
        for file in files
        for label, id in _ids_in_name(file.table, file.source)
        for kind in erased.types
        if label not in file.binding or file.binding[label].constant in (None, kind)
    )
    texts = {kind: pa.array(some, pa.large_string()) for kind, some in ids.items()}

    def is_named(digest: str) -> bool:
        return any(erased.until(digest).among(kind, some, blobs).any() for kind, some in texts.items())

    digests = [each.digest for each in erased.erasures]
    first = bisect_left(digests, True, key=is_named)
    return ["", *digests][first] if first < len(digests) else None
