"""What training remembers of each node from night to night. It is published with the run.

A published vector is smoothed, so training goes on from another. Other partitions know neither. They train
against the four-bit row that the node last *showed*, which is renewed only once the node has left it.
"""

from typing import Annotated, Self

import numpy as np

from graphquilt.dataflow import Lookup, Task
from graphquilt.kernels import fixed_point, quantization, rotations
from graphquilt.kernels.columns import F32, I8, I32, U8, Columns, Mask, Width, schema
from graphquilt.kernels.quantization import Codes4
from graphquilt.method import strain, tuning
from graphquilt.method.model import Model
from graphquilt.pipeline.history import NEW
from graphquilt.pipeline.returning import Whereabouts
from graphquilt.published.format import read_parts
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
    def of(cls, model: Model, shown: U8, poses: I8) -> Self:
        return cls(model.table[: len(shown)].view(np.uint8), shown, poses.view(np.uint8), model.log_z)

    @classmethod
    def recall(cls, task: Task, history: Whereabouts, published: U8) -> tuple[Self, Mask]:
        """For the nodes that have these `published` codes, which are zero for one that starts anew.

        Without a memory that suits its code, a node starts from that. It has no pose, and so is woken.
        Also returns whether each still shows the row that was published.
        """
        table = fixed_point.from_codes(published)
        assert task.spec.previous is not None
        numbers = np.unique(history.tables[history.rows != NEW]).tolist()
        parts = read_parts(task.blobs, task.spec.previous, numbers)
        refs = {
            at: part.memory for at, part in parts.items() if part.memory and task.spec.can_use(part.memory)
        }
        is_known = np.isin(history.tables, list(refs))
        if is_known.any():
            # Any row does for the others.
            picks = np.where(is_known, np.arange(len(table)), is_known.argmax())
            tables = np.searchsorted(list(refs), history.tables[picks]).astype(np.int32)
            found = Lookup(task.blobs, list(refs.values()), cls).gather(tables, history.rows[picks])
        else:
            found = cls(*(np.zeros((len(table), *each.row_shape), each.dtype) for each in schema(cls)))
        lacking = ~is_known | (fixed_point.cosines(found.table, table) <= tuning.NEAR_ENOUGH)
        found.table[lacking] = table[lacking]
        found.poses.view(np.int8)[lacking] = strain.UNKNOWN
        found.log_z[lacking] = 0
        lagging = lacking | have_left(found.table, found.shown, tuning.LEAST_COSINE_OF_A_SHOWN_ROW)
        found.shown[lagging] = fixed_point.as_coarse(found.table[lagging])
        return found, ~lagging

    def write(self, task: Task, order: I32, rotation: F32 | None, has_edges: Mask) -> BlobRef:
        """In this order, and turned as the published vectors were. Shown rows follow when they lag."""
        memory = self.take(order)
        if rotation is not None:
            rotations.turn_table(memory.table, has_edges[order], rotation)
            if not task.spec.continues:  # That turn is large, and too little of a pose is kept to turn it.
                memory.poses.view(np.int8)[:] = strain.UNKNOWN
        [part] = Lookup.write(task, memory).parts
        return part

    def codes(self) -> U8:
        """The vectors as eight-bit codes. A node without one has no direction."""
        codes = fixed_point.as_codes(self.table)
        quantization.parts(codes)[1][~fixed_point.has_vector(self.table)] = 0
        return codes
