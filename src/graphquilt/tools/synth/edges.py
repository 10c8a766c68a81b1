"""The edges of the synthetic market, divided into *chunks* that can each be generated alone."""

import math
from collections.abc import Iterable, Iterator
from typing import Final, NamedTuple

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from graphquilt.inputs.values import repeated
from graphquilt.tools.synth.keyed_random import Ints, KeyedRandom
from graphquilt.tools.synth.population import RESAMPLE_RATE, RING_SLOTS, Market, Population
from graphquilt.tools.synth.recipe import NodeType

EDGES_PER_CHUNK = 1_000_000
HELD_OUT = 200_000
"""About this many edges are held out for scoring, but no more than 2% of a small graph."""
REQUIRED_COLUMNS: Final = ["src_type", "src", "relation", "dst_type", "dst"]
_MOST_EDGES_OF_A_NODE = 2**32
NIGHT_ZERO: Final = np.datetime64("2026-01-01", "s")
"""When night 0 ends. It lies in the past, because a run distrusts times that are ahead of the clock."""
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
    planted = [*ring_edges(market, chunk.share(market.rings)), _hub(market, chunk)]
    return table_of([*kept, *planted]), table_of(held_out)


def table_of(batches: Iterable[pa.RecordBatch]) -> pa.Table:
    """Give each column one dictionary, because Parquet's writer stops encoding one that changes."""
    return pa.Table.from_batches(batches).unify_dictionaries()


def edges_between(
    relation: str,
    source: Population,
    target: Population,
    src: Ints,
    dst: Ints,
    weights: Ints | int = 1,
    nights: Ints | int = 0,
) -> pa.RecordBatch:
    """The edges between these slots. Each dates from one of the `nights`, or from when an end arrived."""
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
        nights = np.maximum(nights, np.maximum(source.arrival(src), target.arrival(dst)))
        # Those of night 0 are spread over the months before it, and the others over their own day.
        pairs = KeyedRandom.of(recipe.seed, relation, src).fork("target", dst)
        days = nights - pairs.uniform("time") * np.where(nights, 1, _DAYS_BEFORE_NIGHT_ZERO)
        columns["time"] = NIGHT_ZERO + (days * 86_400).astype("timedelta64[s]")
    return pa.record_batch(columns)


class Aimed(NamedTuple):
    scope: Ints
    dst: Ints
    weights: Ints


def aim(
    market: Market, relation: Relation, slots: Ints, owner: Ints, random: KeyedRandom, nights: Ints
) -> Aimed:
    """Draw a target for each edge, whose source is `slots[owner]`, by the popularity of its night."""
    source = market[relation.source]
    target = market[relation.target]
    taste_slots = source.history(slots).taste_slots
    scope = np.searchsorted(SCOPE_THRESHOLDS, random.uniform("reach"))
    own = source.community(taste_slots)
    own_taste = source.taste(taste_slots, own)[owner] + 0.12 * (random.uniform("whim") - 0.5)
    taste = np.where(scope == NICHE, own_taste, random.uniform("taste"))
    second = _nodes(source, slots).below("second interest", market.communities)
    community = _community(market, scope, own=own[owner], second=second[owner], random=random)
    dst = target.pick(community, taste, random, nights)
    dst[scope == BESTSELLER] = target.bestseller(random[scope == BESTSELLER], nights[scope == BESTSELLER])
    # People come back to what they like best, so a weight says something about an edge.
    return Aimed(scope, dst, weights=1 + random.zipf("visits", np.where(scope == NICHE, 4, 2)))


def is_held_out(market: Market, relation: Relation, src: Ints, dst: Ints) -> NDArray[np.bool_]:
    """Only the pair of ends decides, so a held-out pair is not in the input under any relation."""
    pairs = KeyedRandom.of(market.recipe.seed, relation.source, src).fork(relation.target, dst)
    return pairs.uniform("held out") < min(0.02, HELD_OUT / market.recipe.edges)


def _nodes(population: Population, slots: Ints) -> KeyedRandom:
    return KeyedRandom.of(population.recipe.seed, f"{population.type} node", population.ids(slots))


def _ordinary(market: Market, relation: Relation, chunk: Chunk) -> tuple[pa.RecordBatch, pa.RecordBatch]:
    recipe = market.recipe
    source = market[relation.source]
    target = market[relation.target]
    slots = chunk.share(source.members)
    nodes = _nodes(source, slots)
    mean = (recipe.edges - market.hub_edges) * relation.share / source.members
    degree = (mean * nodes.lognormal("activity", 1.0) + nodes.uniform(relation.name)).astype(np.int64)

    owner = np.repeat(np.arange(len(slots)), degree)
    ordinal = np.arange(len(owner)) - (np.cumsum(degree) - degree)[owner]
    redrawn = np.stack([nodes.last_night(half, RESAMPLE_RATE / 2, recipe.night) for half in ("even", "odd")])
    history = source.history(slots)
    # An edge was drawn on the night on which its source arrived, or last redrew that half of its edges.
    drawn = np.maximum(redrawn, history.arrived)[ordinal & 1, owner]
    random = nodes[owner].fork(relation.name, drawn * _MOST_EDGES_OF_A_NODE + ordinal)
    scope, dst, weights = aim(market, relation, slots, owner, random, drawn)
    moved = history.moved[owner]
    nights = np.where(np.isin(scope, [NICHE, COMMUNITY, DEPARTMENT]), np.maximum(drawn, moved), drawn)

    # An edge goes when its target leaves. The newcomer in that slot gets one from a node of like taste.
    src = slots[owner]
    arrived = target.arrival(dst)
    gone = np.flatnonzero(arrived > nights)
    src[gone] = source.alike(history.taste_slots[owner[gone]], random[gone].fork("newcomer", arrived[gone]))
    nights[gone] = np.maximum(nights[gone], moved[gone])
    edges = edges_between(relation.name, source, target, src, dst, weights, nights)

    out = is_held_out(market, relation, src, dst)
    _, firsts = np.unique([src[out], dst[out]], axis=1, return_index=True)
    return edges.filter(~out), edges.select(REQUIRED_COLUMNS).filter(out).take(firsts)


def _community(market: Market, scope: Ints, own: Ints, second: Ints, random: KeyedRandom) -> Ints:
    community = np.where(scope == SECOND_INTEREST, second, own)
    near = np.flatnonzero(scope == DEPARTMENT)
    far = np.flatnonzero(scope == ANYWHERE)
    first = own[near] - own[near] % market.department_size
    width = np.minimum(market.communities - first, market.department_size)
    community[near] = first + random[near].below("community", width)
    community[far] = random[far].below("community", market.communities)
    return community


def ring_edges(market: Market, rings: Ints) -> Iterator[pa.RecordBatch]:
    """In a fraud ring, fake accounts buy most of one seller's products. Random views disguise this."""
    shoppers = market["shopper"]
    products = market["product"]
    sellers = market["seller"]
    grid = np.meshgrid(rings, range(RING_SLOTS["shopper"]), range(RING_SLOTS["product"]))
    ring, account, item = (axis.ravel() for axis in grid)
    accounts = shoppers.ring_slot(ring, account)
    items = products.ring_slot(ring, item)
    random = KeyedRandom.of(market.recipe.seed, "ring", accounts).fork("item", items)

    yield edges_between("sold_by", products, sellers, items, sellers.ring_slot(ring, position=0)).filter(
        account == 0
    )
    yield edges_between("bought", shoppers, products, accounts, items).filter(random.uniform("buys") < 0.75)
    yield edges_between("viewed", shoppers, products, random.below("passer-by", shoppers.members), items)
    yield edges_between("viewed", shoppers, products, accounts, random.below("cover", products.members))


def _hub(market: Market, chunk: Chunk) -> pa.RecordBatch:
    recipe = market.recipe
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
    return hub_edges(market, neighbour)


def hub_edges(market: Market, neighbour: Ints) -> pa.RecordBatch:
    hubs = market[market.recipe.hub_type]
    neighbours = market[market.hub_neighbour_type]
    hub = np.full(len(neighbour), hubs.first_extra)
    if market.recipe.hub_end == "src":
        return edges_between("shown_to", hubs, neighbours, hub, neighbour)
    return edges_between("viewed", neighbours, hubs, neighbour, hub)
