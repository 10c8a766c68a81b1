"""The edges of the synthetic market, divided into *shards* that can each be generated alone."""

import math
from collections.abc import Iterator
from dataclasses import dataclass, replace
from typing import Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

from graphquilt.tools.synth.drift import RESAMPLE_RATE
from graphquilt.tools.synth.keyed_random import Ints, KeyedRandom
from graphquilt.tools.synth.population import RING_SLOTS, Market, Population
from graphquilt.tools.synth.recipe import NodeType

EDGES_PER_SHARD = 1_000_000
HELD_OUT = 200_000
"""About this many edges are held out for scoring, but no more than 2% of a small graph."""
_MOST_EDGES_OF_A_NODE = 2**32
_NIGHT_ZERO = np.datetime64("2027-01-01", "s")
_DAYS_BEFORE_NIGHT_ZERO = 180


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

# An edge's *scope* says where its target is drawn from. The thresholds are the cumulative probabilities
# of the scopes, and the last scope takes what remains.
NICHE, COMMUNITY, SECOND_INTEREST, DEPARTMENT, ANYWHERE, BESTSELLER = range(6)
SCOPE_THRESHOLDS: Final = np.cumsum([0.38, 0.22, 0.16, 0.14, 0.05])


@dataclass(frozen=True)
class Edges:
    """Edges of one relation. Their ends are slots, which become ids only when they are written."""

    relation: str
    source: Population
    target: Population
    src: Ints
    dst: Ints
    weight: NDArray[np.float32]
    night: Ints
    """The night on which each edge was drawn."""

    def __getitem__(self, which: Ints | NDArray[np.bool_]) -> "Edges":
        return replace(
            self, src=self.src[which], dst=self.dst[which], weight=self.weight[which], night=self.night[which]
        )

    def times(self, seed: int) -> NDArray[np.datetime64]:
        """Those of night 0 are spread over the months before it, and the others over their own day."""
        pairs = KeyedRandom.of(seed, self.relation, self.src).fork("target", self.dst)
        days = self.night - pairs.uniform("time") * np.where(self.night, 1, _DAYS_BEFORE_NIGHT_ZERO)
        return np.asarray(_NIGHT_ZERO + (days * 86_400).astype("timedelta64[s]"))


@dataclass(frozen=True)
class Shard:
    index: int
    of: int

    def share(self, count: int) -> Ints:
        """Return this shard's numbers below `count`. A stride gives it some of every community."""
        return np.arange(self.index, count, self.of)


def shards(market: Market) -> list[Shard]:
    count = math.ceil(market.recipe.edges / EDGES_PER_SHARD)
    return [Shard(index, count) for index in range(count)]


def draw(market: Market, shard: Shard) -> tuple[list[Edges], list[Edges]]:
    """Return the shard's edges for the input, and the edges that are held out of it for scoring."""
    kept = []
    held_out = []
    for relation in RELATIONS:
        edges = _ordinary(market, relation, shard)
        out = _is_held_out(market, edges)
        kept.append(edges[~out])
        pairs = np.stack([edges.src[out], edges.dst[out]])
        _, firsts = np.unique(pairs, axis=1, return_index=True)
        held_out.append(edges[out][firsts])
    return [*kept, *_rings(market, shard), _hub(market, shard)], held_out


def _is_held_out(market: Market, edges: Edges) -> NDArray[np.bool_]:
    """Only the pair of ends decides, so a held-out pair is not in the input under any relation."""
    recipe = market.recipe
    pairs = KeyedRandom.of(recipe.seed, edges.source.type, edges.src).fork(edges.target.type, edges.dst)
    return pairs.uniform("held out") < min(0.02, HELD_OUT / recipe.edges)


def _ordinary(market: Market, relation: Relation, shard: Shard) -> Edges:
    recipe = market.recipe
    source = market[relation.source]
    target = market[relation.target]
    slots = shard.share(source.members)
    nodes = KeyedRandom.of(recipe.seed, f"{source.type} node", source.ids(slots))
    mean = (recipe.edges - market.hub_edges) * relation.share / source.members
    degree = (mean * nodes.lognormal("activity", 1.0) + nodes.uniform(relation.name)).astype(np.int64)

    owner = np.repeat(np.arange(len(slots)), degree)
    ordinal = np.arange(len(owner)) - (np.cumsum(degree) - degree)[owner]
    redrawn = np.stack([nodes.last_night(half, RESAMPLE_RATE / 2, recipe.night) for half in ("even", "odd")])
    history = source.history(slots)
    # An edge dates from the night on which its source arrived, or last redrew that half of its edges.
    nights = np.maximum(redrawn, history.arrived)[ordinal & 1, owner]
    random = nodes[owner].fork(relation.name, nights * _MOST_EDGES_OF_A_NODE + ordinal)

    scope = np.searchsorted(SCOPE_THRESHOLDS, random.uniform("reach"))
    own = source.community(history.taste_slots)
    own_taste = source.taste(history.taste_slots, own)[owner] + 0.12 * (random.uniform("whim") - 0.5)
    taste = np.where(scope == NICHE, own_taste, random.uniform("taste"))
    second = nodes.below("second interest", market.communities)
    community = _community(market, scope, own=own[owner], second=second[owner], random=random)
    dst = target.pick(community, taste, random, nights)
    dst[scope == BESTSELLER] = target.bestseller(random[scope == BESTSELLER], nights[scope == BESTSELLER])
    # People come back to what they like best, so a weight says something about an edge.
    weight = 1 + random.zipf("visits", np.where(scope == NICHE, 4, 2))
    return Edges(
        relation.name,
        source,
        target,
        src=slots[owner],
        dst=dst,
        weight=weight.astype(np.float32),
        night=nights,
    )


def _community(market: Market, scope: Ints, own: Ints, second: Ints, random: KeyedRandom) -> Ints:
    community = np.where(scope == SECOND_INTEREST, second, own)
    near = np.flatnonzero(scope == DEPARTMENT)
    far = np.flatnonzero(scope == ANYWHERE)
    first = own[near] - own[near] % market.department_size
    width = np.minimum(market.communities - first, market.department_size)
    community[near] = first + random[near].below("community", width)
    community[far] = random[far].below("community", market.communities)
    return community


def _unweighted(relation: str, source: Population, target: Population, src: Ints, dst: Ints) -> Edges:
    return Edges(relation, source, target, src, dst, np.ones(len(src), np.float32), np.zeros_like(src))


def _rings(market: Market, shard: Shard) -> Iterator[Edges]:
    """In a fraud ring, fake accounts buy most of one seller's products. Random views disguise this."""
    shoppers = market["shopper"]
    products = market["product"]
    sellers = market["seller"]
    grid = np.meshgrid(shard.share(market.rings), range(RING_SLOTS["shopper"]), range(RING_SLOTS["product"]))
    ring, account, item = (axis.ravel() for axis in grid)
    accounts = shoppers.ring_slot(ring, account)
    items = products.ring_slot(ring, item)
    random = KeyedRandom.of(market.recipe.seed, "ring", accounts).fork("item", items)

    yield _unweighted("sold_by", products, sellers, items, sellers.ring_slot(ring, position=0))[account == 0]
    yield _unweighted("bought", shoppers, products, accounts, items)[random.uniform("buys") < 0.75]
    yield _unweighted("viewed", shoppers, products, random.below("passer-by", shoppers.members), items)
    yield _unweighted("viewed", shoppers, products, accounts, random.below("cover", products.members))


def _hub(market: Market, shard: Shard) -> Edges:
    recipe = market.recipe
    hubs = market[recipe.hub_type]
    neighbours = market[market.hub_neighbour_type]
    numbers = shard.share(market.hub_edges)
    if not recipe.hub_distinct:
        neighbour = KeyedRandom.of(recipe.seed, "hub", numbers).below("fan", neighbours.members)
    elif neighbours.extras:
        neighbour = np.where(
            numbers < neighbours.members, numbers, numbers - neighbours.members + neighbours.first_extra
        )
    else:
        neighbour = (numbers * (neighbours.members / max(market.hub_edges, 1))).astype(np.int64)
    hub = np.full(len(neighbour), hubs.first_extra)
    if recipe.hub_end == "src":
        return _unweighted("shown_to", hubs, neighbours, hub, neighbour)
    return _unweighted("viewed", neighbours, hubs, neighbour, hub)
