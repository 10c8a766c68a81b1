"""The frame stage: embed the small graph of landmarks once. Its vectors are the common space."""

from collections.abc import Sequence
from typing import Annotated

from graphquilt.dataflow import Outputs, Replan, Shuffle, Table, Task, step
from graphquilt.kernels import fixed_point
from graphquilt.kernels.columns import I8, I32, I64, Columns, Width
from graphquilt.kernels.grouping import bounds_of
from graphquilt.kernels.quantization import Codes8
from graphquilt.kernels.randomness import derive
from graphquilt.method import diffusion, handles, landmarks, partitioning
from graphquilt.method.arcs import Arcs
from graphquilt.pipeline.common import Links, Nodes, ShardSize, Vectors, landmark_counts
from graphquilt.pipeline.history import History, last_codes
from graphquilt.pipeline.index import Cooccurrences
from graphquilt.pipeline.layout import layout

_SAMPLED_NODES = 65_536
"""Of all the nodes that are not landmarks, so many are offered to partitions as global negatives."""
_LEAST_AGREEMENT = 0.2
"""If last night's vectors agree less than this with tonight's links, the run starts afresh."""


class Landmarks(Columns):
    handles: I64
    links: Annotated[I64, Width(landmarks.LINKS)]
    last_night: Codes8
    """Empty if the run continues no other, and zero for a new node."""

    def graph(self, sizes: Sequence[ShardSize]) -> Arcs:
        """The links as arcs. This record must hold the landmarks of every shard."""
        return landmarks.link_graph(self.links, self.handles, bounds_of(landmark_counts(sizes)))


class Linked(Outputs):
    links: Table[Links]
    landmarks: Landmarks


@step("frame", per="shard")
def link(task: Task, pairs: Shuffle[Cooccurrences], own: Nodes, history: History, size: ShardSize) -> Linked:
    """Link each of the shard's landmarks to the landmarks that it occurs with most often."""
    links = landmarks.strongest_links(pairs.rows.ranks, pairs.rows.other_handles, size.landmarks)
    returning = slice(size.landmarks if task.spec.continues else 0)
    last_night = last_codes(task, history.shards[returning], history.rows[returning])
    return Linked(
        links=Table.write(task, Links(links)),
        landmarks=Landmarks(own.handles[: size.landmarks], links, last_night),
    )


class Owners(Columns):
    partitions: I32


class Framed(Outputs):
    vectors: Shuffle[Vectors]
    """For each shard, the frame vectors of its landmarks."""
    seeds: Shuffle[Owners]
    """For each shard, a first partition for each of its landmarks."""


@step("frame", per="run", threaded=True)
def make_frame(task: Task, every: Landmarks, sizes: Sequence[ShardSize]) -> Framed | Replan:
    """Embed the landmarks, or leave them where they were last night, and divide them among the partitions."""
    arcs, numbers = every.graph(sizes), handles.numbers(every.handles)
    seed = derive(task.spec.settings.seed, "frame")
    if task.spec.continues:
        table = diffusion.last_nights_table(every.last_night, task.threads)
        # Equal ids do not prove that this is the same graph, so the vectors must suit tonight's links.
        if diffusion.agreement(arcs, table, handles.types(every.handles)) <= _LEAST_AGREEMENT:
            afresh = task.spec.model_copy(update={"continuation": "none"})
            return Replan(afresh, "last night's vectors do not suit this graph")
        diffusion.place_newcomers(arcs, table, numbers, seed)
    else:
        table = diffusion.fresh_frame(arcs, numbers, seed, task.threads)
    seeds = _divide(task, every.handles, arcs, table)
    by_shard = bounds_of(landmark_counts(sizes))
    vectors = Shuffle(Vectors(fixed_point.as_codes(table)), by_shard)
    return Framed(vectors, Shuffle(Owners(seeds), by_shard))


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
    seeds: Table[Owners]


@step("frame", per="shard")
def distribute_frame(task: Task, sent: Shuffle[Vectors], seeds: Shuffle[Owners], own: Nodes) -> Frame:
    """Write the shard's part of the frame. Every partition reads the frame, so it must lie on many disks."""
    sample = Nodes(own.handles[: len(sent.rows.codes) + -(-_SAMPLED_NODES // layout(task.spec).shards)])
    return Frame(Table.write(task, sent.rows), Table.write(task, sample), Table.write(task, seeds.rows))
