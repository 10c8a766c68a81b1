"""Pack: write each partition whole, so that it can be trained without talking to anyone."""

from typing import NamedTuple

import numpy as np

from graphquilt.numerics import codes, handles
from graphquilt.numerics.arcs import Arcs
from graphquilt.numerics.chance import derive
from graphquilt.numerics.grouping import bounds_of, distinct
from graphquilt.numerics.kernel import F32, I64, Mask
from graphquilt.numerics.landmarks import LINKS, others_of
from graphquilt.numerics.patch import Anchors, Patch, faded
from graphquilt.pipeline import exchange, history
from graphquilt.pipeline.exchange import Neighbourhoods
from graphquilt.pipeline.index import is_landmark, landmark_counts
from graphquilt.pipeline.tasks import Result, Task

_STRANGERS = 2048
"""Sixteen for each dimension: they determine the rotation even if the partition touches no landmark."""
_FEWEST_TIED_ANCHORS = 2048
_GUESTS_PER_NODE = 0.25
"""For each owned node: so many tied anchors, and as many nodes of the halo."""
_JUDGES = 64
_ONE_JUDGE_IN = 6
_FEWEST_JUDGES = 8
"""Fewer, as in a graph of a few dozen nodes, would refuse sound partitions by chance."""
_LINKS_OF_A_GOOD_JUDGE = 4


class _Guests(NamedTuple):
    """Handles of the nodes that a partition trains without owning them; judges may be its own."""

    strangers: I64
    tied: I64
    halo: I64
    judges: I64
    witnesses: I64
    """The landmarks that the judges are linked to."""


def _most_tied(ties: I64, eligible: Mask, count: int) -> I64:
    """Up to `count` eligible rows, by falling ties. In 16 bits, because NumPy then sorts in linear time."""
    rows = np.flatnonzero(eligible)
    return rows[np.argsort(-np.minimum(ties[rows], 32_000).astype(np.int16), kind="stable")[:count]]


def _links_of(task: Task, landmarks: I64) -> I64:
    return exchange.look_up(task, "link.links", handles.numbers(landmarks)).view(np.int64)


def _strangers(task: Task) -> I64:
    """Landmarks are in the order of a hash, so a run of them is a fair sample, and lies in few shards."""
    counts, seed = landmark_counts(task), derive(task.spec.settings.seed, "strangers", task.index)
    bounds = bounds_of(counts)
    picks = (seed % bounds[-1] + np.arange(min(_STRANGERS, bounds[-1]))) % bounds[-1]
    shards = np.searchsorted(bounds, picks, side="right") - 1
    numbers = (picks - bounds[shards]) * len(counts) + shards
    return exchange.look_up(task, "spread.handles", numbers).view(np.int64)[:, 0]


def _invite(task: Task, graph: Neighbourhoods) -> _Guests:
    nodes, owned = graph.handles, graph.arcs.nodes
    ties, landmark = np.bincount(graph.arcs.heads, minlength=len(nodes)), is_landmark(task, nodes)
    outside, room = np.arange(len(nodes)) >= owned, int(owned * _GUESTS_PER_NODE)
    strangers = _strangers(task)
    tied = nodes[_most_tied(ties, outside & landmark, max(room, _FEWEST_TIED_ANCHORS))]
    halo = nodes[_most_tied(ties, outside & ~landmark & (ties > 1), room)]
    # The partition's own landmarks judge it best. Most are passed over, to stay informed anchors.
    ranked = np.concatenate([nodes[_most_tied(ties, ~outside & landmark, owned)], tied, strangers])
    candidates = ranked[distinct(ranked)[0]][_ONE_JUDGE_IN // 2 :: _ONE_JUDGE_IN][: 4 * _JUDGES]
    links = _links_of(task, candidates)
    # A link to a node that nearly everyone has, such as the middle of a star, cannot say where a judge is.
    everyone = task.total("number", "nodes")
    telling = (links != 0) & (handles.degrees(others_of(links)) < everyone / 4)
    standing = telling.sum(axis=1).clip(max=_LINKS_OF_A_GOOD_JUDGE)
    able = _most_tied(standing, standing > 0, _JUDGES if np.count_nonzero(standing) >= _FEWEST_JUDGES else 0)
    witnesses = others_of(links[able][links[able] != 0])
    return _Guests(strangers[~np.isin(strangers, candidates[able])], tied, halo, candidates[able], witnesses)


def pack(task: Task) -> Result:
    """For one partition: its nodes' arcs, its guests, and the frame vectors of its anchors."""
    received = exchange.receive(task, "deal.nodes")
    first_seats = bounds_of(received.counts())[:-1]
    own, past_partitions, past_seats = received.next(np.int64), received.next(), received.next()
    bounds, heads = bounds_of(received.next()), received.next(np.int64)
    graph = Neighbourhoods.of(own, heads, lambda rows, _: Arcs(bounds, rows, exchange.widen(received.next())))
    guests = _invite(task, graph)

    # The rows that are trained come first. The rest matter only to the stitch.
    trained = np.concatenate([own, *guests])
    trained = trained[distinct(trained)[0]]
    stored = Neighbourhoods.of(
        trained, graph.handles, lambda rows, _: graph.arcs._replace(heads=rows.take(graph.arcs.heads))
    )
    anchor_rows = np.flatnonzero(is_landmark(task, trained))
    anchors = trained[anchor_rows]
    judges, strangers = np.isin(anchors, guests.judges), np.isin(anchors, guests.strangers)
    uninformed = judges | (task.spec.settings.start == "random")
    frame = exchange.look_up(task, "spread.vectors", handles.numbers(anchors))
    links = anchor_rows[uninformed], _links_of(task, anchors[uninformed])
    continued = task.every["sketch"][0].facts["continued"]
    last_night = history.saved_codes(task, past_partitions, past_seats) if continued else frame[:0]
    roles = judges.view(np.uint8), strangers.view(np.uint8)
    return Result(
        blobs={
            "graph": stored.save(task),
            "anchors": exchange.save(task, anchor_rows, frame, *roles, *links, last_night),
            "seats": exchange.send(task, [(first_seats, np.arange(len(first_seats) + 1))]),
        },
        facts={
            "rows": len(trained),
            "halo": len(guests.halo),
            "arcs": len(heads),
            "cut": int((graph.arcs.heads >= len(own)).sum()),
        },
    )


def unpack(task: Task) -> tuple[Patch, F32 | None]:
    """The task's patch, and last night's vectors if the run continues from them."""
    nodes, arcs = Neighbourhoods.load(task, "pack.graph")
    stored, size = exchange.load(task, task.own_of("pack.anchors")), task.own["pack"].facts["rows"]
    anchors = Anchors(
        rows=stored.next(),
        frame=codes.decode(exchange.next_codes(stored)),
        judges=stored.next() > 0,
        strangers=stored.next() > 0,
        linked_rows=stored.next(),
        links=stored.next(np.int64).reshape(-1, LINKS),
    )
    last_night = codes.decode(exchange.next_codes(stored))
    if len(last_night):
        anchors, last_night = faded(anchors, last_night)
    patch = Patch(nodes[:size], arcs.where(arcs.heads < size), np.arange(arcs.nodes, dtype=np.int32), anchors)
    return patch, last_night if len(last_night) else None
