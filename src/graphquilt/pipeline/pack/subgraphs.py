"""Putting together each partition's subgraph: its own nodes, their arcs, and its anchors."""

from collections.abc import Sequence

import numpy as np

from graphquilt.dataflow import Facts, Lookup, Outputs, Shuffle, Task, step
from graphquilt.kernels.columns import F32, I32, I64, Columns, Ragged
from graphquilt.kernels.grouping import distinct, inverse, renumber, take
from graphquilt.kernels.quantization import decode
from graphquilt.method import gate, handles, tuning
from graphquilt.method.arcs import count_arcs_in
from graphquilt.method.landmarks import others_of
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
    count_nodes_with_edges,
    is_landmark,
    look_up,
    look_up_landmarks,
)
from graphquilt.pipeline.cut.assignment import Members, Probes
from graphquilt.pipeline.graph_sample import GraphSample
from graphquilt.pipeline.held import HeldNodes
from graphquilt.pipeline.pack.members import joined_members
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
    lengths: I64
    gaps: Ragged[I32]
    """The shard's nodes that the partition has arcs to but does not own, as in `Wanted`."""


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
    probes: Probes
    size: PartitionSize


@step("pack", per="partition")
def pack(
    task: Task,
    sent: Shuffle[Members],
    frame: Lookup[FrameVectors],
    offered: Lookup[Nodes],
    links: Lookup[Links],
    sizes: Sequence[ShardSize],
    held: HeldNodes | None = None,
    adjacency: Adjacency | None = None,
    owners: Owners | None = None,
) -> Packed:
    """Put together the partition's nodes and arcs, and its anchors with their frame vectors."""
    nodes, arcs = joined_members(task, sent.rows, held, adjacency, owners)
    own = nodes[: arcs.nodes]
    heads = arcs.heads
    sample = GraphSample.draw(task, offered, sizes)
    own_landmarks, boundary = _nearby_landmarks(nodes, heads, owned=len(own), sizes=sizes)
    # The partition's own landmarks test it best, so they come first.
    nearby = np.concatenate([own_landmarks, boundary, sample.landmarks])
    candidates, their_links = _candidates_to_hold_out(nearby, links)
    known = np.union1d(nearby, others_of(their_links[their_links != 0]))
    in_frame = look_up_landmarks(frame, known, sizes)
    chosen = _hold_out(candidates, their_links, known, decode(in_frame.codes), sample, sizes)
    held_out = candidates[chosen]
    their_links = their_links[chosen]
    sample = sample._replace(landmarks=sample.landmarks[~np.isin(sample.landmarks, held_out)])
    context = others_of(their_links[their_links != 0])
    subgraph, _ = renumber(own, np.concatenate([sample.landmarks, boundary, held_out, context]))
    in_order, new_rows = renumber(subgraph, np.concatenate([nodes, sample.landmarks, sample.others]))

    rows = np.flatnonzero(is_landmark(subgraph, sizes)).astype(np.int32)
    landmarks = subgraph[rows]
    is_held_out = np.isin(landmarks, held_out)
    in_frame = in_frame.take(np.searchsorted(known, landmarks))
    _, places = renumber(held_out, landmarks[is_held_out])
    anchors = Anchors(
        rows=rows,
        codes=in_frame.codes,
        seals=in_frame.seals,
        held_out=is_held_out,
        is_global=np.isin(landmarks, sample.landmarks),
        links=their_links[places],
    )
    cut_arcs = int(np.count_nonzero(heads >= len(own)))
    enquiries, enquired = _enquire(in_order, ask(own, len(sizes)).bounds)
    return Packed(
        graph=Graph(
            lengths=arcs.counts(), heads=take(new_rows, heads), weights=arcs.weights, handles=in_order
        ),
        anchors=anchors,
        sample=NodeSample(new_rows[len(nodes) :], sample.represents(sizes)),
        enquiries=enquiries,
        enquired=enquired,
        probes=Probes.of(nodes, arcs),
        size=PartitionSize(subgraph_rows=len(subgraph), arcs=len(heads), cut_arcs=cut_arcs),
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


def _nearby_landmarks(nodes: I64, heads: I32, owned: int, sizes: Sequence[ShardSize]) -> tuple[I64, I64]:
    """The partition's own landmarks, and those on its boundary. The most arcs lead to the first of each."""
    rows = np.flatnonzero(is_landmark(nodes, sizes))
    rows = rows[np.argsort(-count_arcs_in(heads, len(nodes))[rows], kind="stable")]
    room = max(int(owned * tuning.BOUNDARY_ANCHORS_PER_NODE), tuning.FEWEST_BOUNDARY_ANCHORS)
    return nodes[rows[rows < owned]], nodes[rows[rows >= owned][:room]]


def _candidates_to_hold_out(anchors: I64, links: Lookup[Links]) -> tuple[I64, I64]:
    """Their handles, and their links to the other landmarks. Earlier anchors are preferred."""
    first_mentions, _ = distinct(anchors)
    candidates = gate.candidates_to_hold_out(anchors[first_mentions])
    their_links = look_up(links, candidates).links
    return candidates, their_links * ~np.isin(others_of(their_links), candidates)


def _hold_out(
    candidates: I64, links: I64, known: I64, frame: F32, sample: GraphSample, sizes: Sequence[ShardSize]
) -> I64:
    """The places of the candidates to hold out. `frame` has the vectors of the `known` landmarks."""
    is_link = links != 0
    is_common = gate.is_common(others_of(links), count_nodes_with_edges(sizes))
    # If an anchor has no neighbours but common ones, it occurs with other landmarks only by chance.
    has_other_neighbours = (is_link & is_common).sum(axis=1) < handles.degrees(candidates)
    rows = np.searchsorted(known, candidates)
    everywhere = frame[np.searchsorted(known, sample.landmarks)]
    is_fair = has_other_neighbours & gate.can_be_placed(rows, links, known, frame, everywhere)
    return gate.choose_held_out(candidates, (is_link & ~is_common).sum(axis=1) * is_fair)
