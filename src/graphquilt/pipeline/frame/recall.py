"""What a shard needs of last night's vectors. It reads them together, since each read visits every part."""

from collections.abc import Sequence

import numpy as np

from graphquilt.dataflow import Lookup, Outputs, Task, step
from graphquilt.kernels import quantization
from graphquilt.kernels.keys import Keys
from graphquilt.method import handles, signatures, tuning
from graphquilt.method.landmarks import seals_of
from graphquilt.pipeline.common import FrameVectors, Nodes, ShardSize, Signed
from graphquilt.pipeline.graph_sample import Drawn
from graphquilt.pipeline.held import Flag, Flagged
from graphquilt.pipeline.history import NEW, History, last_codes
from graphquilt.pipeline.index.foresight import KnownEnds, NewRows
from graphquilt.pipeline.index.labels import Labels
from graphquilt.pipeline.returning import Returning, can_drift, evenly


class Recalled(Outputs):
    offered: Lookup[Nodes]
    """The shard's landmarks."""
    drawn: Drawn
    frame: Lookup[FrameVectors]
    """If the run continues another, last night's vectors of the landmarks. A kept cut needs no other frame.

    They are zero for a landmark of which last night says nothing. It is then trained like any new node.
    """
    for_turning: Returning
    """The shard's share of one fair sample of the whole graph, if tonight's vectors are to be turned back."""
    for_forecast: Returning
    """The drawn nodes, as they were before their newest edges. It is empty in a fresh run."""
    ends: KnownEnds
    """Of the new rows that are asked about, if last night trained them."""


@step("frame", per="shard")
def recall(
    task: Task,
    own: Flagged,
    keys: Keys,
    signed: Signed,
    history: History,
    sizes: Sequence[ShardSize],
    new: NewRows | None,
    labels: Labels,
) -> Recalled:
    """Lay out last night's vectors of the shard's landmarks and samples by tonight's numbers."""
    spec, shards, size = task.spec, len(sizes), sizes[task.index]
    nodes = handles.in_shard(own.handles, task.index, shards)
    landmarks = np.arange(size.landmarks * spec.continues)
    is_trained = ~signatures.are_untrained(signed.signatures)
    turning = np.flatnonzero(can_drift(history, is_trained) & spec.is_turned)
    turning = evenly(turning, -(-tuning.NODES_TO_TURN_BACK_BY // shards))
    drawn = np.flatnonzero(own.has(Flag.DRAWN) & spec.continues)
    hashes, ends = np.empty((2, 0), np.int64)
    if new:
        hashes = keys.hashes(list(labels.types))
        ends = np.flatnonzero(can_drift(history, np.isin(hashes, new.hashes)))

    ranks = np.concatenate([landmarks, turning, drawn, ends])
    rows = history.rows[ranks]
    # A landmark must not get the edges that it has lost, or reserved ones, from its place in the frame.
    is_misleading = (history.displaced if spec.keeps_cut else history.shrunken) | history.was_idle
    rows[landmarks[is_misleading[landmarks]]] = NEW
    codes = last_codes(task, history.tables[ranks], rows)
    frame, of_turning, of_drawn, of_ends = np.split(
        codes, np.cumsum([len(landmarks), len(turning), len(drawn)])
    )
    return Recalled(
        offered=Lookup.write(task, Nodes(nodes[: size.landmarks])),
        drawn=Drawn.from_shard(task, Nodes(nodes), sizes),
        frame=Lookup.write(task, FrameVectors(frame, seals_of(nodes[landmarks], quantization.decode(frame)))),
        for_turning=Returning(handles.numbers(nodes[turning]), of_turning),
        for_forecast=Returning(handles.numbers(nodes[drawn]), of_drawn),
        ends=KnownEnds(hashes[ends], of_ends),
    )
