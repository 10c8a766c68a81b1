"""Finding the nodes that a refresh need not publish again, since the part of its base has them as they are.

A node keeps its row there if its vector, base bias, degrees and popularity are the same. It then keeps its
query too, even if one of its latest targets has moved.
"""

from collections.abc import Sequence
from typing import Self

import numpy as np

from graphquilt.dataflow import Facts, Task, step
from graphquilt.errors import BlobLostError
from graphquilt.kernels.columns import F32, I32, I64, U8, Columns
from graphquilt.kernels.grouping import paired
from graphquilt.kernels.randomness import hashes
from graphquilt.method.degrees import Degrees
from graphquilt.pipeline.history import History, last_run
from graphquilt.pipeline.index.numbering import NodeCounts
from graphquilt.published.format import Part
from graphquilt.published.parts import read_part
from graphquilt.settings import Frozen
from graphquilt.storage.blobs import BlobRef, Sealed


class Erased(Facts):
    nodes: int


@step("index", per="run")
def count_erased(task: Task, counts: NodeCounts) -> Erased:
    """Count the nodes that have gone, or have lost all their edges.

    If there is one, nothing is shared, or its id and its vector would outlast the runs that had it.
    """
    changes = counts.changes
    gone = sum(kind.nodes for kind in last_run(task).types) - (changes.nodes - changes.new)
    return Erased(nodes=gone + changes.lost_all_edges)


class BasePart(Frozen):
    part: Part | None = None

    @property
    def _blobs(self) -> dict[str, BlobRef]:
        return {
            name: ref for name, ref in self.part or () if isinstance(ref, BlobRef) and name != "superseded"
        }

    def set_spare(self, task: Task) -> BlobRef | None:
        """Copy the part into scratch, so that its loss after training costs neither a partition nor a bit."""
        whole = [task.blobs.read_whole(ref).data for ref in self._blobs.values()]
        return task.blobs.put_sections(task.space, whole, task.index) if whole else None

    def restored(self, task: Task, spare: BlobRef) -> dict[str, BlobRef]:
        """This run's own copies of those of the part's blobs that can no longer be read."""
        restored = {}
        for section, (name, ref) in enumerate(self._blobs.items()):
            try:
                task.blobs.read_whole(ref)
            except BlobLostError:
                [data] = task.blobs.read_sections([(spare, section)])
                restored[name] = task.blobs.put(Sealed(ref._replace(space=task.space), data))
        return restored


def shared_parts(bases: Sequence[BasePart]) -> list[Part]:
    return [base.part for base in bases if base.part]


class Sharable(Columns):
    """Some members, and their rows in the partition's part of the base."""

    members: I64
    rows: I32
    checksums: I64
    """Of all that is published of them, but for their vectors."""

    @classmethod
    def of(cls, task: Task, part: Part | None, history: History) -> Self:
        """The members that the previous run still read from that part."""
        if part is None:
            return cls(np.empty(0, np.int64), np.empty(0, np.int32), np.empty(0, np.int64))
        nodes = read_part(task.blobs, part)
        members = np.flatnonzero(history.tables == task.index)
        rows = history.rows[members]
        checksums = _checksums(nodes.base_bias, nodes.degrees, nodes.popularity)
        return cls(members, rows, checksums[np.searchsorted(nodes.rows, rows)])

    def unchanged(
        self, last_codes: U8, codes: U8, base_bias: F32, degrees: Degrees, popularity: Degrees
    ) -> Self:
        """The arguments are for all the members."""
        is_same = (last_codes.view(np.int32) == codes.view(np.int32)).all(axis=1)[self.members]
        return self.where(
            is_same & (_checksums(base_bias, degrees, popularity)[self.members] == self.checksums)
        )


def _checksums(base_bias: F32, degrees: Degrees, popularity: Degrees) -> I64:
    mixed = hashes(0, hashes(0, paired(degrees.edge_counts, degrees.relations)) ^ popularity.edge_counts)
    return Degrees(degrees.relation_counts, degrees.relations, mixed).of() + base_bias.view(np.int32)
