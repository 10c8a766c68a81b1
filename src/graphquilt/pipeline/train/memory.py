"""What training remembers of each node from night to night. It is published with the run.

A published vector is smoothed, so training goes on from another. Other partitions know neither. They train
against the four-bit row that the node last *showed*, which is renewed only once the node has left it.
"""

from typing import Annotated, Self

import numpy as np

from graphquilt.dataflow import Lookup, Shuffle, Task
from graphquilt.kernels import fixed_point, rotations
from graphquilt.kernels.columns import F32, I8, I32, I64, U8, Columns, Mask, Width, schema
from graphquilt.kernels.grouping import paired, renumber
from graphquilt.kernels.quantization import Codes4, Codes8
from graphquilt.method import strain, tuning
from graphquilt.method.model import Model
from graphquilt.pipeline.common import Rows
from graphquilt.pipeline.history import NEW, last_codes
from graphquilt.pipeline.returning import Whereabouts
from graphquilt.published.format import read_parts, read_turn
from graphquilt.settings import DIMENSION
from graphquilt.storage.blobs import BlobRef


def have_left(table: I8, shown: U8, least_cosine: float) -> Mask:
    return fixed_point.cosines(table, fixed_point.from_coarse(shown)) < least_cosine


class Memory(Columns):
    vectors: Annotated[U8, Width(DIMENSION)]
    shown: Codes4
    poses: Annotated[U8, Width(strain.WIDTH)]
    """As hard training last left them: see `method.strain`. These and the vectors are signed."""
    log_z: F32

    @property
    def table(self) -> I8:
        return self.vectors.view(np.int8)

    def still_shows(self, codes: U8, but_for: Mask) -> bool:
        """Whether the nodes that have a vector show these rows."""
        others = (codes.view(np.int64) != self.shown.view(np.int64)).any(axis=1) & ~but_for
        return not fixed_point.has_vector(self.table[others]).any()

    @classmethod
    def write(cls, task: Task, model: Model, shown: U8, poses: I8) -> BlobRef:
        """As the last round has left it: the next night turns it as the published vectors were."""
        if task.spec.is_turned and not task.spec.continues:
            poses[:] = strain.UNKNOWN  # That turn is large, and too little of a pose is kept to turn it.
        memory = cls(model.table[: len(shown)].view(np.uint8), shown, poses.view(np.uint8), model.log_z)
        return Lookup.write(task, memory).parts[0]


class Recollection(Memory):
    """All that last night's run has of some nodes."""

    published: Codes8
    is_known: Mask
    """Whether each has a memory. Any row does for the others."""

    @classmethod
    def read(cls, task: Task, tables: I32, rows: I32) -> Self:
        """From these places of a `History`."""
        assert task.spec.previous is not None
        published, numbers = last_codes(task, tables, rows), np.unique(tables[rows != NEW]).tolist()
        parts = {
            at: (part.memory, part.memory_rows)
            for at, part in read_parts(task.blobs, task.spec.previous, numbers).items()
            if part.memory and task.spec.can_use(part.memory, part.memory_rows or part.memory)
        }
        is_known = np.isin(tables, list(parts)) & (rows != NEW)
        if not is_known.any():
            blanks = (np.zeros((len(rows), *each.row_shape), each.dtype) for each in schema(Memory))
            return cls(**vars(Memory(*blanks)), published=published, is_known=is_known)
        picks = np.where(is_known, np.arange(len(is_known)), is_known.argmax())
        tables, rows = np.searchsorted(list(parts), tables[picks]).astype(np.int32), rows[picks]
        memories, orders = zip(*parts.values(), strict=True)
        if all(orders):
            rows = Lookup(task.blobs, orders, Rows).gather(tables, rows).rows
        found = Lookup(task.blobs, memories, Memory).gather(tables, rows)
        return cls(**vars(found), published=published, is_known=is_known)

    def as_start(self, task: Task, history: Whereabouts) -> tuple[Memory, Mask]:
        """This uses it up. Also returns whether each node still shows the row that was published.

        Without a memory that suits its published code, a node starts from that, or from zeros if it is wiped.
        It has no pose, and so is woken.
        """
        assert task.spec.previous is not None
        if self.is_known.any() and (turn := read_turn(task.blobs, task.spec.previous)) is not None:
            rotations.turn_table(self.table, history.returning, turn)  # Shown rows follow when they lag.
        self.published[history.wiped] = 0
        table = fixed_point.from_codes(self.published)
        lacking = ~self.is_known | (fixed_point.cosines(self.table, table) <= tuning.NEAR_ENOUGH)
        self.table[lacking] = table[lacking]
        self.poses.view(np.int8)[lacking] = strain.UNKNOWN
        self.log_z[lacking] = 0
        lagging = lacking | have_left(self.table, self.shown, tuning.LEAST_COSINE_OF_A_SHOWN_ROW)
        self.shown[lagging] = fixed_point.as_coarse(self.table[lagging])
        return Memory(self.vectors, self.shown, self.poses, self.log_z), ~lagging


class Carried(Recollection):
    """What nodes take along from last night's partition, so that tonight's need not ask every store."""

    tables: I32
    rows: I32

    @classmethod
    def along(cls, task: Task, leaving: Whereabouts, bounds: I64) -> "Shuffle[Carried]":
        """For those that are in the task's own part. The `bounds` say to which partitions they go."""
        at = np.flatnonzero((leaving.tables == task.index) & (leaving.rows != NEW))
        tables, rows = leaving.tables[at], leaving.rows[at]
        carried = cls(**vars(Recollection.read(task, tables, rows)), tables=tables, rows=rows)
        return Shuffle(carried, at.searchsorted(bounds))

    def with_the_rest(self, task: Task, members: Whereabouts) -> Recollection:
        """Of all a partition's members, among which these are."""
        _, found = renumber(*(paired(each.tables.astype(np.int64), each.rows) for each in (self, members)))
        is_here = found < len(self.rows)
        everyone = Recollection.read(task, members.tables, np.where(is_here, np.int32(NEW), members.rows))
        for name, column in vars(everyone).items():
            column[is_here] = getattr(self, name)[found[is_here]]
        return everyone
