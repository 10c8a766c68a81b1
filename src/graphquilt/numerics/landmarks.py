"""Choosing landmarks, linking those that share neighbourhoods, and training the frame on the links."""

import numpy as np

from graphquilt.numerics import codes, handles
from graphquilt.numerics.arcs import Arcs
from graphquilt.numerics.chance import below, derive, mix
from graphquilt.numerics.grouping import distinct, group
from graphquilt.numerics.kernel import F32, I32, I64, Mask, kernel
from graphquilt.numerics.linalg import lengths, multiply, row_dots, unit
from graphquilt.numerics.smoothing import surroundings, whiten, whitening
from graphquilt.numerics.training import PAIRS, Model, lessons, share_of_training, train

LINKS = 32
"""The most links that a landmark keeps."""
MOST_COMPANIONS = 1024
"""How many meetings with other landmarks its links are chosen from."""

_PARTNERS = 3
_DIFFUSIONS = 12
_BLURS = 3
"""More would cut fewer edges still, but cost a little of the finest structure: see journal/the-cut.md."""
_PAIRS_PER_LANDMARK = 150


def quota(nodes: int, shards: int) -> int:
    """For a shard of so many nodes: one in 200, but up to 16,000 in all if that is no more than a quarter."""
    return max(nodes // 200, min(16_000 // shards, nodes // 4 + 256 // shards))


def choose(degrees: I64, types: I32, quota: int) -> Mask:
    """Mostly the best-connected nodes; but also each type's best, and a few from anywhere.

    The nodes come in random order. The last kind gives sparse regions and islands their share.
    """
    by_degree = np.argsort(-degrees, kind="stable")
    chosen = np.zeros(len(degrees), np.bool_)
    order, bounds = group(types[by_degree], types.max(initial=0) + 1)
    place_in_type = np.arange(len(order)) - np.repeat(bounds[:-1], np.diff(bounds))
    chosen[by_degree[order[place_in_type <= quota // (10 * len(bounds))]]] = True
    chosen[np.flatnonzero(degrees > 1)[: quota // 10]] = True
    rest = by_degree[~chosen[by_degree]]
    chosen[rest[: max(quota - chosen.sum(), 0)]] = True
    return chosen


@kernel("i4[:, ::1](i8[::1], i4[::1], i8, i8, i8, i8)")
def companions(bounds: I64, heads: I32, targets: int, landmarks: int, most: int, seed: int) -> I32:
    """(2, pairs): a sample of the pairs of landmarks that lie in one hyperedge.

    Every head is a landmark, as are the nodes under `landmarks`, whose rows among the targets are their
    own numbers. No landmark gets more than `most` companions here, so a hub cannot swamp the shuffle.
    """
    pairs = np.empty((2, (_PARTNERS + 2) * len(heads)), np.int32)
    sent, count = np.zeros(targets, np.int32), 0
    for node in range(len(bounds) - 1):
        first, size = bounds[node], bounds[node + 1] - bounds[node]
        for i in range(size):
            head, start = heads[first + i], below(mix(seed, first + i), size - 1)
            if node < landmarks:
                pairs[0, count], pairs[1, count], count = node, head, count + 1
            for turn in range(min(_PARTNERS, size - 1, most - sent[head])):
                other = heads[first + (i + 1 + (start + turn) % (size - 1)) % size]
                pairs[0, count], pairs[1, count], count = head, other, count + 1
                sent[head] += 1
    return pairs[:, :count].copy()


def strongest_links(ranks: I32, others: I64, landmarks: int) -> I64:
    """(landmarks, LINKS): each link is the other's handle * 256 + how often they met; 0 is no link."""
    firsts, codes_of_others = distinct(others)
    pairs, repeats = distinct(ranks.astype(np.int64) * len(firsts) + codes_of_others)
    ranks, others, meetings = ranks[pairs], others[pairs], np.bincount(repeats, minlength=len(pairs))
    order = np.argsort(-meetings * handles.damping(others), kind="stable")
    by_rank, bounds = group(ranks[order], landmarks)
    order = order[by_rank]
    places = np.arange(len(order)) - bounds[ranks[order]]
    order, places = order[places < LINKS], places[places < LINKS]
    links = np.zeros((landmarks, LINKS), np.int64)
    links[ranks[order], places] = others[order] << 8 | np.minimum(meetings[order], 255)
    return links


def linked(links: I64, rows: I32, known: I64) -> Arcs:
    """The links of the given rows as arcs both ways, among the nodes whose handles are `known`."""
    owners, places = np.nonzero(links)
    links = links[owners, places]
    heads = distinct(np.concatenate([known, links >> 8]))[1][len(known) :]
    inside = heads < len(known)
    tails, heads, weights = rows[owners[inside]], heads[inside], (links[inside] & 255).astype(np.float32)
    return Arcs.of(
        np.concatenate([tails, heads]), np.concatenate([heads, tails]), np.tile(weights, 2), len(known)
    )


def sketch(arcs: Arcs, start: F32) -> F32:
    """A rough frame by diffusion, which finds the coarse structure far sooner than training does."""
    vectors = start
    for _ in range(_DIFFUSIONS):
        vectors = unit(surroundings(arcs, codes.encode(vectors)) + np.float32(0.5) * vectors)
        sample = vectors[:: len(vectors) // 16384 + 1].copy()
        vectors = whiten(vectors, whitening(sample))
    return vectors * np.float32(2)  # about the length that training would give them


def _without_types(vectors: F32, types: I32) -> F32:
    """Each less its type's mean, so that what is left says where a node is and not what it is."""
    some = slice(None, None, len(vectors) // 16384 + 1)
    members = np.eye(handles.TYPES, dtype=np.float32)[types[some]].T
    counts = members.sum(axis=1, keepdims=True)
    return unit(vectors - (multiply(members, vectors[some]) / (counts + 1)).take(types, axis=0))


def regions(arcs: Arcs, vectors: F32, types: I32) -> F32:
    """The vectors blurred, until little is left but the coarse structure that a cut should follow.

    Most links join landmarks of one type. Left in, that would part the shoppers from their products.
    """
    for _ in range(_BLURS):
        blend = surroundings(arcs, codes.encode(vectors)) + np.float32(0.1) * unit(vectors)
        vectors = _without_types(blend, types)
    return vectors


def agreement(arcs: Arcs, vectors: F32, types: I32) -> float:
    """From 0 for vectors made for another graph, to 1 if a link always joins nearer ones than chance does."""
    some = slice(None, None, len(arcs.heads) // 100_000 + 1)
    places, known = _without_types(unit(vectors), types), lengths(vectors) > 0
    tails, heads = arcs.tails()[some], arcs.heads[some]
    others = np.roll(heads, len(heads) // 2)
    nearer = np.sign(row_dots(places[tails], places[heads] - places[others]))
    judged = nearer[known[tails] & known[heads] & known[others]]
    # A few returning landmarks are no ground to build on, however well they agree.
    return float(judged.sum(dtype=np.float64) / max(len(judged), len(nearer) / 4, 1))


def train_frame(arcs: Arcs, known: I64, start: F32, new: Mask, seed: int, threads: int) -> F32:
    """Only the `new` landmarks move. The rest were trained on their real edges last night.

    Links would make those worse, a little more each night.
    """
    model, count, share = Model.starting_at(start, rate=0.3), len(start), share_of_training(new)
    model.pace[~new, 0] = 0
    emphasis = np.where(new, np.float32(1 / share), np.float32(1))
    course = lessons(arcs, handles.types(known), np.arange(count, dtype=np.int32), PAIRS // 2, emphasis)
    train(model, course, derive(seed, "frame"), int(count * _PAIRS_PER_LANDMARK * share), threads)
    return model.vectors
