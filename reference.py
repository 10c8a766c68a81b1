"""The whole method in plain NumPy: cut, train, rotate, check, stitch. Read this first, from `embed` down.

Partitions that are trained apart cannot be compared, since any rotation of a solution is a solution too. So
a few *landmarks* are embedded first. Their vectors are the *frame*, and every partition is rotated onto it.

This keeps the graph in one dense matrix, so it suits a few thousand nodes. src/graphquilt does the same on
billions: it samples the softmax, keeps a number in a byte, and makes each partition's turn a task that any
machine can run. It also knows weights, relations and times, has a gate that asks more questions, trusts
popular neighbours more in a graph where they deserve it, and as a last resort re-cuts a partition. On later
nights it starts from the last one's vectors, and trains hard only the nodes whose surroundings have changed.
tests/test_reference.py holds its scores to this file's.
"""

from typing import NamedTuple

import numpy as np
from numpy import ndarray
from numpy.random import Generator

DIMENSION = 128
MAX_ALIGNMENT_ERROR = 0.85

# src/graphquilt/method/tuning.py gives the reason for each of these.
DAMPING_EXPONENT = -0.27
ECHO = 0.7
MASS_EXPONENT = 0.8
MASS_OF_A_LEAF = 0.03
BEARABLE_EXCESS_OF_PUSH = 0.1
DEGREE_OF_HALF_CONFIDENCE = 3
CROWDING = 0.9
FIRST_TEMPERATURE = 0.08
WARMEST = 0.14
COLDEST = 0.0625
LEAST_ROOM = 0.11
ROOM_PER_TEMPERATURE = 2.9
DEGREE_OF_A_FAIR_PROBE = 8
THIN_SHARES = (0.5, 0.9)
ROOM_PER_TEMPERATURE_IF_SPARSE = 0.3
WARMEST_IF_SPARSE = 0.25
USUAL_SHARE_OF_TEMPERATURE = 0.92
MOST_LEADS_OF_FAME = {20: 0.42, 5: 0.6}
OWN_VOTE = 0.08
START_NOISE = 0.5
SPEED_OF_FOREIGN_ANCHORS = 0.1
OWN_WEIGHT_IN_BLEND = 0.05
SMOOTHING = 2.7
RELIABILITY_EXPONENT = 0.78
DEGREE_OF_HALF_RELIABILITY = 20

# The learning rate of each epoch.
RATES_ALONE = [1.5] * 6
RATES_OF_STITCHES = [np.geomspace(1.6, 0.9, 4)] * 3 + [np.geomspace(1.1, 0.3, 4)]


class Graph(NamedTuple):
    arcs: ndarray
    """arcs[u, v] is the number of edges between u and v, in either direction."""
    types: ndarray
    degrees: ndarray
    """In the whole graph, even if this is a subgraph."""


class Frame(NamedTuple):
    landmarks: ndarray
    links: ndarray
    """links[i, j] says how often landmarks i and j lie in one neighbourhood."""
    vectors: ndarray


class RefusedError(Exception):
    """A partition does not align, so nothing may be published."""


def embed(edges: ndarray, types: ndarray, partitions: int, seed: int = 0) -> tuple[ndarray, ndarray]:
    """Each node's unit vector and bias. `edges` has the shape (2, edges), and `types` a number for each node.

    Similar nodes have a high cosine. To recommend, rank the targets by their cosine plus their bias.
    """
    random = np.random.default_rng(seed)
    arcs = np.zeros((len(types), len(types)), np.float32)
    np.add.at(arcs, tuple(edges), 1)
    arcs += arcs.T
    graph = Graph(arcs, types, degrees=arcs.sum(axis=1).clip(min=1))

    frame = embed_landmarks(graph, random)
    owners = cut(graph, frame, partitions, random)
    members = [np.flatnonzero(owners == partition) for partition in range(partitions)]

    # The turns of this loop do not depend on each other, so each can have a machine of its own.
    vectors = np.zeros((len(types), DIMENSION), np.float32)
    for own in members:
        vectors[own] = train_until_aligned(graph, frame, own, random)

    vectors, crowding, temperature = stitch(graph, members, vectors)
    for own in members:
        if ranking_error(graph, vectors, own, random) > MAX_ALIGNMENT_ERROR:
            raise RefusedError("a partition does not align as it would be published")

    # Training divided popularity out of the cosines, and the bias puts it back. A real run fits this scale.
    # A cosine cannot pass 1, so best sellers may lead the usual target by only so much.
    by_fame = np.sort(graph.degrees)[::-1]
    scale = USUAL_SHARE_OF_TEMPERATURE * temperature
    for rank, most in MOST_LEADS_OF_FAME.items():
        lead = np.log1p(by_fame[:rank][-1]) - np.log1p(np.median(graph.degrees[edges[1]]))
        scale = min(scale, most / max(lead, 1))
    return vectors, scale * (np.log1p(graph.degrees) - CROWDING * crowding.clip(min=-1))


def embed_landmarks(graph: Graph, random: Generator) -> Frame:
    """Average random vectors over the links among the best-connected nodes, to find the coarse structure."""
    ranks = graph.degrees + random.random(len(graph.degrees))
    landmarks = np.argsort(-ranks)[: len(ranks) // 4]
    around = graph.arcs[landmarks]
    links = around[:, landmarks] + (around / graph.degrees) @ around.T
    links *= graph.degrees[landmarks] ** DAMPING_EXPONENT
    np.fill_diagonal(links, 0)
    vectors = random_vectors(len(landmarks), random)
    for _ in range(2):
        for _ in range(3):
            vectors = unit(unit(links @ vectors) + 0.5 * vectors)
        # Whiten them, or they would all converge to one.
        vectors -= vectors.mean(axis=0)
        variances, axes = np.linalg.eigh(vectors.T @ vectors / len(vectors))
        vectors = unit(vectors @ axes / np.sqrt(variances + 0.1 / DIMENSION))
    return Frame(landmarks, links, vectors)


def cut(graph: Graph, frame: Frame, partitions: int, random: Generator) -> ndarray:
    """Each node's partition. The landmarks are divided first, and then nodes join their neighbours."""
    blurred = frame.vectors
    for _ in range(7):
        blurred = unit(frame.links @ blurred)
    regions = [np.arange(len(blurred))]
    while len(regions) < partitions:
        region = regions.pop(0)
        points = blurred[region] - blurred[region].mean(axis=0)
        main_axis = np.linalg.svd(points, full_matrices=False).Vh[0]
        regions += np.array_split(region[np.argsort(points @ main_axis)], 2)

    votes = np.zeros((len(graph.arcs), partitions))
    for partition, region in enumerate(regions):
        votes[frame.landmarks[region], partition] = 1
    for _ in range(4):
        # The noise lets a price move some of many nodes that would otherwise bid alike.
        bids = shares(graph.arcs @ votes) + OWN_VOTE * votes + 0.03 * random.random(votes.shape)
        # A crowded partition raises its price until enough of its bidders go elsewhere.
        prices = np.zeros(partitions)
        for step in np.geomspace(0.2, 0.002, 100):
            owners = (bids - prices).argmax(axis=1)
            prices += step * (np.bincount(owners, minlength=partitions) * partitions / len(owners) - 1)
        votes = np.eye(partitions)[owners]
    return owners


def train_until_aligned(graph: Graph, frame: Frame, own: ndarray, random: Generator) -> ndarray:
    """The vectors of one partition's own nodes: trained alone, rotated onto the frame, and checked."""
    # The partition also trains its *anchors*, which it shares with the others. Those are landmarks: here all
    # of them, and in a large graph those that its arcs lead to, and 2,048 from everywhere.
    nodes = np.union1d(own, frame.landmarks)
    is_own = np.isin(nodes, own)
    arcs = graph.arcs[np.ix_(nodes, nodes)] * (is_own[:, None] | is_own)
    subgraph = Graph(arcs, graph.types[nodes], graph.degrees[nodes])
    anchors = np.searchsorted(nodes, frame.landmarks)

    # A few anchors are held out for the check. They are not told their frame vectors, nor used in the fit.
    is_held_out = np.zeros(len(anchors), bool)
    is_held_out[np.flatnonzero(is_own[anchors])[::6]] = True
    informed = anchors[~is_held_out]
    targets = frame.vectors[~is_held_out]
    speeds = np.ones(len(nodes), np.float32)
    speeds[informed[~is_own[informed]]] = SPEED_OF_FOREIGN_ANCHORS

    for effort in (1, 4):
        # Anchors start at their frame vectors, and the other nodes among their neighbours, with some noise.
        vectors = np.zeros((len(nodes), DIMENSION), np.float32)
        for _ in range(3):
            vectors[informed] = targets
            vectors = unit(attention(subgraph) @ vectors)
        vectors = unit(vectors + START_NOISE * random_vectors(len(nodes), random))
        vectors[informed] = targets
        train(subgraph, vectors, speeds, RATES_ALONE * effort, FIRST_TEMPERATURE)

        vectors = vectors @ procrustes(vectors[informed], targets, np.sqrt(1 + arcs[informed].sum(axis=1)))

        # The gate asks two questions, and on both 0 is perfect and 1 is chance. Do the held-out anchors,
        # placed by their links, land where the frame has them? And are nodes near their neighbours?
        landed = unit(frame.links[np.ix_(is_held_out, ~is_held_out)] @ vectors[informed])
        matched = dots(landed, frame.vectors[is_held_out]).mean()
        by_chance = (landed @ frame.vectors.T).mean()
        anchor_error = (1 - matched) / (1 - by_chance)
        error = max(anchor_error, ranking_error(subgraph, vectors, np.flatnonzero(is_own), random))
        if error <= MAX_ALIGNMENT_ERROR:
            return vectors[is_own]
    raise RefusedError(f"a partition does not align: its error is {error:.2f}")


def train(graph: Graph, vectors: ndarray, speeds: ndarray, rates: list[float], temperature: float) -> ndarray:
    """Move the vectors in place, so that a softmax over each type picks out a node's neighbours.

    Returns each node's *crowding*, which is the logarithm of its softmax's denominator.
    """
    weights = attention(graph)
    confidence = graph.degrees / (graph.degrees + DEGREE_OF_HALF_CONFIDENCE)
    masses = np.where(graph.degrees > 1, graph.degrees**MASS_EXPONENT, np.float32(MASS_OF_A_LEAF))
    kinds = [graph.types == kind for kind in np.unique(graph.types)]
    crowding = np.zeros(len(vectors), np.float32)
    for rate in rates:
        for kind in kinds:
            moving = np.flatnonzero(kind & (speeds > 0))
            x = vectors[moving]
            crowding[moving] = 0

            # Its neighbours pull a node. All nodes push it, and the near and the popular push hardest.
            pull = weights[moving] @ vectors
            push = np.zeros_like(pull)
            for negatives in kinds:
                share = confidence[moving] * weights[np.ix_(moving, negatives)].sum(axis=1)
                odds = shares(masses[negatives]) * np.exp(x @ vectors[negatives].T / temperature)
                push += share[:, None] * (shares(odds) @ vectors[negatives])
                crowding[moving] += share * np.log(odds.sum(axis=1))

            # A hub's visitors follow it wherever it goes, so it must not flee from them.
            bearable = dots(pull, x).clip(min=0) + BEARABLE_EXCESS_OF_PUSH
            restraint = (bearable / np.maximum(dots(push, x), bearable)) ** 3
            gradient = pull - restraint[:, None] * push
            along_the_sphere = gradient - dots(gradient, x)[:, None] * x
            vectors[moving] = unit(x + rate * speeds[moving, None] * along_the_sphere)
    return crowding


def procrustes(anchors: ndarray, targets: ndarray, weights: ndarray) -> ndarray:
    """The rotation that brings the anchors nearest to their targets."""
    left, _, right = np.linalg.svd((anchors * weights[:, None]).T @ targets)
    return left @ right


def ranking_error(graph: Graph, vectors: ndarray, own: ndarray, random: Generator) -> float:
    """How often a stranger is as near to a node's neighbour as the node is. Chance scores 1.

    A partition that has turned as a whole is still sound inside, so the arcs that leave it are scored apart.
    """
    rows, heads = np.nonzero(graph.arcs[own])
    tails = own[rows]
    strangers = random.permutation(tails)
    misses = dots(vectors[strangers], vectors[heads]) >= dots(vectors[tails], vectors[heads])
    leaves = ~np.isin(heads, own)
    return max(2 * misses[group].mean() for group in (leaves, ~leaves) if group.any())


def stitch(graph: Graph, members: list[ndarray], vectors: ndarray) -> tuple[ndarray, ndarray, float]:
    """Train each partition on all its arcs, against the others' vectors as the last round left them.

    Returns the finished vectors, their crowding, and the temperature of the last round.
    """
    vectors = unit(unit(attention(graph) @ vectors) + OWN_WEIGHT_IN_BLEND * vectors)
    crowding = np.zeros(len(vectors), np.float32)
    temperature = FIRST_TEMPERATURE
    # A node with few edges lies near its neighbours at any temperature, so its arcs do not judge that.
    degrees = np.minimum.outer(graph.degrees, graph.degrees) * (graph.arcs > 0)
    fair_arcs = degrees >= min(degrees.max(), DEGREE_OF_A_FAIR_PROBE)
    # In a graph that is mostly such nodes, a cold softmax would learn the few edges by heart.
    thin_share = np.average(degrees < DEGREE_OF_A_FAIR_PROBE, weights=graph.arcs > 0)
    slope = np.interp(thin_share, THIN_SHARES, (ROOM_PER_TEMPERATURE, ROOM_PER_TEMPERATURE_IF_SPARSE))
    warmest = np.interp(thin_share, THIN_SHARES, (WARMEST, WARMEST_IF_SPARSE))
    for turn, rates in enumerate(RATES_OF_STITCHES):
        if turn > 0:
            # If neighbours have come so close that nothing tells them apart, the next round is colder.
            room = 1 - np.average(vectors @ vectors.T, weights=fair_arcs)
            wanted = LEAST_ROOM + slope * temperature
            temperature = float(np.clip(temperature * room / wanted, COLDEST, warmest))
        exchanged = vectors.copy()
        for own in members:
            seen = exchanged.copy()
            speeds = np.isin(np.arange(len(seen)), own)
            crowding[own] = train(graph, seen, speeds, rates.tolist(), temperature)[own]
            vectors[own] = seen[own]
            # Each round is tested against the one before. The real one tries again before it refuses.
            before = exchanged[own], unit(attention(graph)[own] @ exchanged)
            if min(distance(seen[own], each) for each in before) > MAX_ALIGNMENT_ERROR:
                raise RefusedError(f"a partition does not align after round {turn + 1} of the stitch")

    # A node with few edges is placed better by its neighbours than by training.
    reliability = graph.degrees**RELIABILITY_EXPONENT / (graph.degrees + DEGREE_OF_HALF_RELIABILITY)
    neighbours = shares(graph.arcs * reliability) @ vectors
    return unit(vectors + SMOOTHING / graph.degrees[:, None] * neighbours), crowding, temperature


def distance(vectors: ndarray, before: ndarray) -> float:
    """How far the vectors are from their own rows of `before`, where the other rows would score 1."""
    return float((1 - dots(vectors, before).mean()) / max(1 - (vectors @ before.T).mean(), 0.25))


def attention(graph: Graph) -> ndarray:
    """Each neighbour's share of a node's pull. A hub says little, and a leaf only echoes the node itself."""
    return shares(graph.arcs * (graph.degrees**DAMPING_EXPONENT * (1 - ECHO / graph.degrees)))


def random_vectors(count: int, random: Generator) -> ndarray:
    return unit(random.standard_normal((count, DIMENSION), np.float32))


def unit(vectors: ndarray) -> ndarray:
    return vectors / np.linalg.norm(vectors, axis=1, keepdims=True).clip(min=1e-12)


def shares(weights: ndarray) -> ndarray:
    return weights / weights.sum(axis=-1, keepdims=True).clip(min=1e-12)


def dots(some: ndarray, others: ndarray) -> ndarray:
    return (some * others).sum(axis=1)
