"""Putting together each partition's subgraph: its own nodes, a halo around them, and its anchors."""

from collections.abc import Sequence
from typing import Annotated, NamedTuple

import numpy as np

from graphquilt.dataflow import Facts, Lookup, Outputs, Shuffle, Task, step
from graphquilt.kernels.columns import F32, I32, I64, Columns, Mask, Ragged, Width
from graphquilt.kernels.grouping import distinct, inverse, renumber, take
from graphquilt.kernels.quantization import Codes8
from graphquilt.method import gate, handles, tuning
from graphquilt.method.arcs import count_arcs_in
from graphquilt.method.landmarks import LINKS, others_of
from graphquilt.method.negatives import Population
from graphquilt.pipeline.common import (
    Graph,
    Links,
    Nodes,
    Rows,
    ShardSize,
    Vectors,
    is_landmark,
    look_up,
    look_up_landmarks,
)
from graphquilt.pipeline.cut.assignment import Members
from graphquilt.pipeline.graph_sample import GraphSample
from graphquilt.pipeline.history import last_codes
from graphquilt.pipeline.wanted import ask, number_rows


class PackedAnchors(Columns):
    """What `method.subgraph.Anchors` describes, with the vectors as codes."""

    rows: I32
    frame: Codes8
    held_out: Mask
    is_global: Mask
    linked_rows: I32
    links: Annotated[I64, Width(LINKS)]


class NodeSample(Columns):
    """The rows that stand for the whole graph, from which global negatives are drawn."""

    rows: I32
    represents: F32

    def population(self, graph: Graph) -> Population:
        return Population.of(graph.handles, self.rows, self.represents)


class Enquiries(Columns):
    """What a partition tells a shard, in a single row, and what it asks of it."""

    first_rows: I64
    """The row at which the shard's nodes begin in the partition."""
    lengths: I64
    gaps: Ragged[I32]
    """The shard's nodes that the partition has arcs to but does not own, as in `Wanted`."""


class PartitionSize(Facts):
    subgraph_rows: int
    """The own nodes, the halo and the anchors are so many of the first rows of the graph."""
    halo: int
    arcs: int
    cut_arcs: int


class Packed(Outputs):
    graph: Graph
    anchors: PackedAnchors
    sample: NodeSample
    last_night: Vectors
    """Of the partition's own nodes, with zeros for changed ones. It is empty on a fresh night."""
    enquiries: Shuffle[Enquiries]
    enquired: Rows
    """The rows of the nodes that were asked about, in the order in which the answers will come."""
    size: PartitionSize


@step("pack", per="partition")
def pack(
    task: Task,
    sent: Shuffle[Members],
    frame: Lookup[Vectors],
    offered: Lookup[Nodes],
    links: Lookup[Links],
    sizes: Sequence[ShardSize],
) -> Packed:
    """Put together the partition's nodes and arcs, its halo, and its anchors with their frame vectors."""
    members = sent.rows
    own = sent.rows.handles
    nodes, heads = renumber(own, members.head_handles)
    sample = GraphSample.draw(task, offered, sizes)
    overlap = _choose_overlap(
        nodes=nodes, heads=heads, owned=len(own), global_anchors=sample.landmarks, links=links, sizes=sizes
    )
    subgraph, _ = renumber(own, np.concatenate(overlap))

    sample = sample._replace(landmarks=overlap.global_anchors)
    in_order, new_rows = renumber(subgraph, np.concatenate([nodes, sample.landmarks, sample.others]))

    returning = slice(len(own) if task.spec.continues else 0)
    last_night = last_codes(task, members.last_shards[returning], members.last_rows[returning])
    cut_arcs = int(np.count_nonzero(heads >= len(own)))
    enquiries, enquired = _enquire(in_order, sent.bounds)
    return Packed(
        graph=Graph(
            lengths=members.lengths, heads=take(new_rows, heads), weights=members.weights, handles=in_order
        ),
        anchors=_pack_anchors(task, subgraph, overlap, frame, links, sizes),
        sample=NodeSample(new_rows[len(nodes) :], sample.represents(sizes)),
        last_night=Vectors(last_night),
        enquiries=enquiries,
        enquired=enquired,
        size=PartitionSize(
            subgraph_rows=len(subgraph), halo=len(overlap.halo), arcs=len(heads), cut_arcs=cut_arcs
        ),
    )


def _enquire(nodes: I64, bounds_by_shard: I64) -> tuple[Shuffle[Enquiries], Rows]:
    """Ask where the nodes of the partition's graph are that other partitions own."""
    shards = len(bounds_by_shard) - 1
    owned = bounds_by_shard[-1]
    outside, places = number_rows(nodes[:0], nodes[owned:], shards)
    wanted = ask(outside, shards)
    enquiries = Enquiries(
        first_rows=bounds_by_shard[:-1], lengths=np.diff(wanted.bounds), gaps=wanted.rows.gaps
    )
    return Shuffle(enquiries, np.arange(shards + 1)), Rows(np.int32(owned) + inverse(places))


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


def _pack_anchors(
    task: Task,
    subgraph: I64,
    overlap: _Overlap,
    frame: Lookup[Vectors],
    links: Lookup[Links],
    sizes: Sequence[ShardSize],
) -> PackedAnchors:
    rows = np.flatnonzero(is_landmark(subgraph, sizes)).astype(np.int32)
    anchors = subgraph[rows]
    held_out = np.isin(anchors, overlap.held_out)
    linked = held_out | (task.spec.settings.start == "random")
    return PackedAnchors(
        rows=rows,
        frame=look_up_landmarks(frame, anchors, sizes).codes,
        held_out=held_out,
        is_global=np.isin(anchors, overlap.global_anchors),
        linked_rows=rows[linked],
        links=look_up(links, anchors[linked]).links,
    )


def _choose_overlap(
    nodes: I64,
    heads: I32,
    owned: int,
    global_anchors: I64,
    links: Lookup[Links],
    sizes: Sequence[ShardSize],
) -> _Overlap:
    room = int(owned * tuning.HALO_PER_NODE)
    arcs_in = count_arcs_in(heads, len(nodes))
    landmark = is_landmark(nodes, sizes)
    outside = np.arange(len(nodes)) >= owned
    boundary = nodes[_highest(arcs_in, outside & landmark, max(room, tuning.FEWEST_BOUNDARY_ANCHORS))]
    halo = nodes[_highest(arcs_in, outside & ~landmark & (arcs_in > 1), room)]

    # The partition's own landmarks test it best, so they come first.
    own_landmarks = nodes[_highest(arcs_in, ~outside & landmark, owned)]
    ranked = np.concatenate([own_landmarks, boundary, global_anchors])
    first_mentions, _ = distinct(ranked)
    candidates = gate.candidates_to_hold_out(ranked[first_mentions])
    their_links = look_up(links, candidates).links
    is_link = their_links != 0
    is_common = gate.is_common(others_of(their_links), sum(size.nodes for size in sizes))
    # If an anchor has no neighbours but common ones, it occurs with other landmarks only by chance.
    has_other_neighbours = (is_link & is_common).sum(axis=1) < handles.degrees(candidates)
    informative = (is_link & ~is_common).sum(axis=1) * has_other_neighbours
    chosen = gate.choose_held_out(candidates, informative)
    held_out = candidates[chosen]
    context = others_of(their_links[chosen][is_link[chosen]])
    return _Overlap(
        global_anchors=global_anchors[~np.isin(global_anchors, held_out)],
        boundary_anchors=boundary,
        halo=halo,
        held_out=held_out,
        context=context,
    )


def _highest(scores: I32 | I64, eligible: Mask, count: int) -> I64:
    """Up to `count` eligible rows, by falling score. NumPy sorts 16-bit integers in linear time."""
    rows = np.flatnonzero(eligible)
    capped = np.minimum(scores[rows], 32_000).astype(np.int16)
    return rows[np.argsort(-capped, kind="stable")[:count]]
