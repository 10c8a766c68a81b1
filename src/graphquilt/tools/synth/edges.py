"""The edges of the synthetic market, divided into *chunks* that can each be generated alone."""

import math
from collections.abc import Iterable, Iterator
from typing import Final, NamedTuple

import numpy as np
import pyarrow as pa

from graphquilt.inputs.values import repeated
from graphquilt.tools.synth.drift import RESAMPLE_RATE
from graphquilt.tools.synth.keyed_random import Ints, KeyedRandom
from graphquilt.tools.synth.population import RING_SLOTS, Market, Population
from graphquilt.tools.synth.recipe import NodeType

EDGES_PER_CHUNK = 1_000_000
HELD_OUT = 200_000
"""About this many edges are held out for scoring, but no more than 2% of a small graph."""
_REQUIRED_COLUMNS = ["src_type", "src", "relation", "dst_type", "dst"]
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


class Chunk(NamedTuple):
    number: int
    of: int

    def share(self, count: int) -> Ints:
        """Return this chunk's numbers below `count`. A stride gives it some of every community."""
        return np.arange(self.number, count, self.of)


def chunks(market: Market) -> list[Chunk]:
    count = math.ceil(market.recipe.edges / EDGES_PER_CHUNK)
    return [Chunk(index, count) for index in range(count)]


def draw(market: Market, chunk: Chunk) -> tuple[pa.Table, pa.Table]:
    """Return the chunk's edges for the input, and the edges that are held out of it for scoring."""
    kept, held_out = zip(*(_ordinary(market, relation, chunk) for relation in RELATIONS), strict=True)
    return table_of([*kept, *_rings(market, chunk), _hub(market, chunk)]), table_of(held_out)


def table_of(batches: Iterable[pa.RecordBatch]) -> pa.Table:
    """Give each column one dictionary, because Parquet's writer stops encoding one that changes."""
    return pa.Table.from_batches(batches).unify_dictionaries()


def _edges(
    relation: str,
    source: Population,
    target: Population,
    src: Ints,
    dst: Ints,
    weights: Ints | int = 1,
    nights: Ints | int = 0,
) -> pa.RecordBatch:
    """The edges between these slots, each of which was drawn on one of the `nights`."""
    recipe = source.recipe
    rows = len(src)
    columns = {
        "src_type": repeated(source.type, rows),
        "src": source.ids(src),
        "relation": repeated(relation, rows),
        "dst_type": repeated(target.type, rows),
        "dst": target.ids(dst),
    }
    if recipe.weights:
        columns["weight"] = np.full(rows, weights, np.float32)
    if recipe.times:
        # Those of night 0 are spread over the months before it, and the others over their own day.
        pairs = KeyedRandom.of(recipe.seed, relation, src).fork("target", dst)
        days = nights - pairs.uniform("time") * np.where(nights, 1, _DAYS_BEFORE_NIGHT_ZERO)
        columns["time"] = _NIGHT_ZERO + (days * 86_400).astype("timedelta64[s]")
    return pa.record_batch(columns)


def _ordinary(market: Market, relation: Relation, chunk: Chunk) -> tuple[pa.RecordBatch, pa.RecordBatch]:
    recipe = market.recipe
    source = market[relation.source]
    target = market[relation.target]
    slots = chunk.share(source.members)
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
    weights = 1 + random.zipf("visits", np.where(scope == NICHE, 4, 2))
    src = slots[owner]
    edges = _edges(relation.name, source, target, src, dst, weights, nights)

    # Only the pair of ends decides, so a held-out pair is not in the input under any relation.
    pairs = KeyedRandom.of(recipe.seed, source.type, src).fork(target.type, dst)
    out = pairs.uniform("held out") < min(0.02, HELD_OUT / recipe.edges)
    _, firsts = np.unique([src[out], dst[out]], axis=1, return_index=True)
    return edges.filter(~out), edges.select(_REQUIRED_COLUMNS).filter(out).take(firsts)


def _community(market: Market, scope: Ints, own: Ints, second: Ints, random: KeyedRandom) -> Ints:
    community = np.where(scope == SECOND_INTEREST, second, own)
    near = np.flatnonzero(scope == DEPARTMENT)
    far = np.flatnonzero(scope == ANYWHERE)
    first = own[near] - own[near] % market.department_size
    width = np.minimum(market.communities - first, market.department_size)
    community[near] = first + random[near].below("community", width)
    community[far] = random[far].below("community", market.communities)
    return community


def _rings(market: Market, chunk: Chunk) -> Iterator[pa.RecordBatch]:
    """In a fraud ring, fake accounts buy most of one seller's products. Random views disguise this."""
    shoppers = market["shopper"]
    products = market["product"]
    sellers = market["seller"]
    grid = np.meshgrid(chunk.share(market.rings), range(RING_SLOTS["shopper"]), range(RING_SLOTS["product"]))
    ring, account, item = (axis.ravel() for axis in grid)
    accounts = shoppers.ring_slot(ring, account)
    items = products.ring_slot(ring, item)
    random = KeyedRandom.of(market.recipe.seed, "ring", accounts).fork("item", items)

    yield _edges("sold_by", products, sellers, items, sellers.ring_slot(ring, position=0)).filter(
        account == 0
    )
    yield _edges("bought", shoppers, products, accounts, items).filter(random.uniform("buys") < 0.75)
    yield _edges("viewed", shoppers, products, random.below("passer-by", shoppers.members), items)
    yield _edges("viewed", shoppers, products, accounts, random.below("cover", products.members))


def _hub(market: Market, chunk: Chunk) -> pa.RecordBatch:
    recipe = market.recipe
    hubs = market[recipe.hub_type]
    neighbours = market[market.hub_neighbour_type]
    numbers = chunk.share(market.hub_edges)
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
        return _edges("shown_to", hubs, neighbours, hub, neighbour)
    return _edges("viewed", neighbours, hubs, neighbour, hub)
