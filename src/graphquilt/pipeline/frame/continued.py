"""The frame of a run that keeps last night's cut, which is last night's vectors of the landmarks."""

import numpy as np

from graphquilt.dataflow import Lookup, Outputs, Task, step
from graphquilt.kernels import quantization
from graphquilt.method.landmarks import seals_of
from graphquilt.pipeline.common import FrameVectors, Nodes, ShardSize
from graphquilt.pipeline.graph_sample import offer
from graphquilt.pipeline.history import NEW, History, last_codes


class LastFrame(Outputs):
    vectors: Lookup[FrameVectors]
    """They are zero for a landmark of which last night says nothing. It is then trained like any new node."""
    nodes: Lookup[Nodes]
    """The shard's landmarks, and after them a random sample of its other nodes."""


@step("frame", per="shard")
def keep_frame(task: Task, own: Nodes, history: History, size: ShardSize) -> LastFrame:
    """Lay out last night's vectors of the shard's landmarks by tonight's numbers."""
    landmarks = slice(size.landmarks)
    # A landmark must not get the edges that it has lost, or reserved ones, from its place in the frame.
    rows = np.where(history.displaced | history.was_idle, np.int32(NEW), history.rows)
    codes = last_codes(task, history.tables[landmarks], rows[landmarks])
    seals = seals_of(own.handles[landmarks], quantization.decode(codes))
    return LastFrame(Lookup.write(task, FrameVectors(codes, seals)), offer(task, own, size))
