"""The frame stage: embed the small graph of landmarks once. Its vectors are the common space.

This module links the landmarks, and embeds them in one task. `frame_pieces` and `frame_seeds` spread the same
work over many tasks, for a graph that has too many landmarks for one.
"""

import numpy as np

from graphquilt.dataflow import Outputs, Replan, Shuffle, Table, Task, step
from graphquilt.kernels import fixed_point
from graphquilt.kernels.columns import I8, I32, I64
from graphquilt.kernels.grouping import bounds_of, ranges
from graphquilt.kernels.randomness import derive
from graphquilt.method import diffusion, handles, landmarks, partitioning
from graphquilt.method.arcs import Arcs
from graphquilt.method.landmarks import LinkList
from graphquilt.pipeline.common import Links, Nodes, Owners, ShardSize, Vectors, locate
from graphquilt.pipeline.graph_sample import offer
from graphquilt.pipeline.history import NEW, History, last_codes
from graphquilt.pipeline.index import Cooccurrences, NodeCounts
from graphquilt.pipeline.layout import layout

_LEAST_AGREEMENT = 0.2
"""If last night's vectors agree less than this with tonight's links, the run starts afresh."""


class Linked(Outputs):
    links: Table[Links]
    nodes: Table[Nodes]
    """Each shard's landmarks, and after them a random sample of its other nodes."""
    last_night: Table[Vectors]
    """Of the landmarks, with zeros for new ones. It is empty unless the run continues another."""


@step("frame", per="shard")
def link(task: Task, pairs: Shuffle[Cooccurrences], own: Nodes, history: History, size: ShardSize) -> Linked:
    """Link each of the shard's landmarks to the landmarks that it occurs with most often."""
    links = landmarks.strongest_links(pairs.rows.ranks, pairs.rows.other_handles, size.landmarks)
    returning = slice(size.landmarks if task.spec.continues else 0)
    # A landmark that has lost its edges must not get them back from its place in the frame.
    rows = np.where(history.shrunken, np.int32(NEW), history.rows)
    last_night = last_codes(task, history.shards[returning], rows[returning])
    return Linked(
        links=Table.write(task, Links(links)),
        nodes=offer(task, own, size),
        last_night=Table.write(task, Vectors(last_night)),
    )


def rows_of_piece(task: Task, counts: I64) -> tuple[I64, I32]:
    """What `Table.gather_grouped` takes to fetch the landmarks of the task's piece from a table by shard.

    `counts` says how many landmarks each shard has.
    """
    pieces = np.arange(len(counts)) * layout(task.spec).pieces // len(counts)
    counts = np.where(pieces == task.index, counts, 0)
    return bounds_of(counts), ranges(np.zeros_like(counts), counts)


def positions(nodes: I64, counts: I64) -> I64:
    """Where the landmarks with these handles come among all the landmarks, shard after shard."""
    shards, ranks = locate(handles.numbers(nodes), len(counts))
    return bounds_of(counts).take(shards) + ranks


def replan_unless_suited(task: Task, agreement: float, counts: NodeCounts) -> Replan | None:
    """Equal ids do not prove that this is last night's graph. Its edges must, or else the vectors' fit."""
    if counts.changes.are_few or agreement > _LEAST_AGREEMENT:
        return None
    afresh = task.spec.model_copy(update={"continuation": "none"})
    return Replan(afresh, "last night's vectors do not suit this graph")


class Framed(Outputs):
    vectors: Shuffle[Vectors]
    seeds: Shuffle[Owners]


@step("frame", per="run", threaded=True)
def make_frame(
    task: Task, links: Table[Links], nodes: Table[Nodes], last_night: Table[Vectors], census: NodeCounts
) -> Framed | Replan:
    """Embed the landmarks, or leave them where they were last night, and divide them among the partitions."""
    counts = links.lengths
    every = nodes.gather_grouped(*rows_of_piece(task, counts)).handles
    arcs, numbers = _all_arcs(LinkList.of(every, links.read().links), every, counts), handles.numbers(every)
    seed = derive(task.spec.settings.seed, "frame")
    if task.spec.continues:
        table = diffusion.last_nights_table(last_night.read().codes, task.threads)
        if replan := replan_unless_suited(
            task, diffusion.agreement(arcs, table, handles.types(every)), census
        ):
            return replan
        diffusion.place_newcomers(arcs, table, numbers, seed)
    else:
        table = diffusion.random_table(numbers, seed, task.threads)
        for turn in range(1, diffusion.DIFFUSIONS + 1):
            table = diffusion.diffuse(turn, arcs, table, task.threads)
    vectors, seeds = Vectors(fixed_point.as_codes(table)), Owners(_divide(task, every, arcs, table))
    return Framed(Shuffle(vectors, bounds_of(counts)), Shuffle(seeds, bounds_of(counts)))


def _all_arcs(links: LinkList, nodes: I64, counts: I64) -> Arcs:
    tails, heads = (positions(ends, counts).astype(np.int32) for ends in (links.tails, links.heads))
    return landmarks.link_graph(tails, heads, links.counts, nodes, len(nodes))


def _divide(task: Task, nodes: I64, arcs: Arcs, table: I8) -> I32:
    seed, partitions = derive(task.spec.settings.seed, "seeds"), layout(task.spec).partitions
    types, work = handles.types(nodes), partitioning.work_of_landmarks(handles.degrees(nodes))
    links = partitioning.tie_types_together(arcs, types)
    for _ in range(diffusion.BLURS):
        table = diffusion.blur(links, table, types, task.threads)
    return partitioning.divide_landmarks(links, fixed_point.as_floats(table), work, partitions, seed)


class Frame(Outputs):
    """Both tables have a row for each landmark, which `look_up_landmarks` finds."""

    vectors: Table[Vectors]
    seeds: Table[Owners]
    """The partition in which each landmark starts."""


@step("frame", per="shard")
def distribute_frame(task: Task, vectors: Shuffle[Vectors], seeds: Shuffle[Owners]) -> Frame:
    """Write the shard's part of the frame. Every partition reads the frame, so it must lie on many disks."""
    return Frame(Table.write(task, vectors.rows), Table.write(task, seeds.rows))
