"""The vectors of the landmarks.

The landmarks are linked, and then diffused in *pieces*, of which a small graph has only one. A piece is the
landmarks of a run of shards, so it is a random sample of them all, and most of its links lead to other
pieces. In each round it gathers the vectors at their far ends, in four bits a number.
"""

import numpy as np

from graphquilt.dataflow import Facts, Lookup, Outputs, Shuffle, Task, step
from graphquilt.kernels import fixed_point, quantization
from graphquilt.kernels.columns import I8, I32, I64
from graphquilt.kernels.grouping import bounds_of, distinct, inverse, ranges
from graphquilt.kernels.randomness import derive
from graphquilt.method import diffusion, handles, landmarks, partitioning
from graphquilt.method.arcs import Arcs
from graphquilt.method.landmarks import LinkList
from graphquilt.pipeline.common import Adjacency, CoarseVectors, Links, Nodes, ShardSize, T, Vectors, locate
from graphquilt.pipeline.graph_sample import offer
from graphquilt.pipeline.history import NEW, History, last_codes
from graphquilt.pipeline.index.numbering import Cooccurrences
from graphquilt.pipeline.layout import layout

_MOST_LINKS_TO_A_HUB = 32_768
"""Every landmark may link to one hub, whose piece would then have to gather them all. It gets a sample."""


class Linked(Outputs):
    links: Lookup[Links]
    nodes: Lookup[Nodes]
    """Each shard's landmarks, and after them a random sample of its other nodes."""
    last_night: Lookup[Vectors]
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
        links=Lookup.write(task, Links(links)),
        nodes=offer(task, own, size),
        last_night=Lookup.write(task, Vectors(last_night)),
    )


def _read_piece(task: Task, by_shard: Lookup[T], counts: I64) -> T:
    """The rows of the landmarks of the task's piece. `counts` says how many landmarks each shard has."""
    pieces = np.arange(len(counts)) * layout(task.spec).pieces // len(counts)
    counts = np.where(pieces == task.index, counts, 0)
    return by_shard.gather_grouped(bounds_of(counts), ranges(np.zeros_like(counts), counts))


def rows_in_parts(positions: I64, starts: I64) -> tuple[I64, I32]:
    """What `Lookup.gather_grouped` takes, for ascending positions in parts that begin at these `starts`."""
    bounds = np.searchsorted(positions, starts)
    rows = positions - starts[:-1].repeat(np.diff(bounds))
    return bounds, rows.astype(np.int32)


def _positions(nodes: I64, counts: I64) -> I64:
    """Where the landmarks with these handles come among all the landmarks, shard after shard."""
    shards, ranks = locate(handles.numbers(nodes), len(counts))
    return bounds_of(counts).take(shards) + ranks


class Sent(Outputs):
    nodes: Lookup[Nodes]
    own: LinkList
    incoming: Shuffle[LinkList]
    """For each piece, the links to its landmarks from those of other pieces."""


@step("frame", per="piece")
def send_links(task: Task, links: Lookup[Links], nodes: Lookup[Nodes]) -> Sent:
    """Send each link to the piece at its far end, since a link pulls both ways."""
    shards = layout(task.spec).shards
    pieces = layout(task.spec).pieces

    def pieces_of(ends: I64) -> I32:
        their_shards, _ = locate(handles.numbers(ends), shards)
        return their_shards // np.int32(shards // pieces)

    known = _read_piece(task, nodes, links.lengths)
    own = LinkList.of(known.handles, _read_piece(task, links, links.lengths).links)
    leaving = own.take(np.flatnonzero(pieces_of(own.heads) != task.index))
    leaving = leaving.thinned(-(-_MOST_LINKS_TO_A_HUB // pieces))
    return Sent(Lookup.write(task, known), own, Shuffle.by(leaving, pieces_of(leaving.heads), pieces))


class Piece(Adjacency):
    """The arcs of a piece's landmarks."""

    types: I32
    """Of every row."""
    bounds: I64
    """With `rows_there`, this says where the neighbours are in a table with a part for each piece."""
    rows_there: I32

    def arcs_for_the_cut(self) -> Arcs:
        return partitioning.tie_types_together(self.arcs, self.types)

    def table(self, own: Lookup[Vectors], others: Lookup[CoarseVectors]) -> I8:
        """The vectors of all the rows."""
        table = fixed_point.empty_table(len(self.types))
        count = len(self.lengths)
        table[:count] = fixed_point.from_codes(own.read().codes)
        gathered = others.gather_grouped(self.bounds, self.rows_there)
        fixed_point.set_from_coarse(table, np.arange(count, len(table), dtype=np.int32), gathered.codes)
        return table


class Round(Outputs):
    """The vectors of a piece's landmarks after a round."""

    vectors: Lookup[Vectors]
    coarse: Lookup[CoarseVectors]


def _write_round(task: Task, table: I8) -> Round:
    coarse = quantization.coarsen(fixed_point.as_floats(table))
    return Round(
        vectors=Lookup.write(task, Vectors(fixed_point.as_codes(table))),
        coarse=Lookup.write(task, CoarseVectors(coarse)),
    )


class Started(Round):
    piece: Piece


@step("frame", per="piece", threaded=True)
def start_piece(
    task: Task,
    nodes: Lookup[Nodes],
    own: LinkList,
    incoming: Shuffle[LinkList],
    links: Lookup[Links],
    last_night: Lookup[Vectors],
) -> Started:
    """Turn the piece's links into arcs, and start from last night's vectors or with one round of diffusion.

    That round needs no exchange, because any task can make any landmark's random vector.
    """
    counts = links.lengths
    known, piece = _arrange(task, nodes.read().handles, own.joined(incoming.rows), counts)
    if task.spec.continues:
        codes = _read_piece(task, last_night, counts).codes
        table = diffusion.last_nights_table(codes, task.threads)
    else:
        seed = derive(task.spec.settings.seed, "frame")
        table = diffusion.random_table(handles.numbers(known), seed, task.threads)
        table = diffusion.diffuse(1, piece.arcs, table, task.threads)
    written = _write_round(task, table)
    return Started(written.vectors, written.coarse, piece)


def _arrange(task: Task, own: I64, links: LinkList, counts: I64) -> tuple[I64, Piece]:
    """The handles of all the piece's rows, and the piece. Its neighbours are put in order of position."""
    ends = np.concatenate([own, links.tails, links.heads])
    firsts, rows = distinct(ends)
    theirs = _positions(ends.take(firsts[len(own) :]), counts)
    by_position = np.argsort(theirs)
    order = np.concatenate([np.arange(len(own)), len(own) + by_position])
    known = ends.take(firsts.take(order))
    theirs = theirs.take(by_position)
    tails, heads = inverse(order).take(rows[len(own) :]).reshape(2, -1)
    arcs = landmarks.link_graph(tails=tails, heads=heads, counts=links.counts, known=known, nodes=len(own))

    starts = bounds_of(counts)[:: len(counts) // layout(task.spec).pieces]
    bounds, rows_there = rows_in_parts(theirs, starts)
    piece = Piece(
        lengths=arcs.counts(),
        heads=arcs.heads,
        weights=arcs.weights,
        types=handles.types(known),
        bounds=bounds,
        rows_there=rows_there,
    )
    return known, piece


@step("frame", per="piece", threaded=True)
def diffuse(
    task: Task, turn: int, piece: Piece, own: Lookup[Vectors], others: Lookup[CoarseVectors]
) -> Round:
    """Mix each landmark's vector with those that it is linked to."""
    table = diffusion.diffuse(turn, piece.arcs, piece.table(own, others), task.threads)
    return _write_round(task, table)


@step("frame", per="piece", threaded=True)
def blur(task: Task, piece: Piece, own: Lookup[Vectors], others: Lookup[CoarseVectors]) -> Round:
    """Blur the frame, so that the bisection follows its coarse structure."""
    table = diffusion.blur(piece.arcs_for_the_cut(), piece.table(own, others), piece.types, task.threads)
    return _write_round(task, table)


class Agreement(Facts):
    """How well last night's vectors suit tonight's links: see `diffusion.agreement`."""

    score: float


class Placed(Round):
    agreement: Agreement


@step("frame", per="piece")
def place_newcomers(
    task: Task, nodes: Lookup[Nodes], piece: Piece, own: Lookup[Vectors], others: Lookup[CoarseVectors]
) -> Placed:
    """Put each landmark that had no vector last night among its neighbours."""
    arcs = piece.arcs
    table = piece.table(own, others)
    agreement = Agreement(score=diffusion.agreement(arcs, table, piece.types))
    seed = derive(task.spec.settings.seed, "frame")
    diffusion.place_newcomers(arcs, table, handles.numbers(nodes.read().handles), seed)
    written = _write_round(task, table[: arcs.nodes])
    return Placed(written.vectors, written.coarse, agreement)
