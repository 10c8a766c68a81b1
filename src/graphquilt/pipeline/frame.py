"""The frame stage: embed the small graph of landmarks once. Its vectors are the common space."""

from collections.abc import Sequence
from typing import Annotated

import numpy as np

from graphquilt.dataflow import Facts, Outputs, Replan, Shuffle, Table, Task, step
from graphquilt.kernels import fixed_point
from graphquilt.kernels.columns import I8, I32, I64, Columns, Width
from graphquilt.kernels.grouping import bounds_of
from graphquilt.kernels.quantization import Codes8
from graphquilt.kernels.randomness import derive
from graphquilt.method import diffusion, handles, landmarks, partitioning
from graphquilt.method.arcs import Arcs
from graphquilt.pipeline.common import Links, Nodes, ShardSize, Vectors, landmark_counts
from graphquilt.pipeline.history import NEW, History, last_codes, last_run
from graphquilt.pipeline.index import Cooccurrences
from graphquilt.pipeline.layout import layout

_SAMPLED_NODES = 65_536
"""Of all the nodes that are not landmarks, so many are offered to partitions as global negatives."""
_LEAST_AGREEMENT = 0.2
"""If last night's vectors agree less than this with tonight's links, the run starts afresh."""
_MOST_NEW_NODES = 0.1
"""If more than this share of the nodes is new, the graph is cut anew and trained in full."""


class Landmarks(Columns):
    handles: I64
    links: Annotated[I64, Width(landmarks.LINKS)]
    last_night: Codes8
    """Empty if the run continues no other, and zero for a new node."""

    def graph(self, sizes: Sequence[ShardSize]) -> Arcs:
        """The links as arcs. This record must hold the landmarks of every shard."""
        return landmarks.link_graph(self.links, self.handles, bounds_of(landmark_counts(sizes)))


class Newcomers(Facts):
    nodes: int
    new: int


class Linked(Outputs):
    links: Table[Links]
    landmarks: Landmarks
    newcomers: Newcomers


@step("frame", per="shard")
def link(task: Task, pairs: Shuffle[Cooccurrences], own: Nodes, history: History, size: ShardSize) -> Linked:
    """Link each of the shard's landmarks to the landmarks that it occurs with most often."""
    links = landmarks.strongest_links(pairs.rows.ranks, pairs.rows.other_handles, size.landmarks)
    returning = slice(size.landmarks if task.spec.continues else 0)
    last_night = last_codes(task, history.partitions[returning], history.partition_rows[returning])
    return Linked(
        links=Table.write(task, Links(links)),
        landmarks=Landmarks(own.handles[: size.landmarks], links, last_night),
        newcomers=Newcomers(nodes=size.nodes, new=int((history.partitions == NEW).sum())),
    )


class Start(Facts):
    same_cut: bool
    """Whether the nodes start in last night's partitions."""


class Owners(Columns):
    partitions: I32


class Framed(Outputs):
    vectors: Shuffle[Vectors]
    """For each shard, the frame vectors of its landmarks."""
    seeds: Shuffle[Owners]
    """For each shard, a first partition for each of its landmarks."""
    start: Start


@step("frame", per="run", threaded=True)
def make_frame(
    task: Task, every: Landmarks, sizes: Sequence[ShardSize], newcomers: Newcomers
) -> Framed | Replan:
    """Embed the landmarks, or leave them where they were last night, and divide them among the partitions."""
    arcs, numbers = every.graph(sizes), handles.numbers(every.handles)
    seed, same_cut = derive(task.spec.settings.seed, "frame"), False
    if task.spec.continues:
        table = diffusion.last_nights_table(every.last_night, task.threads)
        agreement = diffusion.agreement(arcs, table, handles.types(every.handles))
        mostly_returning = newcomers.new <= _MOST_NEW_NODES * newcomers.nodes
        if revised := _reconsider(task, agreement, mostly_returning):
            return revised
        diffusion.place_newcomers(arcs, table, numbers, seed)
        same_cut = mostly_returning and len(last_run(task).partitions) == layout(task.spec).partitions
    else:
        table = diffusion.fresh_frame(arcs, numbers, seed, task.threads)
    seeds = np.zeros(len(numbers), np.int32) if same_cut else _divide(task, every.handles, arcs, table)
    by_shard = bounds_of(landmark_counts(sizes))
    vectors = Shuffle(Vectors(fixed_point.as_codes(table)), by_shard)
    return Framed(vectors, Shuffle(Owners(seeds), by_shard), Start(same_cut=same_cut))


def _reconsider(task: Task, agreement: float, mostly_returning: bool) -> Replan | None:
    """Ask for another plan if a brief night's training from last night's vectors would not do."""
    # Equal ids do not prove that this is the same graph, so last night's vectors must suit tonight's links.
    if agreement <= _LEAST_AGREEMENT:
        continuation, reason = "none", "last night's vectors do not suit this graph"
    elif not mostly_returning:
        continuation, reason = "full", f"over {_MOST_NEW_NODES:.0%} of its nodes are new"
    elif last_run(task).temperature is None:
        continuation, reason = "full", "last night's vectors were trained by an older method"
    else:
        return None
    revised = task.spec.model_copy(update={"continuation": continuation})
    return None if revised == task.spec else Replan(revised, reason)


def _divide(task: Task, nodes: I64, arcs: Arcs, table: I8) -> I32:
    seed, partitions = derive(task.spec.settings.seed, "seeds"), layout(task.spec).partitions
    types = handles.types(nodes)
    links = partitioning.tie_types_together(arcs, types)
    regions = diffusion.regions(links, table, types, task.threads)
    return partitioning.divide_landmarks(links, regions, handles.degrees(nodes), partitions, seed)


class Frame(Outputs):
    vectors: Table[Vectors]
    nodes: Table[Nodes]
    """Each shard's landmarks, and after them a random sample of its other nodes."""


@step("frame", per="shard")
def distribute_frame(task: Task, sent: Shuffle[Vectors], own: Nodes) -> Frame:
    """Write the shard's part of the frame. Every partition reads the frame, so it must lie on many disks."""
    sample = Nodes(own.handles[: len(sent.rows.codes) + -(-_SAMPLED_NODES // layout(task.spec).shards)])
    return Frame(vectors=Table.write(task, sent.rows), nodes=Table.write(task, sample))
