"""Finding the files whose folders are named for erased nodes, as in seller=ann/. Their names are private."""

import re
from collections.abc import Iterable

import pyarrow as pa

from graphquilt.inputs.erased import Erased
from graphquilt.inputs.files import SourceFile
from graphquilt.inputs.found import FoundTable
from graphquilt.inputs.schema import ENDS, partition_keys
from graphquilt.storage.blobs import Blobs

_INTEGER = re.compile(r"\s*([+-]?\d{1,19})(\.0*)?\s*")


def named_for(files: Iterable[tuple[FoundTable, SourceFile]], erased: Erased, blobs: Blobs) -> set[int]:
    """The places of those that may be: only their rows tell the id's type."""
    places, ids = list[int](), list[str]()
    for at, (table, source) in enumerate(files if erased else ()):
        constants = source.constants or partition_keys(source.name, table.settings)
        for end in ENDS[source.holds]:
            if (value := constants.get(table.settings.columns.get(end) or end)) is not None:
                integer = _INTEGER.fullmatch(str(value))
                spellings = {str(value), str(int(integer[1])) if integer else str(value)}
                places += [at] * len(spellings)
                ids += spellings
    texts = pa.array(ids, pa.large_string())
    return {
        places[at] for kind in erased.types if ids for at in erased.among(kind, texts, blobs).nonzero()[0]
    }
