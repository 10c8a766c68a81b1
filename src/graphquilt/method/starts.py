"""The three ways in which a partition's training can start."""

from collections.abc import Callable
from functools import partial
from typing import NamedTuple

import numpy as np

from graphquilt.kernels import fixed_point
from graphquilt.kernels.columns import F32, I8
from graphquilt.kernels.linalg import lengths
from graphquilt.kernels.randomness import derive, random_vectors
from graphquilt.method import schedules, training
from graphquilt.method.model import Model, Objective, in_blocks
from graphquilt.method.subgraph import Subgraph

_HOPS = 3
"""How far from a placed node the start reaches. A node farther off starts at random."""
_NOISE = np.float32(0.05)
"""Nodes with the same neighbours must not start at the same point, or nothing could part them."""
_SPEED_OF_FOREIGN_ANCHORS = 0.2
_RELAXATION = 0.3
"""How far a continued night first moves each node towards its neighbours. Without that, the nights would add
up to one endless training, which overfits a small, dense graph."""


class Trainee(NamedTuple):
    """What `training.train` takes."""

    model: Model
    objective: Objective
    speeds: F32
    warm_up: Callable[[], None] = lambda: None
    """Gives the model's nodes their first places. That is not needed if a checkpoint has later ones."""

    def warmed_up(self) -> Model:
        self.warm_up()
        return self.model


def at_random(subgraph: Subgraph, seed: int) -> Trainee:
    """Nothing is known of the frame, so only the rotation can bring the partition into the common space."""
    arcs = subgraph.arcs_both_ways().joined(subgraph.links())
    objective = Objective.of(subgraph.handles, arcs, subgraph.population)
    return Trainee(
        Model.of(random_vectors(seed, subgraph.handles)), objective, np.ones(arcs.nodes, np.float32)
    )


def from_frame(subgraph: Subgraph, seed: int, *, anchors_fixed: bool) -> Trainee:
    """Anchors start at their frame vectors, and the other nodes among their neighbours.

    Fixing the anchors is the last resort. If the edges are mostly noise, training would else scatter them.
    """
    objective = Objective.of(subgraph.handles, subgraph.arcs_both_ways(), subgraph.population)
    model = _with_anchors(fixed_point.empty_table(subgraph.size), subgraph)
    speeds = np.ones(subgraph.size, np.float32)
    informed = subgraph.anchors.rows[~subgraph.anchors.held_out]
    # Another partition's landmark shows only a slice of its neighbourhood here, so it should move little.
    speeds[informed[~subgraph.mask(subgraph.owned)[informed]]] = _SPEED_OF_FOREIGN_ANCHORS
    speeds[informed] *= not anchors_fixed
    return Trainee(model, objective, speeds, partial(_place_among_neighbours, model, objective, seed))


def from_last_night(subgraph: Subgraph, known: tuple[F32, I8], seed: int, *, anchors_fixed: bool) -> Trainee:
    """Returning nodes start where they were, and only the partition's own nodes move.

    `known` has last night's vectors of the own nodes, and a table with those of all the other rows. A new
    node is zero in both. If another partition owns it and it is no anchor, it has no pull until tomorrow.
    The own new nodes get some steps by themselves, since the others have had many nights of training.
    The table becomes the model's.
    """
    own, table = known
    table[: len(own)] = 0
    model = _with_anchors(table, subgraph)
    for rows in in_blocks(np.flatnonzero(lengths(own)).astype(np.int32)):
        model.set(rows, own[rows])
    has_vector = fixed_point.has_vector(model.table)
    has_vector[: len(own)] = True
    objective = Objective.of(subgraph.handles, subgraph.arcs, subgraph.population, has_vector)
    speeds = np.ones(subgraph.size, np.float32)
    speeds[subgraph.anchors.rows[~subgraph.anchors.held_out]] = not anchors_fixed
    speeds = speeds[: len(own)]
    new_only = speeds * (lengths(own) == 0)

    def warm_up() -> None:
        _place_among_neighbours(model, objective, seed)
        model.move_towards_neighbours(
            objective.arcs, np.flatnonzero(speeds).astype(np.int32), 1 / _RELAXATION
        )
        training.train(model, objective, schedules.for_new_nodes(), derive(seed, "new nodes"), 1, new_only)

    return Trainee(model, objective, speeds, warm_up)


def _with_anchors(table: I8, subgraph: Subgraph) -> Model:
    """A model on this table, in which the anchors that are not held out have their frame vectors."""
    model, anchors = Model.on(table, subgraph.size), subgraph.anchors
    model.set(anchors.rows[~anchors.held_out], anchors.frame[~anchors.held_out])
    return model


def _place_among_neighbours(model: Model, objective: Objective, seed: int) -> None:
    """Give each node that has no vector yet the mean of its neighbours', with a little noise."""
    unplaced = np.flatnonzero(~fixed_point.has_vector(model.table[: objective.arcs.nodes])).astype(np.int32)
    for _ in range(_HOPS):
        model.move_towards_neighbours(objective.arcs, unplaced, own_weight=0)
    for rows in in_blocks(unplaced):
        model.set(rows, model.vectors(rows) + _NOISE * random_vectors(seed, objective.handles[rows]))
