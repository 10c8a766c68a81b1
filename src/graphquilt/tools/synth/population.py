"""The nodes of the synthetic market.

The nodes of each type occupy numbered *slots*. A node's community, niche and popularity are computed from its
slot, so nothing is stored per node, and memory grows only with the number of communities. On any night the
node in a slot may leave the market, and a new node with a new id then takes the slot. A shopper whose
taste moves keeps its slot and its id, but from then on has the community and niche of another slot.

Every rate of change is a probability for one night.
The graph of a night is a record of recent behaviour. Each edge was drawn on some night, and reflects how
popular the products were on that night. So a product rises or fades gradually, as new edges replace old ones.
"""

import math
from dataclasses import dataclass
from typing import Final, NamedTuple

import numpy as np

from graphquilt.tools.synth.keyed_random import Floats, Ints, KeyedRandom
from graphquilt.tools.synth.recipe import NodeType, Recipe

EDGES_PER_NODE = 19
NODES_PER_COMMUNITY = 2000
NODES_PER_RING = 5000
NICHES = 12
"""A taste is a position on a circle. Each community divides that circle into this many niches, and assigns
its members to them in turn."""
TYPE_SHARES: Final[dict[NodeType, float]] = {"shopper": 0.70, "product": 0.24, "term": 0.05, "seller": 0.01}
RING_SLOTS: Final[dict[NodeType, int]] = {"shopper": 12, "product": 6, "term": 0, "seller": 1}
TURNOVER: Final[dict[NodeType, float]] = {"shopper": 0.01, "product": 0.003, "term": 0.003, "seller": 0.003}
"""A node leaves the market, and a new one takes its slot."""
RESAMPLE_RATE: Final = 0.016
"""A node has half of its edges drawn again."""
NICHE_MOVE_RATE: Final = 0.007
"""A shopper takes up a random niche of its community. The edges that followed from its old taste change."""
COMMUNITY_MOVE_RATE: Final = 0.003
"""A shopper takes up a random niche of any community."""
RANK_SWAP_RATE: Final = 0.02
"""A product swaps its rank in popularity with another. Most are obscure, so one rises and the other fades."""


def original_ranks(ranks: Ints, sizes: Ints, rankings: KeyedRandom, nights: Ints) -> Ints:
    """For each rank, return the rank on night 0 of the product that holds it on the given night.

    Each element is one draw: a rank in a ranking of `sizes` products, whose generator is in `rankings`. Every
    night pairs up all the ranks of a ranking and swaps a few of the pairs, and we undo those swaps from the
    latest to the first. So each rank always has exactly one holder, and no table of ranks is needed.
    """
    ranks = ranks.copy()
    for night in range(int(nights.max(initial=0)), 0, -1):
        due = np.flatnonzero(nights >= night)
        rank = ranks[due]
        size = sizes[due]
        ranking = rankings[due]
        partner = (ranking.below(f"pairing on night {night}", size) - rank) % size
        pair = ranking.fork("pair", np.minimum(rank, partner))
        ranks[due] = np.where(pair.uniform(f"swap on night {night}") < RANK_SWAP_RATE, partner, rank)
    return ranks


class History(NamedTuple):
    """What has happened to the nodes that are in some slots tonight."""

    arrived: Ints
    """The night on which each node arrived, which is 0 for those that were there from the start."""
    moved: Ints
    """The last night on which its taste moved, or 0 if it never has."""
    taste_slots: Ints
    """The slot whose community and niche it has tonight. This is its own unless it has moved."""


@dataclass(frozen=True)
class Population:
    """The slots of one node type.

    First come the members of the communities, in order of community. Then come the nodes of the fraud rings,
    and last the *extras*: the hub, or the nodes that exist only to be its neighbours.
    """

    recipe: Recipe
    type: NodeType
    starts: Ints
    """The first slot of each community, followed by the total number of members."""
    rings: int
    extras: int

    @property
    def members(self) -> int:
        return int(self.starts[-1])

    @property
    def first_extra(self) -> int:
        return self.members + self.rings * RING_SLOTS[self.type]

    @property
    def slots(self) -> int:
        return self.first_extra + self.extras

    def community(self, slots: Ints) -> Ints:
        """Return each slot's community, or -1 for the slots of rings and extras."""
        return np.where(slots < self.members, np.searchsorted(self.starts, slots, "right") - 1, -1)

    def taste(self, slots: Ints, community: Ints) -> Floats:
        """Return the centre of each member's niche, as a position on the circle from 0 to 1."""
        niches = np.minimum(self.starts[community + 1] - self.starts[community], NICHES)
        return np.asarray(((slots - self.starts[community]) % niches + 0.5) / niches)

    def pick(self, community: Ints, taste: Floats, random: KeyedRandom, nights: Ints) -> Ints:
        """Draw a member from the niche that holds this taste, by its popularity on the given night."""
        size = self.starts[community + 1] - self.starts[community]
        niches = np.minimum(size, NICHES)
        niche = np.floor(taste * niches).astype(np.int64) % niches
        first = self.starts[community] + niche
        niche_size = (size - niche - 1) // niches + 1
        ranks = self._original_ranks(random.zipf("rank", niche_size), niche_size, first, nights)
        return np.asarray(first + niches * ranks)

    def alike(self, slots: Ints, random: KeyedRandom) -> Ints:
        """Draw a member from the niche of each of these slots."""
        community = self.community(slots)
        size = self.starts[community + 1] - self.starts[community]
        niches = np.minimum(size, NICHES)
        niche = (slots - self.starts[community]) % niches
        niche_size = (size - niche - 1) // niches + 1
        return np.asarray(self.starts[community] + niche + niches * random.below("alike", niche_size))

    def bestseller(self, random: KeyedRandom, nights: Ints) -> Ints:
        """Draw a member by a ranking of the whole market, which is independent of those in the niches."""
        sizes = np.full(len(nights), self.members)
        ranks = self._original_ranks(random.zipf("fame", sizes), sizes, sizes, nights)
        return shuffled(ranks, self.members)

    def _original_ranks(self, ranks: Ints, sizes: Ints, rankings: Ints, nights: Ints) -> Ints:
        """A niche's ranking is numbered by its first slot, and the market's by the number of members."""
        if self.type != "product":
            return ranks
        return original_ranks(ranks, sizes, KeyedRandom.of(self.recipe.seed, "ranking", rankings), nights)

    def ring_slot(self, ring: Ints, position: Ints | int) -> Ints:
        return self.members + ring * RING_SLOTS[self.type] + position

    def ids(self, slots: Ints) -> Ints:
        """Return the ids of tonight's nodes. They do not reveal the communities, and are never reused."""
        return shuffled(slots, self.slots) + self.arrival(slots) * self.slots

    def history(self, slots: Ints) -> History:
        """Only shoppers move. Drawing a slot to imitate keeps the communities at their expected sizes."""
        arrived = self.arrival(slots)
        moved = np.zeros_like(slots)
        taste_slots = slots.copy()
        if self.type != "shopper":
            return History(arrived, moved, taste_slots)

        night = self._last_night(slots, "community move", COMMUNITY_MOVE_RATE)
        far = night > arrived
        moved[far] = night[far]
        taste_slots[far] = self._random(slots[far]).fork("move", night[far]).below("slot", self.members)

        night = self._last_night(slots, "niche move", NICHE_MOVE_RATE)
        near = night > np.maximum(arrived, moved)
        moved[near] = night[near]
        community = self.community(taste_slots[near])
        first = self.starts[community]
        size = np.diff(self.starts)[community]
        taste_slots[near] = first + self._random(slots[near]).fork("move", night[near]).below("slot", size)
        return History(arrived, moved, taste_slots)

    def arrival(self, slots: Ints) -> Ints:
        return self._last_night(slots, "arrival", TURNOVER[self.type])

    def _random(self, slots: Ints) -> KeyedRandom:
        return KeyedRandom.of(self.recipe.seed, f"{self.type} seat", slots)

    def _last_night(self, slots: Ints, event: str, probability: float) -> Ints:
        """Nothing ever happens to the nodes of rings, or to the extras."""
        return self._random(slots).last_night(event, probability, self.recipe.night) * (slots < self.members)


def shuffled(numbers: Ints, count: int) -> Ints:
    """Map the numbers through a fixed permutation of all the numbers below `count`."""
    stride = min(int(0.618 * count), 2**62 // count)
    while math.gcd(stride, count) != 1:
        stride += 1
    return (numbers * stride + count // 3) % count


class Market:
    """The populations of all the node types, sized for a recipe."""

    def __init__(self, recipe: Recipe) -> None:
        nodes = recipe.edges // EDGES_PER_NODE
        self.recipe = recipe
        self.communities = recipe.communities or max(nodes // NODES_PER_COMMUNITY, min(nodes // 100, 49), 4)
        self.department_size = min(math.isqrt(self.communities), 25)
        self.rings = math.ceil(nodes / NODES_PER_RING) if recipe.rings is None else recipe.rings
        self.hub_edges = int(recipe.edges * recipe.hub_share)
        self.hub_neighbour_type: NodeType = "product" if recipe.hub_type == "shopper" else "shopper"

        sizes = KeyedRandom.of(recipe.seed, "community", np.arange(self.communities)).lognormal("size", 0.6)
        self.populations: dict[NodeType, Population] = {}
        for type_, share in TYPE_SHARES.items():
            members = np.maximum(np.rint(sizes * (nodes * share / sizes.sum())), 1).astype(np.int64)
            extras = int(type_ == recipe.hub_type and self.hub_edges > 0)
            if type_ == self.hub_neighbour_type and recipe.hub_distinct:
                extras = max(self.hub_edges - int(members.sum()), 0)
            starts = np.append(0, np.cumsum(members))
            self.populations[type_] = Population(recipe, type_, starts, self.rings, extras)

    def __getitem__(self, type_: NodeType) -> Population:
        return self.populations[type_]
