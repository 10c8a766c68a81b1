"""The trainer: gradient steps on a softmax loss, with every vector kept at unit length.

Each node should pick out its neighbours from among all the nodes of their type. A step moves its vector x so:

    pull = the weighted mean of its neighbours' vectors
    push = the mean of the negatives' vectors, each weighted by exp(its cosine with x / temperature)
    x    = unit(x + learning rate * the part of (pull - confidence * push) that is at right angles to x)

The confidence is near 1, except for a node with very few edges. Those cannot say what sets the node apart
from others like it, so it is pushed less, and stays near the mean of its neighbours.

A *step* moves every node once. Nodes move a *cluster* at a time, which is a batch of similar nodes that share
their negatives, and later clusters see where earlier ones went. A partition alone, a round of the stitch and
a continued night are all trained by `train`, and differ in their arcs and their `Schedule`.
"""

from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from typing import NamedTuple

import numpy as np

from graphquilt.kernels import fixed_point
from graphquilt.kernels.columns import F32, I32, Mask
from graphquilt.kernels.compiling import kernel
from graphquilt.kernels.grouping import group
from graphquilt.kernels.linalg import add_scaled, dot, inverse_length, set_scaled
from graphquilt.kernels.randomness import derive
from graphquilt.kernels.softmax import push_away
from graphquilt.method import handles, negatives, partitioning
from graphquilt.method.arcs import Arcs
from graphquilt.method.bias import TEMPERATURE
from graphquilt.method.model import Model, Objective
from graphquilt.method.negatives import Sampler, Target
from graphquilt.method.schedules import Schedule, Step

_CLUSTER_SIZE = 1024
_DEGREE_OF_HALF_CONFIDENCE = np.float32(4)
_CLUSTERS_FOR_WAVES = 512
"""With so many clusters, a *wave* of them moves at once, so that threads can share the work."""
_WAVE = 32


class _Cluster(NamedTuple):
    """All that a step needs to know of one cluster, copied so that it lies together in memory."""

    rows: I32
    vectors: F32
    log_z: F32
    speeds: F32
    moving_arcs: Arcs
    fixed_pull: F32
    """The sum over the other arcs. Their heads stand still, so it is worked out only once."""
    targets: list[Target]


def train(
    model: Model, objective: Objective, schedule: Schedule, seed: int, threads: int, speeds: F32 | None = None
) -> None:
    """Train in place. `speeds` scales each row's learning rate. The result does not depend on `threads`."""
    speeds = np.ones(objective.arcs.nodes, np.float32) if speeds is None else speeds
    clusters = list(_clusters(model, objective, speeds, seed))
    sampler = Sampler.of(objective.handles, objective.population, schedule.negatives)

    def publish(cluster: _Cluster) -> None:
        fixed_point.set_rows(model.table, cluster.rows, cluster.vectors)

    size = _WAVE if len(clusters) >= _CLUSTERS_FOR_WAVES else 1
    with ThreadPoolExecutor(threads) as pool:
        for_each = pool.map if min(size, threads) > 1 else map
        for number, step in enumerate(schedule.steps):
            move = partial(_move, model, sampler, step, derive(seed, number))
            for first in range(0, len(clusters), size):
                list(for_each(move, clusters[first : first + size]))
                # The table changes only between waves, so what a cluster reads never depends on timing.
                list(for_each(publish, clusters[first : first + size]))
    for cluster in clusters:
        model.vectors[cluster.rows] = cluster.vectors
        model.log_z[cluster.rows] = cluster.log_z
        model.trained[cluster.rows] |= bool(schedule.steps)


def _move(model: Model, sampler: Sampler, step: Step, seed: int, cluster: _Cluster) -> None:
    """One step for one cluster. There is a softmax for each type of node to which its arcs lead."""
    gradients, log_sums = model.neighbour_sums(cluster.moving_arcs), np.zeros(len(cluster.rows), np.float32)
    for target in cluster.targets:
        rows, weights = sampler.draw(
            target, step.most_nodes, derive(seed, cluster.rows[0].item(), target.type)
        )
        push_away(model.table, cluster.rows, target.shares, rows, weights, TEMPERATURE, gradients, log_sums)
    _descend(cluster.vectors, gradients, cluster.fixed_pull, np.float32(step.learning_rate) * cluster.speeds)
    estimates = cluster.log_z
    estimates[:] = np.where(estimates == 0, log_sums, (estimates + log_sums) / 2)


@kernel("void(f4[:, ::1], f4[:, ::1], f4[:, ::1], f4[::1])")
def _descend(vectors: F32, gradients: F32, fixed_pull: F32, rates: F32) -> None:
    for i in range(len(vectors)):
        add_scaled(gradients, i, 1, fixed_pull, i)
        add_scaled(gradients, i, -float(dot(gradients, i, vectors, i)), vectors, i)
        add_scaled(vectors, i, rates[i], gradients, i)
        set_scaled(vectors, i, inverse_length(vectors, i), vectors, i)


def _clusters(model: Model, objective: Objective, speeds: F32, seed: int) -> Iterator[_Cluster]:
    types, moves = handles.types(objective.handles), np.zeros(len(objective.handles), np.bool_)
    moves[: len(speeds)] = objective.arcs.counts() * speeds
    scratch = np.zeros(len(types), np.float32)
    for rows in _similar_rows(model.vectors, types, moves, seed):
        arcs, degrees = objective.arcs.of_nodes(rows), handles.degrees(objective.handles[rows])
        moving_arcs, fixed_arcs = arcs.split(moves)
        yield _Cluster(
            rows=rows,
            vectors=model.vectors[rows],
            log_z=model.log_z[rows],
            speeds=speeds[rows],
            moving_arcs=moving_arcs,
            fixed_pull=model.neighbour_sums(fixed_arcs),
            targets=negatives.targets(arcs, types, degrees / (degrees + _DEGREE_OF_HALF_CONFIDENCE), scratch),
        )


def _similar_rows(vectors: F32, types: I32, wanted: Mask, seed: int) -> Iterator[I32]:
    """Divide the wanted rows into sorted groups, each of one type and of vectors that lie close together."""
    for kind in np.unique(types[wanted]):
        rows = np.flatnonzero(wanted & (types == kind)).astype(np.int32)
        count = -(-len(rows) // _CLUSTER_SIZE)
        order, bounds = group(
            partitioning.bisect(vectors[rows], np.ones(len(rows), np.int64), count, seed), count
        )
        yield from np.split(rows[order], bounds[1:-1])
