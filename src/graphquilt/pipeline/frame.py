"""The frame stage: embed the small graph of landmarks once. Its vectors are the common space.

A quick *sketch* of the frame seeds the cut, so that the frame can be trained while the cut goes on.
"""

from collections.abc import Sequence
from typing import Annotated

import numpy as np

from graphquilt.dataflow import Facts, Outputs, Shuffle, Table, Task, step
from graphquilt.kernels import quantization
from graphquilt.kernels.columns import I32, I64, U8, Columns, Width
from graphquilt.kernels.grouping import bounds_of
from graphquilt.kernels.quantization import Codes8
from graphquilt.kernels.randomness import derive
from graphquilt.method import handles, landmarks, partitioning, sketching
from graphquilt.method.arcs import Arcs
from graphquilt.pipeline.common import Links, Nodes, ShardSize, Vectors, landmark_counts
from graphquilt.pipeline.history import NEW, History, last_codes, last_run
from graphquilt.pipeline.index import Cooccurrences
from graphquilt.pipeline.layout import layout

_LEAST_AGREEMENT = 0.2
"""If last night's vectors agree less than this with tonight's links, the run starts afresh."""
_MOST_NEW_FOR_SAME_CUT = 0.1
"""If more than this share of the nodes is new, the graph is cut anew."""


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
    returning = slice(size.landmarks if task.spec.previous else 0)
    last_night = last_codes(task, history.partitions[returning], history.partition_rows[returning])
    return Linked(
        links=Table.write(task, Links(links)),
        landmarks=Landmarks(own.handles[: size.landmarks], links, last_night),
        newcomers=Newcomers(nodes=size.nodes, new=int((history.partitions == NEW).sum())),
    )


class Start(Facts):
    """How much of the previous run tonight's can build on."""

    agreement: float
    continued: bool
    """Whether the vectors start from last night's."""
    same_cut: bool
    """Whether the nodes start in last night's partitions."""


class Owners(Columns):
    partitions: I32


class Sketched(Outputs):
    vectors: Table[Vectors]
    seeds: Shuffle[Owners]
    """For each shard, a first partition for each of its landmarks."""
    start: Start


@step("frame", per="run", threaded=True)
def sketch(task: Task, every: Landmarks, sizes: Sequence[ShardSize], newcomers: Newcomers) -> Sketched:
    """Place the landmarks roughly, or where they were last night, and divide them among the partitions."""
    arcs, numbers, types = every.graph(sizes), handles.numbers(every.handles), handles.types(every.handles)
    seed = derive(task.spec.settings.seed, "sketch")
    # Equal ids do not prove that this is the same graph, so last night's vectors must suit tonight's links.
    agreement = sketching.agreement(arcs, every.last_night, types) if task.spec.previous else 0.0
    continued = agreement > _LEAST_AGREEMENT
    if continued:
        codes = sketching.place_newcomers(arcs, every.last_night, numbers, seed)
    else:
        codes = sketching.sketch(arcs, numbers, seed, task.threads)
    same_cut = (
        continued
        and len(last_run(task).partitions) == layout(task.spec).partitions
        and newcomers.new <= _MOST_NEW_FOR_SAME_CUT * newcomers.nodes
    )
    seeds = np.zeros(len(numbers), np.int32) if same_cut else _divide(task, every.handles, arcs, codes)
    return Sketched(
        vectors=Table.write(task, Vectors(codes)),
        seeds=Shuffle(Owners(seeds), bounds_of(landmark_counts(sizes))),
        start=Start(agreement=round(agreement, 3), continued=continued, same_cut=same_cut),
    )


def _divide(task: Task, nodes: I64, arcs: Arcs, codes: U8) -> I32:
    seed, partitions = derive(task.spec.settings.seed, "seeds"), layout(task.spec).partitions
    types = handles.types(nodes)
    links = partitioning.tie_types_together(arcs, types)
    regions = sketching.regions(links, codes, types, task.threads)
    return partitioning.divide_landmarks(links, regions, handles.degrees(nodes), partitions, seed)


@step("frame", per="run", threaded=True)
def train_frame(
    task: Task, every: Landmarks, sizes: Sequence[ShardSize], sketched: Table[Vectors], start: Start
) -> Shuffle[Vectors]:
    """Train the landmarks on their links, starting from the sketch, and send each shard its own."""
    new = quantization.are_zero(every.last_night) if start.continued else np.ones(len(every.handles), bool)
    vectors = quantization.decode(sketched.read().codes)
    seed = task.spec.settings.seed
    vectors = landmarks.train_frame(every.graph(sizes), every.handles, vectors, new, seed, task.threads)
    return Shuffle(Vectors(quantization.encode(vectors)), bounds_of(landmark_counts(sizes)))


class Frame(Outputs):
    vectors: Table[Vectors]
    nodes: Table[Nodes]


@step("frame", per="shard")
def distribute_frame(task: Task, trained: Shuffle[Vectors], own: Landmarks) -> Frame:
    """Write the shard's part of the frame. Every partition reads the frame, so it must lie on many disks."""
    return Frame(vectors=Table.write(task, trained.rows), nodes=Table.write(task, Nodes(own.handles)))
