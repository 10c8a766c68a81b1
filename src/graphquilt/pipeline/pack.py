"""Pack: write each partition whole, so that it can be trained without talking to anyone."""

import numpy as np

from graphquilt.numerics import codes, handles
from graphquilt.numerics.arcs import Arcs
from graphquilt.numerics.chance import derive, hashes
from graphquilt.numerics.grouping import bounds_of, distinct, inverse
from graphquilt.numerics.kernel import F32, I32, I64, Mask
from graphquilt.numerics.landmarks import LINKS
from graphquilt.numerics.patch import Anchors, Patch
from graphquilt.pipeline import exchange, history
from graphquilt.pipeline.exchange import Neighbourhoods
from graphquilt.pipeline.index import is_landmark, landmark_counts
from graphquilt.pipeline.tasks import Result, Task
from graphquilt.tune import T

_STRANGERS = int(T("strangers", 2048))
_FEWEST_TIED = 2048
_MOST_JUDGES = 128
_FEWEST_JUDGES = 32


def _most_tied(ties: I64, eligible: Mask, count: int) -> I32:
    rows = np.flatnonzero(eligible).astype(np.int32)
    return rows[np.argsort(-np.minimum(ties[rows], 32_000).astype(np.int16), kind="stable")[:count]]


def _strangers(task: Task) -> I64:
    """The numbers of landmarks drawn evenly from the whole frame."""
    counts = landmark_counts(task)
    bounds = bounds_of(counts)
    picks = np.unique(
        hashes(derive(task.spec.settings.seed, "strangers", task.index), np.arange(_STRANGERS)) % bounds[-1]
    )
    shards = np.searchsorted(bounds, picks, side="right") - 1
    return (picks - bounds[shards]) * len(counts) + shards


def _choose_judges(rows: I32, ties: I64, links: I64, known: I64, owned: int) -> Mask:
    """Anchors that have enough context here to find their place. The partition's own come first."""
    present = np.isin(links >> 8, known[rows]) & (links != 0)
    able = present.sum(axis=1) >= np.maximum((links != 0).sum(axis=1) // 4, 4)
    candidates = np.flatnonzero(able)[np.lexsort((-ties[rows[able]], rows[able] >= owned))]
    count = min(max((able & (rows < owned)).sum() // 6, _FEWEST_JUDGES), _MOST_JUDGES)
    judges = np.zeros(len(rows), np.bool_)
    judges[candidates[2::6][:count]] = True  # spaced out, so that each has informed anchors around it
    return judges


def pack(task: Task) -> Result:
    received = exchange.receive(task, "deal.nodes")
    by_shard = bounds_of(received.counts())
    own, past_partitions, past_seats = received.next(np.int64), received.next(), received.next()
    bounds, strangers = (
        bounds_of(received.next()),
        exchange.look_up(task, "spread.handles", _strangers(task)).view(np.int64)[:, 0],
    )
    nodes = np.concatenate([own, strangers, received.next(np.int64)])
    firsts, places = distinct(nodes)
    nodes, (_, stranger_rows, heads) = (
        nodes.take(firsts),
        np.split(places, [len(own), len(own) + len(strangers)]),
    )

    ties, landmark = np.bincount(heads, minlength=len(nodes)), is_landmark(task, nodes)
    outside, room = np.arange(len(nodes)) >= len(own), int(len(own) * T("halo", 0.25))
    guest = np.zeros(len(nodes), np.bool_)
    guest[stranger_rows] = True
    guest[_most_tied(ties, outside & landmark, max(room, _FEWEST_TIED))] = True
    guest[halo := _most_tied(ties, outside & ~landmark & (ties > 1), room)] = True
    order = np.concatenate([np.flatnonzero(part) for part in (~outside, outside & guest, outside & ~guest)])
    rows, size = inverse(order), int((guest | ~outside).sum())
    graph = Neighbourhoods(nodes.take(order), Arcs(bounds, rows.take(heads), exchange.widen(received.next())))

    anchors = np.flatnonzero(landmark.take(order[:size])).astype(np.int32)
    numbers = handles.numbers(graph.handles[anchors])
    links = exchange.look_up(task, "link.links", numbers).view(np.int64)
    judges = _choose_judges(anchors, ties.take(order[:size]), links, graph.handles, len(own))
    roles = judges + 2 * (np.isin(anchors, rows[stranger_rows]) & ~judges).astype(np.int32)
    continued = task.every["sketch"][0].facts["continued"]
    last_night = (
        history.saved_codes(task, past_partitions, past_seats) if continued else np.empty(0, np.uint8)
    )
    frame = exchange.look_up(task, "spread.vectors", numbers)
    return Result(
        blobs={
            "graph": graph.save(task),
            "anchors": exchange.save(task, anchors, frame, links, roles, last_night),
            "seats": exchange.send(task, [(by_shard[:-1], np.arange(len(by_shard)))]),
        },
        facts={
            "rows": size,
            "halo": len(halo),
            "arcs": len(heads),
            "cut": int((graph.arcs.heads >= len(own)).sum()),
        },
    )


def unpack(task: Task) -> tuple[Patch, F32 | None]:
    """The task's patch, and last night's vectors if the run continues from them."""
    nodes, arcs = Neighbourhoods.load(task, "pack.graph")
    stored, size = exchange.load(task, task.own_of("pack.anchors")), task.own["pack"].facts["rows"]
    rows, frame = stored.next(), codes.decode(stored.next(np.uint8).reshape(-1, codes.WIDTH_8))
    links, roles = stored.next(np.int64).reshape(-1, LINKS), stored.next()
    last_night = codes.decode(stored.next(np.uint8).reshape(-1, codes.WIDTH_8))
    anchors = Anchors(rows, frame, links, judges=roles == 1, strangers=roles == 2)
    return Patch(nodes[:size], arcs.where(arcs.heads < size), anchors), last_night if len(
        last_night
    ) else None
