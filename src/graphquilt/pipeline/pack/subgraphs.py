"""Putting together each partition's subgraph: its own nodes, their arcs, and its anchors."""

from collections.abc import Sequence
from typing import Annotated, NamedTuple, Self

import numpy as np

from graphquilt.dataflow import Facts, Lookup, Outputs, Shuffle, Task, step
from graphquilt.kernels.columns import F32, I32, I64, Columns, Ragged, RaggedBy
from graphquilt.kernels.grouping import bounds_of, group, inverse, renumber, take
from graphquilt.method.arcs import Arcs, count_arcs_in
from graphquilt.method.negatives import Population
from graphquilt.method.subgraph import Anchors
from graphquilt.pipeline.common import (
    FrameVectors,
    Graph,
    Links,
    Rows,
    ShardSize,
    is_landmark,
)
from graphquilt.pipeline.cut.assignment import Members, Probes
from graphquilt.pipeline.frame.anchors import choose_anchors
from graphquilt.pipeline.graph_sample import Drawn, GraphSample
from graphquilt.pipeline.returning import Whereabouts
from graphquilt.pipeline.wanted import ask, number_rows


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
    member_counts: I64
    member_gaps: Annotated[I32, RaggedBy("member_counts")]
    """The shard's nodes that the partition owns, as in `Wanted`."""
    arc_counts: Annotated[I64, RaggedBy("member_counts")]
    """How many arcs each is trained on. Only a continued run needs them."""
    lengths: I64
    gaps: Ragged[I32]
    """The shard's nodes that the partition has arcs to but does not own, likewise."""


class PartitionSize(Facts):
    subgraph_rows: int
    """The own nodes and the anchors are so many of the first rows of the graph."""
    arcs: int
    cut_arcs: int


class Packed(Outputs):
    graph: Graph
    anchors: Anchors
    sample: NodeSample
    enquiries: Shuffle[Enquiries]
    enquired: Rows
    """The rows of the nodes that were asked about, in the order in which the answers will come."""
    whereabouts: Whereabouts
    probes: Probes
    size: PartitionSize


class Share(NamedTuple):
    """Some of a partition's members, in order of shard and rank, with heads that are `rows` of their own."""

    members: I64
    whereabouts: Whereabouts
    arcs: Arcs
    rows: I64
    arcs_in: I32

    @classmethod
    def of(cls, members: I64, whereabouts: Whereabouts, arcs: Arcs, rows: I64) -> Self:
        return cls(members, whereabouts, arcs, rows, count_arcs_in(arcs.heads, len(rows)))

    @classmethod
    def received(cls, sent: Members, shards: int) -> Self:
        """This uses them up, and joins the slices of each giant."""
        members, places = number_rows(sent.handles[:0], sent.handles, shards)
        rows, heads = number_rows(members[:0], sent.pop("head_handles"), shards)
        order, bounds = group(places, len(members))
        arcs = Arcs(bounds_of(sent.lengths), heads, sent.pop("weights")).of_nodes(order)
        whereabouts = Whereabouts.concatenated([sent]).take(order[bounds[:-1]])
        return cls.of(members, whereabouts, arcs._replace(bounds=arcs.bounds[bounds]), rows)


@step("pack", per="partition", checkpoint=True)
def pack(
    task: Task,
    sent: Shuffle[Members],
    frame: Lookup[FrameVectors],
    drawn: Drawn,
    links: Lookup[Links] | None,
    sizes: Sequence[ShardSize],
) -> Packed:
    """Put together the partition's nodes and arcs, and its anchors with their frame vectors."""
    return packed(task, [Share.received(sent.rows, len(sizes))], frame, drawn, links, sizes)


def packed(
    task: Task,
    shares: Sequence[Share],
    frame: Lookup[FrameVectors],
    drawn: Drawn,
    links: Lookup[Links] | None,
    sizes: Sequence[ShardSize],
) -> Packed:
    def numbered(first: I64, others: list[I64]) -> tuple[I64, list[I32]]:
        nodes, rows = number_rows(first, np.concatenate(others), len(sizes))
        return nodes, np.split(rows, np.cumsum([len(each) for each in others[:-1]], dtype=np.int64))

    own, places = numbered(np.empty(0, np.int64), [each.members for each in shares])
    sample = GraphSample.received(task, drawn, sizes)
    nearby, arcs_in = _with_landmarks(own, shares, sizes)
    subgraph, anchors, sample = choose_anchors(nearby, arcs_in, len(own), sample, frame, links, sizes)
    ends = [each.rows[np.flatnonzero(each.arcs_in)] for each in shares]
    nodes, heads = numbered(subgraph, ends)
    nodes, sampled = renumber(nodes, np.append(sample.landmarks, sample.others))
    arcs = _joined_arcs(shares, places, heads, len(own))
    cut_arcs = int(np.count_nonzero(arcs.heads >= len(own)))
    enquiries, enquired = _enquire(nodes, arcs.counts() * task.spec.continues, len(sizes))
    whereabouts = Whereabouts.concatenated([each.whereabouts for each in shares])
    return Packed(
        graph=Graph(lengths=arcs.counts(), heads=arcs.heads, weights=arcs.weights, handles=nodes),
        anchors=anchors,
        sample=NodeSample(sampled, sample.represents(sizes)),
        enquiries=enquiries,
        enquired=enquired,
        whereabouts=whereabouts.take(inverse(np.concatenate(places))),
        probes=Probes.of(nodes, arcs),
        size=PartitionSize(subgraph_rows=len(subgraph), arcs=len(arcs.heads), cut_arcs=cut_arcs),
    )


def _with_landmarks(own: I64, shares: Sequence[Share], sizes: Sequence[ShardSize]) -> tuple[I64, I64]:
    """The members and the other landmarks that they lead to, and how many arcs lead to each landmark."""
    chosen = [(each, np.flatnonzero(is_landmark(each.rows, sizes) & (each.arcs_in > 0))) for each in shares]
    nodes, rows = number_rows(own, np.concatenate([each.rows[at] for each, at in chosen]), len(sizes))
    counts = np.concatenate([each.arcs_in[at] for each, at in chosen])
    return nodes, np.bincount(rows, counts, len(nodes)).astype(np.int64)


def _joined_arcs(shares: Sequence[Share], places: Sequence[I32], heads: Sequence[I32], owned: int) -> Arcs:
    """Each share's members have these `places`, and those of its rows that arcs lead to are these `heads`."""
    joined = None
    for share, its_places, its_heads in zip(shares, places, heads, strict=True):
        new_rows, counts = np.zeros(len(share.rows), np.int32), np.zeros(owned, np.int64)
        new_rows[np.flatnonzero(share.arcs_in)], counts[its_places] = its_heads, share.arcs.counts()
        arcs = Arcs(bounds_of(counts), take(new_rows, share.arcs.heads), share.arcs.weights)
        joined = joined.joined(arcs) if joined else arcs
    assert joined
    return joined


def _enquire(nodes: I64, arc_counts: I64, shards: int) -> tuple[Shuffle[Enquiries], Rows]:
    """Name the partition's own nodes, and ask where the others of its graph are."""
    owned = len(arc_counts)
    own = ask(nodes[:owned], shards)
    outside, places = number_rows(nodes[:0], nodes[owned:], shards)
    wanted = ask(outside, shards)
    enquiries = Enquiries(
        own.bounds[:-1],
        np.diff(own.bounds),
        own.rows.gaps,
        arc_counts,
        np.diff(wanted.bounds),
        wanted.rows.gaps,
    )
    return Shuffle(enquiries, np.arange(shards + 1)), Rows(np.int32(owned) + inverse(places))
