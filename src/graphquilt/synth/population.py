"""The nodes of the synthetic market.

A node sits in a numbered *seat* of its type, and all else about it is computed from that number, so memory
grows only with the communities. On any night a seat's node may depart, and a new one take its place.
"""

import math
from dataclasses import dataclass
from typing import Final

import numpy as np

from graphquilt.synth.dice import Dice, Floats, Ints
from graphquilt.synth.recipe import NodeType, Recipe

EDGES_PER_NODE = 19
NODES_PER_COMMUNITY = 2000
NODES_PER_RING = 5000
NICHES = 12
"""A community is a circle of tastes, and its members are dealt round so many arcs of it."""
TYPE_SHARES: Final[dict[NodeType, float]] = {"shopper": 0.70, "product": 0.24, "term": 0.05, "seller": 0.01}
NIGHTLY_TURNOVER: Final[dict[NodeType, float]] = {
    "shopper": 0.01,
    "product": 0.003,
    "term": 0.003,
    "seller": 0.003,
}
RING_SEATS: Final[dict[NodeType, int]] = {"shopper": 12, "product": 6, "term": 0, "seller": 1}


@dataclass(frozen=True)
class Population:
    """The seats of one type: members, by community; then rings; then the hub or its extra neighbours."""

    recipe: Recipe
    type: NodeType
    starts: Ints
    """The first seat of each community, and then the number of members."""
    rings: int
    extras: int

    @property
    def members(self) -> int:
        return int(self.starts[-1])

    @property
    def first_extra(self) -> int:
        return self.members + self.rings * RING_SEATS[self.type]

    @property
    def seats(self) -> int:
        return self.first_extra + self.extras

    def community(self, seats: Ints) -> Ints:
        """-1 for those in none."""
        return np.where(seats < self.members, np.searchsorted(self.starts, seats, "right") - 1, -1)

    def taste(self, seats: Ints, community: Ints) -> Floats:
        """Where each member lies on its community's circle, from 0 to 1."""
        niches = np.minimum(self.starts[community + 1] - self.starts[community], NICHES)
        return np.asarray(((seats - self.starts[community]) % niches + 0.5) / niches)

    def pick(self, community: Ints, taste: Floats, dice: Dice) -> Ints:
        """A member with about this taste. A niche's first members are by far its most popular."""
        first = self.starts[community]
        size = self.starts[community + 1] - first
        niches = np.minimum(size, NICHES)
        niche = np.floor(taste * niches).astype(np.int64) % niches
        return np.asarray(first + niche + niches * dice.zipf("rank", (size - niche - 1) // niches + 1))

    def bestseller(self, dice: Dice) -> Ints:
        return _shuffled(dice.zipf("fame", self.members), self.members)

    def ring_seat(self, ring: Ints, position: Ints) -> Ints:
        return self.members + ring * RING_SEATS[self.type] + position

    def ids(self, seats: Ints) -> Ints:
        """Of tonight's nodes. They say nothing of the communities, and a departed node's is never reused."""
        dice = Dice.of(self.recipe.seed, f"{self.type} seat", seats)
        arrived = dice.last_night("arrival", NIGHTLY_TURNOVER[self.type], self.recipe.night)
        return _shuffled(seats, self.seats) + arrived * (seats < self.members) * self.seats


def _shuffled(numbers: Ints, count: int) -> Ints:
    """Their places in a fixed permutation of all the numbers below `count`."""
    stride = min(int(0.618 * count), 2**62 // count)
    while math.gcd(stride, count) != 1:
        stride += 1
    return (numbers * stride + count // 3) % count


class Market:
    """Who is in the graph."""

    def __init__(self, recipe: Recipe) -> None:
        nodes = recipe.edges // EDGES_PER_NODE
        self.recipe = recipe
        self.communities = recipe.communities or max(nodes // NODES_PER_COMMUNITY, min(nodes // 100, 49), 4)
        self.department_size = min(math.isqrt(self.communities), 25)
        self.rings = math.ceil(nodes / NODES_PER_RING) if recipe.rings is None else recipe.rings
        self.hub_edges = int(recipe.edges * recipe.hub_share)
        self.fan_type: NodeType = "product" if recipe.hub_type == "shopper" else "shopper"

        sizes = Dice.of(recipe.seed, "community", np.arange(self.communities)).lognormal("size", 0.6)
        self.populations: dict[NodeType, Population] = {}
        for type_, share in TYPE_SHARES.items():
            members = np.maximum(np.rint(sizes * (nodes * share / sizes.sum())), 1).astype(np.int64)
            extras = int(type_ == recipe.hub_type and self.hub_edges > 0)
            if type_ == self.fan_type and recipe.hub_distinct:
                extras = max(self.hub_edges - int(members.sum()), 0)
            starts = np.concatenate([[0], np.cumsum(members)])
            self.populations[type_] = Population(recipe, type_, starts, self.rings, extras)

    def __getitem__(self, type_: NodeType) -> Population:
        return self.populations[type_]
