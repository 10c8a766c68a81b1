"""The edges of the synthetic market, in *shards* that can each be made alone."""

from collections.abc import Iterator
from dataclasses import dataclass, replace
from typing import Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

from graphquilt.synth.dice import Dice, Ints
from graphquilt.synth.population import RING_SEATS, Market, Population
from graphquilt.synth.recipe import NodeType

EDGES_PER_SHARD = 1_000_000
HELD_OUT = 200_000


class Relation(NamedTuple):
    name: str
    source: NodeType
    target: NodeType
    share: float


RELATIONS: Final = (
    Relation("viewed", "shopper", "product", 0.55),
    Relation("bought", "shopper", "product", 0.15),
    Relation("searched", "shopper", "term", 0.20),
    Relation("matches", "term", "product", 0.08),
    Relation("sold_by", "product", "seller", 0.02),
)

# How far from its source an edge ends, and the running total of the chances of each.
NICHE, COMMUNITY, SECOND_INTEREST, DEPARTMENT, ANYWHERE, BESTSELLER = range(6)
REACH_CHANCES: Final = np.cumsum([0.38, 0.22, 0.16, 0.14, 0.05])

RESTLESS = 0.03
"""Each night, this share of the nodes draws half of its edges again."""


@dataclass(frozen=True)
class Edges:
    """Of one relation, between seats."""

    relation: str
    source: Population
    target: Population
    src: Ints
    dst: Ints
    weight: NDArray[np.float32]

    def __getitem__(self, which: Ints | NDArray[np.bool_]) -> "Edges":
        return replace(self, src=self.src[which], dst=self.dst[which], weight=self.weight[which])


@dataclass(frozen=True)
class Shard:
    index: int
    of: int

    def share(self, count: int) -> Ints:
        """Its part of the numbers below `count`. Strided, so that every shard sees every community."""
        return np.arange(self.index, count, self.of)


def shards(market: Market) -> list[Shard]:
    count = -(-market.recipe.edges // EDGES_PER_SHARD)
    return [Shard(index, count) for index in range(count)]


def draw(market: Market, shard: Shard) -> tuple[list[Edges], list[Edges]]:
    """The shard's edges for the input, and those that are held out of it."""
    kept, held = [], []
    for relation in RELATIONS:
        edges = _ordinary(market, relation, shard)
        out = _is_held_out(market, edges)
        kept.append(edges[~out])
        pairs = np.stack([edges.src[out], edges.dst[out]])
        held.append(edges[out][np.unique(pairs, axis=1, return_index=True)[1]])
    return [*kept, *_rings(market, shard), _hub(market, shard)], held


def _is_held_out(market: Market, edges: Edges) -> NDArray[np.bool_]:
    """Decided by the pair alone, so that it cannot be memorised from a repeat or from another relation."""
    recipe = market.recipe
    pairs = Dice.of(recipe.seed, edges.source.type, edges.src).fork(edges.target.type, edges.dst)
    return pairs.uniform("held out") < min(0.02, HELD_OUT / recipe.edges)


def _ordinary(market: Market, relation: Relation, shard: Shard) -> Edges:
    recipe, source, target = market.recipe, market[relation.source], market[relation.target]
    seats = shard.share(source.members)
    nodes = Dice.of(recipe.seed, f"{source.type} node", source.ids(seats))
    mean = (recipe.edges - market.hub_edges) * relation.share / source.members
    degree = (mean * nodes.lognormal("activity", 1.0) + nodes.uniform(relation.name)).astype(np.int64)

    owner = np.repeat(np.arange(len(seats)), degree)
    ordinal = np.arange(len(owner)) - (np.cumsum(degree) - degree)[owner]
    redrawn = np.stack([nodes.last_night(half, RESTLESS / 2, recipe.night) for half in ("even", "odd")])
    dice = nodes[owner].fork(relation.name, redrawn[ordinal & 1, owner] << 32 | ordinal)

    reach = np.searchsorted(REACH_CHANCES, dice.uniform("reach"))
    home = source.community(seats)
    own_taste = source.taste(seats, home)[owner] + 0.12 * (dice.uniform("whim") - 0.5)
    taste = np.where(reach == NICHE, own_taste, dice.uniform("taste"))
    second = nodes.below("second interest", market.communities)
    dst = target.pick(_community(market, reach, home[owner], second[owner], dice), taste, dice)
    dst[reach == BESTSELLER] = target.bestseller(dice[reach == BESTSELLER])
    # People come back to what they like best, so a weight says something about an edge.
    weight = 1 + dice.zipf("visits", np.where(reach == NICHE, 4, 2))
    return Edges(relation.name, source, target, seats[owner], dst, weight.astype(np.float32))


def _community(market: Market, reach: Ints, home: Ints, second: Ints, dice: Dice) -> Ints:
    community = np.where(reach == SECOND_INTEREST, second, home)
    near, far = np.flatnonzero(reach == DEPARTMENT), np.flatnonzero(reach == ANYWHERE)
    first = home[near] - home[near] % market.department_size
    width = np.minimum(market.communities - first, market.department_size)
    community[near] = first + dice[near].below("community", width)
    community[far] = dice[far].below("community", market.communities)
    return community


def _plain(relation: str, source: Population, target: Population, src: Ints, dst: Ints) -> Edges:
    return Edges(relation, source, target, src, dst, np.ones(len(src), np.float32))


def _rings(market: Market, shard: Shard) -> Iterator[Edges]:
    """A ring is a seller whose puppets buy most of its products, hidden among as many innocent views."""
    shoppers, products, sellers = market["shopper"], market["product"], market["seller"]
    grid = np.meshgrid(shard.share(market.rings), range(RING_SEATS["shopper"]), range(RING_SEATS["product"]))
    ring, puppet, item = (axis.ravel() for axis in grid)
    puppets, items = shoppers.ring_seat(ring, puppet), products.ring_seat(ring, item)
    dice = Dice.of(market.recipe.seed, "ring", puppets).fork("item", items)

    yield _plain("sold_by", products, sellers, items, sellers.ring_seat(ring, 0 * ring))[puppet == 0]
    yield _plain("bought", shoppers, products, puppets, items)[dice.uniform("buys") < 0.75]
    yield _plain("viewed", shoppers, products, dice.below("passer-by", shoppers.members), items)
    yield _plain("viewed", shoppers, products, puppets, dice.below("cover", products.members))


def _hub(market: Market, shard: Shard) -> Edges:
    recipe = market.recipe
    hubs, fans = market[recipe.hub_type], market[market.fan_type]
    numbers = shard.share(market.hub_edges)
    if not recipe.hub_distinct:
        fan = Dice.of(recipe.seed, "hub", numbers).below("fan", fans.members)
    elif fans.extras:
        fan = np.where(numbers < fans.members, numbers, numbers - fans.members + fans.first_extra)
    else:
        fan = (numbers * (fans.members / max(market.hub_edges, 1))).astype(np.int64)
    hub = np.full(len(fan), hubs.first_extra)
    if recipe.hub_end == "src":
        return _plain("shown_to", hubs, fans, hub, fan)
    return _plain("viewed", fans, hubs, fan, hub)
