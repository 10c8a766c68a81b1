"""The part of the plan that leads from the landmarks' links to the frame, in one task or in pieces."""

from graphquilt.dataflow import joined, own, total
from graphquilt.dataflow.tasks import RunSpec
from graphquilt.method.diffusion import BLURS, DIFFUSIONS
from graphquilt.method.partitioning import LANDMARK_VOTES
from graphquilt.pipeline.frame import Frame, Linked, distribute_frame, make_frame
from graphquilt.pipeline.frame_pieces import Round, blur, diffuse, place_newcomers, send_links, start_piece
from graphquilt.pipeline.frame_seeds import (
    bisect_region,
    fit_regions,
    receive_seeds,
    send_to_regions,
    settle_seeds,
    vote_on_seeds,
)
from graphquilt.pipeline.index import NodeCounts
from graphquilt.pipeline.layout import layout


def embed_landmarks(spec: RunSpec, linked: Linked, counts: NodeCounts) -> Frame:
    return _in_one_task(linked, counts) if layout(spec).pieces == 1 else _in_pieces(spec, linked, counts)


def _in_one_task(linked: Linked, counts: NodeCounts) -> Frame:
    framed = make_frame(linked.links, linked.nodes, linked.last_night, counts)
    return distribute_frame(framed.vectors, framed.seeds)


def _in_pieces(spec: RunSpec, linked: Linked, counts: NodeCounts) -> Frame:
    """The same work, with an exchange between the pieces for each round."""
    sent = send_links(linked.links, linked.nodes)
    nodes = own(sent.nodes)
    started = start_piece(nodes, sent.own, sent.incoming, linked.links, linked.last_night)
    piece, agreement = started.piece, None
    frame: Round = started
    if spec.continues:
        frame = placed = place_newcomers(nodes, piece, own(frame.vectors), frame.coarse)
        agreement = total(placed.agreement)
    else:
        for turn in range(2, DIFFUSIONS + 1):
            frame = diffuse(turn, piece, own(frame.vectors), frame.coarse)

    blurred = frame
    for _ in range(BLURS):
        blurred = blur(piece, own(blurred.vectors), blurred.coarse)

    regions = fit_regions(sent.nodes, blurred.vectors, agreement, counts)
    grouped = send_to_regions(nodes, own(blurred.vectors), regions)
    bids = receive_seeds(bisect_region(grouped.points, regions), grouped.order)
    ballot = vote_on_seeds(1, nodes, piece, bids, None, None)
    for turn in range(2, LANDMARK_VOTES + 1):
        ballot = vote_on_seeds(turn, nodes, piece, ballot.bids, joined(ballot.sample), ballot.last_prices)
    return Frame(frame.vectors, settle_seeds(own(ballot.bids), joined(ballot.sample), ballot.last_prices))
