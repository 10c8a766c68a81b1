"""The pack stage: write each partition whole, so that it can be trained without talking to anyone."""

from collections.abc import Sequence
from typing import Annotated, NamedTuple

import numpy as np

from graphquilt.dataflow import Facts, Outputs, Shuffle, Table, Task, step
from graphquilt.kernels.columns import I32, I64, Columns, Mask, Width
from graphquilt.kernels.grouping import bounds_of, distinct, renumber
from graphquilt.kernels.quantization import Codes8
from graphquilt.kernels.randomness import derive
from graphquilt.method import handles
from graphquilt.method.landmarks import LINKS, others_of
from graphquilt.pipeline.common import (
    Graph,
    Links,
    Nodes,
    ShardSize,
    Vectors,
    is_landmark,
    landmark_counts,
    look_up,
)
from graphquilt.pipeline.cut import Members
from graphquilt.pipeline.frame import Start
from graphquilt.pipeline.history import last_codes

_GLOBAL_ANCHORS = 2048
"""Sixteen for each dimension, which determines the rotation even if the partition touches no landmark."""
_FEWEST_BOUNDARY_ANCHORS = 2048
_HALO_PER_NODE = 0.25
"""For each node that it owns, a partition takes so many nodes of the halo, and as many boundary anchors."""
_HELD_OUT = 64
_ONE_HELD_OUT_IN = 6
_FEWEST_HELD_OUT = 8
"""With fewer, as in a graph of a few dozen nodes, the gate would refuse sound partitions by chance."""
_ENOUGH_LINKS = 4
"""A held-out anchor with so many informative links is as good as any."""


class PackedAnchors(Columns):
    """What `method.subgraph.Anchors` describes, with the vectors as codes."""

    rows: I32
    frame: Codes8
    held_out: Mask
    is_global: Mask
    linked_rows: I32
    links: Annotated[I64, Width(LINKS)]
    last_night: Codes8
    """A row for each of the partition's own nodes if the run continues another, and otherwise empty."""


class FirstRows(Columns):
    rows: I64


class PartitionSize(Facts):
    trained_rows: int
    """So many of the first rows of the graph are trained. The rest matter only to the stitch."""
    halo: int
    arcs: int
    cut_arcs: int


class Packed(Outputs):
    graph: Graph
    anchors: PackedAnchors
    first_rows: Shuffle[FirstRows]
    """For each shard, the row at which its nodes begin in this partition."""
    size: PartitionSize


@step("pack", per="partition")
def pack(
    task: Task,
    sent: Shuffle[Members],
    frame: Table[Vectors],
    landmarks: Table[Nodes],
    links: Table[Links],
    sizes: Sequence[ShardSize],
    start: Start,
) -> Packed:
    """Put together the partition's nodes and arcs, its halo, and its anchors with their frame vectors."""
    members, own = sent.rows, sent.rows.handles
    nodes, heads = renumber(own, members.head_handles)
    overlap = _choose_overlap(nodes, heads, len(own), _global_anchors(task, landmarks, sizes), links, sizes)
    trained, _ = renumber(own, np.concatenate(overlap))
    in_order, new_rows = renumber(trained, nodes)

    rows = np.flatnonzero(is_landmark(trained, sizes)).astype(np.int32)
    anchors = trained[rows]
    held_out, frame_codes = np.isin(anchors, overlap.held_out), look_up(frame, anchors).codes
    linked = held_out | (task.spec.settings.start == "random")
    returning = slice(len(own) if start.continued else 0)
    return Packed(
        graph=Graph(in_order, members.lengths, new_rows.take(heads), members.weights),
        anchors=PackedAnchors(
            rows=rows,
            frame=frame_codes,
            held_out=held_out,
            is_global=np.isin(anchors, overlap.global_anchors),
            linked_rows=rows[linked],
            links=look_up(links, anchors[linked]).links,
            last_night=last_codes(task, members.last_partitions[returning], members.last_rows[returning]),
        ),
        first_rows=Shuffle(FirstRows(sent.bounds[:-1]), np.arange(len(sent.bounds))),
        size=PartitionSize(
            trained_rows=len(trained),
            halo=len(overlap.halo),
            arcs=len(heads),
            cut_arcs=int((heads >= len(own)).sum()),
        ),
    )


class _Overlap(NamedTuple):
    """The handles of the nodes that a partition trains beside its own."""

    global_anchors: I64
    boundary_anchors: I64
    """The landmarks of other partitions that most of its arcs lead to."""
    halo: I64
    held_out: I64
    """Held-out anchors. Some of these are the partition's own nodes."""
    context: I64
    """The landmarks that the held-out anchors are linked to."""


def _global_anchors(task: Task, landmarks: Table[Nodes], sizes: Sequence[ShardSize]) -> I64:
    """Landmarks are ranked by a hash, so a run of them is a fair sample, and it lies in few shards."""
    bounds, seed = bounds_of(landmark_counts(sizes)), derive(task.spec.settings.seed, "strangers", task.index)
    picks = (seed % bounds[-1] + np.arange(min(_GLOBAL_ANCHORS, bounds[-1]))) % bounds[-1]
    shards = np.searchsorted(bounds, picks, side="right") - 1
    return landmarks.gather(shards.astype(np.int32), (picks - bounds[shards]).astype(np.int32)).handles


def _choose_overlap(
    nodes: I64, heads: I32, owned: int, global_anchors: I64, links: Table[Links], sizes: Sequence[ShardSize]
) -> _Overlap:
    arcs_in, landmark = np.bincount(heads, minlength=len(nodes)), is_landmark(nodes, sizes)
    outside, room = np.arange(len(nodes)) >= owned, int(owned * _HALO_PER_NODE)
    boundary = nodes[_highest(arcs_in, outside & landmark, max(room, _FEWEST_BOUNDARY_ANCHORS))]
    halo = nodes[_highest(arcs_in, outside & ~landmark & (arcs_in > 1), room)]

    # The partition's own landmarks test it best. Most of them are passed over, since the fit needs them too.
    ranked = np.concatenate([nodes[_highest(arcs_in, ~outside & landmark, owned)], boundary, global_anchors])
    candidates = ranked[distinct(ranked)[0]][_ONE_HELD_OUT_IN // 2 :: _ONE_HELD_OUT_IN][: 4 * _HELD_OUT]
    their_links = look_up(links, candidates).links
    # A link to a node that nearly everyone has, such as the centre of a star, cannot place an anchor.
    everyone = sum(size.nodes for size in sizes)
    informative = (their_links != 0) & (handles.degrees(others_of(their_links)) < everyone / 4)
    merit = informative.sum(axis=1).clip(max=_ENOUGH_LINKS)
    chosen = _highest(merit, merit > 0, _HELD_OUT if np.count_nonzero(merit) >= _FEWEST_HELD_OUT else 0)
    held_out, context = candidates[chosen], others_of(their_links[chosen][their_links[chosen] != 0])
    return _Overlap(global_anchors[~np.isin(global_anchors, held_out)], boundary, halo, held_out, context)


def _highest(scores: I64, eligible: Mask, count: int) -> I64:
    """Up to `count` eligible rows, by falling score. NumPy sorts 16-bit integers in linear time."""
    rows = np.flatnonzero(eligible)
    return rows[np.argsort(-np.minimum(scores[rows], 32_000).astype(np.int16), kind="stable")[:count]]
