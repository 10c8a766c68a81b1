"""What a refresh takes over of the nodes whose edges and their times are as they were.

Such a node keeps its popularity, and its query even if one of its latest targets has moved. If the refresh
shares the parts of its base, the node also keeps any row that it has there.
"""

from collections.abc import Sequence
from dataclasses import replace
from typing import Self

import numpy as np

from graphquilt.dataflow import Task
from graphquilt.errors import BlobLostError
from graphquilt.kernels.columns import I32, I64, Columns, Mask
from graphquilt.kernels.grouping import paired
from graphquilt.kernels.quantization import WIDTH_8, Codes8
from graphquilt.method.degrees import Degrees
from graphquilt.pipeline.history import History
from graphquilt.published.format import Part, gather_codes
from graphquilt.published.parts import read_part
from graphquilt.settings import Frozen
from graphquilt.storage.blobs import BlobRef, Sealed


class BasePart(Frozen):
    part: Part | None = None

    @property
    def blobs(self) -> list[BlobRef]:
        return [ref for name, ref in self.part or () if isinstance(ref, BlobRef) and name != "superseded"]

    def set_spare(self, task: Task) -> BlobRef | None:
        """Copy the part into scratch, so that its loss after training costs neither a partition nor a bit."""
        whole = [task.blobs.read_whole(ref).data for ref in self.blobs]
        return task.blobs.put_sections(task.space, whole, task.index) if whole else None

    def restore(self, task: Task, spare: BlobRef) -> None:
        """Put back those of the part's blobs that cannot be read.

        They keep their names, or the task's result would depend on which stores have answered it.
        """
        for section, ref in enumerate(self.blobs):
            try:
                task.blobs.read_whole(ref)
            except BlobLostError:
                [data] = task.blobs.read_sections([(spare, section)])
                task.blobs.put(Sealed(ref, data))


def require_present(task: Task, bases: Sequence[BasePart]) -> None:
    """The driver counts the copies of a run's own blobs, but knows nothing of those that it shares."""
    refs = [ref for base in bases for ref in base.blobs]
    for ref, copies in zip(refs, task.blobs.audit(refs, deep=False, quick=True), strict=True):
        if not copies:
            task.blobs.put(task.blobs.read_whole(ref))  # It may be only in a worker's cache.


def shared_parts(bases: Sequence[BasePart]) -> list[Part]:
    return [base.part for base in bases if base.part]


class Unchanged(Columns):
    """The columns differ in length. All are empty unless the run has a base."""

    members: I64
    is_shared: Mask
    rows: I32
    """Of those that are, in the partition's part of the base."""
    popularity: I64
    """For each of their relations."""
    queries: Codes8
    """Of those that are not shared."""

    @classmethod
    def of(cls, task: Task, parts: Sequence[Part], history: History, *, shares: bool) -> Self:
        """`parts` are the partition's in the previous run. No old node moves to another in a refresh."""
        members = np.flatnonzero(~history.renewed & bool(parts))
        rows = history.rows[members]
        places = (history.tables[members] != task.index).astype(np.int32)
        is_shared = shares & (places == 0)
        popularity = np.empty(0, np.int64)
        queries = np.empty((0, WIDTH_8), np.uint8)
        if nodes := [read_part(task.blobs, part) for part in parts]:
            listed = np.concatenate([paired(np.array(place), each.rows) for place, each in enumerate(nodes)])
            found = np.searchsorted(listed, paired(places.astype(np.int64), rows))
            popularity = Degrees.concatenated([each.popularity for each in nodes]).take(found).edge_counts
        if tables := [part.queries for part in parts if part.queries]:
            queries = gather_codes(task.blobs, tables, places[~is_shared], rows[~is_shared])
        return cls(members, is_shared, rows[is_shared], popularity, queries)

    def among(self, popularity: Degrees) -> Degrees:
        """That of all the members, with theirs put back."""
        is_unchanged = np.zeros(len(popularity.relation_counts), np.bool_)
        is_unchanged[self.members] = True
        counts = popularity.edge_counts.copy()
        counts[is_unchanged.repeat(popularity.relation_counts)] = self.popularity
        return replace(popularity, edge_counts=counts)
