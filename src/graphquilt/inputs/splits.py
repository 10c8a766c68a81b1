"""A snapshot, and the splits in which tasks read it."""

from dataclasses import dataclass

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from graphquilt.settings import Frozen
from graphquilt.storage.blobs import BlobRef, Blobs


class Snapshot(Frozen):
    """An input graph, fixed. Small whatever the graph: the list of files and splits is in a blob."""

    source: str
    fingerprint: str
    """A hash of the files' names, sizes and checksums."""
    edge_rows: int
    node_rows: int
    splits: int
    listing: BlobRef


@dataclass(frozen=True)
class Rows:
    """Checked rows of one file. Nothing in them is null."""

    file: str
    ends: tuple[tuple[str, pa.DictionaryArray, pa.Array], ...]
    """(name of the id column, types, ids): source and target for edges, a single one for listed nodes.
    Ids are int64 or large_string."""
    relations: pa.DictionaryArray | None
    """None for listed nodes."""
    weights: NDArray[np.float32] | None
    """Finite and not negative; None if the file has none."""


def read_split(blobs: Blobs, snapshot: Snapshot, index: int) -> list[Rows]:
    """Raises `BadInputError`, naming the file and the column, for anything unusable or changed."""
    raise NotImplementedError
