"""The vectors of the landmarks.

The landmarks are linked, and then diffused in *pieces*, of which a small graph has only one. A piece is the
landmarks of a run of shards, so it is a random sample of them all, and most of its links lead to other
pieces. In each round it gathers the vectors at their far ends, in four bits a number.
"""

from collections.abc import Sequence

import numpy as np

from graphquilt.dataflow import Facts, Lookup, Outputs, Refused, Shuffle, Task, step
from graphquilt.kernels import fixed_point, quantization
from graphquilt.kernels.columns import F32, I8, I32, I64, Columns, Mask
from graphquilt.kernels.grouping import bounds_of, ranges, take
from graphquilt.kernels.linalg import unit
from graphquilt.kernels.quantization import Codes8
from graphquilt.kernels.randomness import derive, random_vectors
from graphquilt.method import diffusion, handles, landmarks, tuning
from graphquilt.method.arcs import Arcs
from graphquilt.pipeline.common import (
    CoarseVectors,
    FrameVectors,
    Graph,
    Links,
    Nodes,
    ShardSize,
    is_landmark,
    locate,
    locate_landmarks,
    look_up,
)
from graphquilt.pipeline.history import History
from graphquilt.pipeline.layout import layout
from graphquilt.settings import USUAL_ALIGNMENT_LIMIT


class Cooccurrences(Columns):
    """Pairs of landmarks that were seen in one neighbourhood."""

    ranks: I32
    """Of the first landmark, in the shard that receives the pair."""
    other_handles: I64
    counts: I32

    @classmethod
    def of(cls, task: Task, nodes: I64, arcs: Arcs, sizes: Sequence[ShardSize]) -> "Shuffle[Cooccurrences]":
        """From the arcs of one shard."""
        chosen = is_landmark(nodes, sizes)
        to_landmarks = arcs.where(take(chosen, arcs.heads))
        pairs = landmarks.cooccurrences(
            to_landmarks.bounds,
            to_landmarks.heads,
            is_landmark=chosen,
            most=tuning.MOST_COOCCURRENCES // len(sizes) + 1,
            seed=derive(task.spec.settings.seed, "companions", task.index),
        )
        ones, others, counts = pairs.T
        shards, ranks = locate(handles.numbers(nodes[ones]), len(sizes))
        return Shuffle.by(cls(ranks, nodes[others], counts), shards, len(sizes))


class LastNight(Columns):
    codes: Codes8
    """These are zero for a new landmark."""
    changed: I32
    """A mask, in a whole word because the rows of a table must be."""


class Linked(Outputs):
    links: Lookup[Links]
    last_night: Lookup[LastNight]
    """Of the landmarks. It is empty unless the run continues another."""


@step("frame", per="shard")
def link(
    task: Task, pairs: Shuffle[Cooccurrences], before: Lookup[FrameVectors], history: History, size: ShardSize
) -> Linked:
    """Link each of the shard's landmarks to the landmarks that it occurs with most often."""
    seen = pairs.rows
    links = landmarks.strongest_links(
        ranks=seen.ranks, others=seen.other_handles, counts=seen.counts, landmarks=size.landmarks
    )
    codes = before.read().codes
    last_night = LastNight(codes, history.changed[: len(codes)].astype(np.int32))
    return Linked(Lookup.write(task, Links(links)), Lookup.write(task, last_night))


class Piece(Graph):
    """The links of a piece's landmarks, as arcs."""

    parts: I32
    """With `rows_there`, this says where each row is in a lookup that has a part for each piece."""
    rows_there: I32

    def table(self, vectors: Lookup[CoarseVectors]) -> I8:
        """The vectors of all the rows."""
        return fixed_point.from_coarse(vectors.gather(self.parts, self.rows_there).codes)


class Round(Outputs):
    """The vectors of a piece's landmarks after a round."""

    vectors: Lookup[FrameVectors]
    coarse: Lookup[CoarseVectors]


def _write_round(task: Task, piece: Piece, vectors: F32) -> Round:
    codes = quantization.encode(vectors)
    seals = landmarks.seals_of(piece.handles[: len(codes)], quantization.decode(codes))
    return Round(
        vectors=Lookup.write(task, FrameVectors(codes, seals)),
        coarse=Lookup.write(task, CoarseVectors(quantization.coarsen(vectors))),
    )


def _diffuse(task: Task, turn: int, piece: Piece, table: I8) -> Round | Refused:
    """The gate judges a partition against the frame, so the frame itself is judged here, as it is written."""
    for _ in range(2):  # The fault may pass, and there may be no other machine to ask.
        written = _write_round(task, piece, diffusion.diffuse(turn, piece.arcs, table))
        error = diffusion.error_of_round(piece.arcs, table, quantization.decode(written.vectors.read().codes))
        if error <= USUAL_ALIGNMENT_LIMIT:
            return written
    reason = (
        f"the frame does not follow the landmarks' links: in round {turn}, the error of piece {task.index} "
        f"was {error:.2f}, and the threshold is {USUAL_ALIGNMENT_LIMIT}"
    )
    return Refused(Facts(), reason)


class Agreement(Facts):
    """How well last night's vectors suit tonight's links: see `diffusion.agreement`."""

    votes: int
    lead: int


class Newcomers(Columns):
    is_new: Mask
    """For each of a piece's landmarks, whether it is given a place tonight."""


class Started(Round):
    newcomers: Newcomers
    piece: Piece
    nodes: Lookup[Nodes]
    agreement: Agreement


@step("frame", per="piece")
def start_piece(
    task: Task, links: Lookup[Links], offered: Lookup[Nodes], last_night: Lookup[LastNight]
) -> Started | Refused:
    """Turn the piece's links into arcs, and start from last night's vectors or with one round of diffusion.

    That round needs no exchange, because any task can make any landmark's random vector.
    """
    shape = layout(task.spec)
    piece_of_shard = np.arange(shape.shards) * shape.pieces // shape.shards
    counts = np.where(piece_of_shard == task.index, links.lengths, 0)
    bounds = bounds_of(counts)
    ranks = ranges(np.zeros_like(counts), counts)
    own = offered.gather_grouped(bounds, ranks)
    nodes, arcs = landmarks.link_graph(own.handles, links.gather_grouped(bounds, ranks).links)
    parts, rows_there = locate_landmarks(nodes, links.lengths, shape.pieces)
    piece = Piece(
        lengths=arcs.counts(),
        heads=arcs.heads,
        weights=arcs.weights,
        handles=nodes,
        parts=parts,
        rows_there=rows_there,
    )

    seed = derive(task.spec.settings.seed, "frame")
    written: Round | Refused
    if task.spec.continues:
        before = look_up(last_night, nodes)
        table = fixed_point.table_of(unit(quantization.decode(before.codes)))
        is_new = diffusion.newcomers(arcs, table, before.changed[: arcs.nodes] > 0)
        written = _write_round(task, piece, diffusion.place_newcomers(arcs, table, nodes, is_new, seed))
        votes = diffusion.agreement(arcs, table, nodes)
    else:
        table = fixed_point.table_of(unit(random_vectors(seed, handles.numbers(nodes))))
        written = _diffuse(task, 1, piece, table)
        is_new = np.ones(arcs.nodes, np.bool_)
        votes = np.empty(0, np.float32)
    if isinstance(written, Refused):
        return written
    return Started(
        vectors=written.vectors,
        coarse=written.coarse,
        newcomers=Newcomers(is_new),
        piece=piece,
        nodes=Lookup.write(task, own),
        agreement=Agreement(votes=int(np.count_nonzero(votes)), lead=int(votes.sum())),
    )


@step("frame", per="piece")
def diffuse(task: Task, turn: int, piece: Piece, last: Lookup[CoarseVectors]) -> Round | Refused:
    """Mix each landmark's vector with those that it is linked to."""
    return _diffuse(task, turn, piece, piece.table(last))


@step("frame", per="piece")
def settle(
    task: Task, piece: Piece, newcomers: Newcomers, first: Lookup[FrameVectors], last: Lookup[CoarseVectors]
) -> Round:
    """Mix each new landmark's vector with those that it is linked to. The others keep their `first` ones."""
    vectors = quantization.decode(first.read().codes)
    return _write_round(
        task, piece, diffusion.settle_newcomers(piece.arcs, piece.table(last), vectors, newcomers.is_new)
    )


@step("frame", per="piece")
def blur(task: Task, piece: Piece, last: Lookup[CoarseVectors]) -> Round:
    """Blur the frame, so that the bisection follows its coarse structure."""
    return _write_round(task, piece, diffusion.blur(piece.arcs, piece.table(last), piece.handles))
