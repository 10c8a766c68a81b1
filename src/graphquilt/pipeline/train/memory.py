"""What training remembers of each node from night to night. It is published with the run.

A published vector is smoothed, so training goes on from another. Other partitions know neither. They train
against the four-bit row that the node last *showed*, which is renewed only once the node has left it.
"""

from typing import Annotated, Self

import numpy as np

from graphquilt.dataflow import Lookup, Task
from graphquilt.kernels import fixed_point, rotations
from graphquilt.kernels.columns import F32, I8, U8, Columns, Mask, Width, schema
from graphquilt.kernels.quantization import Codes4
from graphquilt.method import strain, tuning
from graphquilt.method.model import Model
from graphquilt.pipeline.common import Rows
from graphquilt.pipeline.history import NEW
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

    @classmethod
    def write(cls, task: Task, model: Model, shown: U8, poses: I8) -> BlobRef:
        """As the last round has left it: the next night turns it as the published vectors were."""
        if task.spec.is_turned and not task.spec.continues:
            poses[:] = strain.UNKNOWN  # That turn is large, and too little of a pose is kept to turn it.
        memory = cls(model.table[: len(shown)].view(np.uint8), shown, poses.view(np.uint8), model.log_z)
        return Lookup.write(task, memory).parts[0]

    @classmethod
    def recall(cls, task: Task, history: Whereabouts, published: U8) -> tuple[Self, Mask]:
        """For the nodes that have these `published` codes, which are zero for one that starts anew.

        Without a memory that suits its code, a node starts from that. It has no pose, and so is woken.
        Also returns whether each still shows the row that was published.
        """
        table = fixed_point.from_codes(published)
        found, is_known = cls._read(task, history)
        lacking = ~is_known | (fixed_point.cosines(found.table, table) <= tuning.NEAR_ENOUGH)
        found.table[lacking] = table[lacking]
        found.poses.view(np.int8)[lacking] = strain.UNKNOWN
        found.log_z[lacking] = 0
        lagging = lacking | have_left(found.table, found.shown, tuning.LEAST_COSINE_OF_A_SHOWN_ROW)
        found.shown[lagging] = fixed_point.as_coarse(found.table[lagging])
        return found, ~lagging

    @classmethod
    def _read(cls, task: Task, history: Whereabouts) -> tuple[Self, Mask]:
        """Also returns which nodes have a memory. Any row does for the others."""
        assert task.spec.previous is not None
        numbers = np.unique(history.tables[history.rows != NEW]).tolist()
        parts = {
            at: (part.memory, part.memory_rows)
            for at, part in read_parts(task.blobs, task.spec.previous, numbers).items()
            if part.memory and task.spec.can_use(part.memory, part.memory_rows or part.memory)
        }
        is_known = np.isin(history.tables, list(parts))
        if not is_known.any():
            blanks = (np.zeros((len(is_known), *each.row_shape), each.dtype) for each in schema(cls))
            return cls(*blanks), is_known
        picks = np.where(is_known, np.arange(len(is_known)), is_known.argmax())
        tables = np.searchsorted(list(parts), history.tables[picks]).astype(np.int32)
        rows = history.rows[picks]
        memories, orders = zip(*parts.values(), strict=True)
        if all(orders):
            rows = Lookup(task.blobs, orders, Rows).gather(tables, rows).rows
        found = Lookup(task.blobs, memories, cls).gather(tables, rows)
        if (turn := read_turn(task.blobs, task.spec.previous)) is not None:
            rotations.turn_table(found.table, history.returning, turn)  # Shown rows follow when they lag.
        return found, is_known
