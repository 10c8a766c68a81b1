"""Choosing a partition's anchors: its own landmarks, those that it borders on, and a sample of them all."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from graphquilt.dataflow import Lookup
from graphquilt.kernels.columns import F32, I64
from graphquilt.kernels.grouping import distinct, renumber
from graphquilt.kernels.quantization import decode, has_direction
from graphquilt.method import gate, handles, tuning
from graphquilt.method.landmarks import LINKS, others_of
from graphquilt.method.subgraph import Anchors
from graphquilt.pipeline.common import (
    FrameVectors,
    Links,
    ShardSize,
    count_nodes_with_edges,
    is_landmark,
    look_up,
    look_up_landmarks,
)
from graphquilt.pipeline.graph_sample import GraphSample


class Anchored(NamedTuple):
    handles: I64
    """Of the partition's own nodes, and then of its other anchors."""
    anchors: Anchors
    sample: GraphSample
    """Without the anchors that are held out."""


def choose_anchors(
    nodes: I64,
    arcs_in: I64,
    owned: int,
    sample: GraphSample,
    frame: Lookup[FrameVectors],
    links: Lookup[Links] | None,
    sizes: Sequence[ShardSize],
) -> Anchored:
    """`nodes` are the partition's own, and then the other landmarks that so many of its arcs lead to.

    Last night's frame has no `links`. The partition then holds out nodes of its own: see `starts`.
    """
    own_landmarks, boundary = _nearby_landmarks(nodes, arcs_in, owned, sizes)
    # The partition's own landmarks test it best, so they come first.
    nearby = np.concatenate([own_landmarks, boundary, sample.landmarks])
    held_out = nearby[:0]
    their_links = np.empty((0, LINKS), np.int64)
    if links:
        held_out, their_links = _candidates_to_hold_out(nearby, links)
    known = np.union1d(nearby, others_of(their_links[their_links != 0]))
    in_frame = look_up_landmarks(frame, known, sizes)
    if links:
        chosen = _hold_out(held_out, their_links, known, decode(in_frame.codes), sample, sizes)
        held_out = held_out[chosen]
        their_links = their_links[chosen]
    sample = sample._replace(landmarks=sample.landmarks[~np.isin(sample.landmarks, held_out)])

    context = others_of(their_links[their_links != 0])
    wanted = np.concatenate([own_landmarks, sample.landmarks, boundary, held_out, context])
    if not links:
        wanted = wanted[has_direction(in_frame.codes)[np.searchsorted(known, wanted)]]
    subgraph, rows = renumber(nodes[:owned], wanted)
    rows = np.unique(rows)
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
    return Anchored(subgraph, anchors, sample)


def _nearby_landmarks(nodes: I64, arcs_in: I64, owned: int, sizes: Sequence[ShardSize]) -> tuple[I64, I64]:
    """The partition's own landmarks, and those on its boundary. The most arcs lead to the first of each."""
    rows = np.flatnonzero(is_landmark(nodes, sizes))
    rows = rows[np.argsort(-arcs_in[rows], kind="stable")]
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
