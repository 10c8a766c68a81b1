"""Putting together each partition's subgraph: its own nodes, their arcs, and its anchors."""

from collections.abc import Sequence
from typing import Annotated

import numpy as np

from graphquilt.dataflow import Facts, Lookup, Outputs, Shuffle, Task, step
from graphquilt.kernels.columns import F32, I32, I64, Columns, Ragged, RaggedBy
from graphquilt.kernels.grouping import inverse, renumber, take
from graphquilt.method.negatives import Population
from graphquilt.method.subgraph import Anchors
from graphquilt.pipeline.common import (
    Adjacency,
    FrameVectors,
    Graph,
    Links,
    Nodes,
    Owners,
    Rows,
    ShardSize,
)
from graphquilt.pipeline.cut.assignment import Members, Probes
from graphquilt.pipeline.frame.anchors import choose_anchors
from graphquilt.pipeline.graph_sample import GraphSample
from graphquilt.pipeline.held import HeldNodes
from graphquilt.pipeline.pack.members import Held, joined_members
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


@step("pack", per="partition", checkpoint=True)
def pack(
    task: Task,
    sent: Shuffle[Members],
    frame: Lookup[FrameVectors],
    offered: Lookup[Nodes],
    links: Lookup[Links] | None,
    sizes: Sequence[ShardSize],
    held: HeldNodes | None = None,
    whereabouts: Whereabouts | None = None,
    adjacency: Adjacency | None = None,
    owners: Owners | None = None,
) -> Packed:
    """Put together the partition's nodes and arcs, and its anchors with their frame vectors."""
    kept = Held.nothing()
    if held and whereabouts and adjacency and owners:
        kept = Held(held.handles, whereabouts, adjacency.arcs, owners.partitions == task.index)
    nodes, arcs, whereabouts = joined_members(task, sent.rows, kept)
    own = nodes[: arcs.nodes]
    heads = arcs.heads
    sample = GraphSample.draw(task, offered, sizes)
    subgraph, anchors, sample = choose_anchors(nodes, arcs, sample, frame, links, sizes)
    in_order, new_rows = renumber(subgraph, np.concatenate([nodes, sample.landmarks, sample.others]))
    cut_arcs = int(np.count_nonzero(heads >= len(own)))
    enquiries, enquired = _enquire(in_order, arcs.counts() * task.spec.continues, len(sizes))
    return Packed(
        graph=Graph(
            lengths=arcs.counts(), heads=take(new_rows, heads), weights=arcs.weights, handles=in_order
        ),
        anchors=anchors,
        sample=NodeSample(new_rows[len(nodes) :], sample.represents(sizes)),
        enquiries=enquiries,
        enquired=enquired,
        whereabouts=whereabouts,
        probes=Probes.of(nodes, arcs),
        size=PartitionSize(subgraph_rows=len(subgraph), arcs=len(heads), cut_arcs=cut_arcs),
    )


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
