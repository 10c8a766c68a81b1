"""How a step between nights moves the nodes that its rows touch. It needs no arc of the night.

Each is tied to its vector of the night by a *spring*, and pulled by its latest arcs since:

    vector = unit(stiffness * its degree that night ^ 0.75 * its vector that night + its damped neighbours)
"""

from collections.abc import Sequence
from typing import Any, NamedTuple, TypeAlias

import numpy as np
from numpy.typing import NDArray

from graphquilt.kernels import fixed_point, quantization
from graphquilt.kernels.columns import F32, F64, I8, I32, I64, U8, Columns
from graphquilt.kernels.compiling import kernel
from graphquilt.kernels.elementary import power
from graphquilt.kernels.grouping import bounds_of, group, paired, ranges, renumber
from graphquilt.kernels.linalg import add_scaled, inverse_length, row_dots, scratch, set_scaled
from graphquilt.kernels.quantization import WIDTH_8, encode_row
from graphquilt.kernels.randomness import hashes, random_vectors
from graphquilt.method import handles, tuning
from graphquilt.method.arcs import ARCS
from graphquilt.method.degrees import Degrees
from graphquilt.method.recency import DAY, POPULARITY_SCALE, UNDATED
from graphquilt.settings import DIMENSION

Records: TypeAlias = NDArray[Any]

NODE = [
    ("vector", "u1", WIDTH_8),
    ("says", "f4"),  # The damping of an arc to it.
    ("tie", "f4"),  # The stiffness of its spring, or 0 if it had no edges that night.
    ("tied", "u1", WIDTH_8),
    ("query", "u1", WIDTH_8),
    ("reach", "f4"),  # The mean of its latest targets is reach * query - vector.
    ("basket", "f4"),  # What those weigh, as of the time `last`.
    ("base_bias", "f4"),
    ("last", "i8"),
    ("arcs", "i8"),  # How many it has had since the night. The latest are in a ring.
    ("heads", "i4", tuning.ARCS_OF_A_SPRING),
    ("weights", "f4", tuning.ARCS_OF_A_SPRING),
]
COUNT = np.dtype([("relation", "i4"), ("worth", "f4"), ("degree", "i8"), ("popularity", "i8")])
"""A node's edges of one relation. The next adds its `worth` to the popularity: see `recency._popularity`."""

_FULL_HEAD_START = 1 / (1 - tuning.HEAD_START)
_MOST_PROBES = 2048


class Rows(Columns):
    """New edges. Their ends are positions among some `Nodes`."""

    sources: I32
    targets: I32
    relations: I32
    logarithms: I32
    """Of the weights: see `method.weights`."""
    times: I64

    def ends(self) -> I32:
        return np.column_stack([self.sources, self.targets]).ravel()


class Nodes(NamedTuple):
    records: Records
    """They have at least the fields of `NODE`."""
    counts: Records
    """Each node's, in order of relation."""
    lengths: I64
    """How many of those each has."""

    def degrees(self, field: str = "degree") -> Degrees:
        return Degrees(self.lengths, self.counts["relation"].copy(), self.counts[field].copy())

    def take(self, rows: I32 | I64) -> "Nodes":
        lengths = self.lengths[rows]
        counts = self.counts.take(ranges(bounds_of(self.lengths)[rows], lengths))
        return Nodes(self.records.take(rows), counts, lengths)

    @staticmethod
    def joined(parts: Sequence["Nodes"]) -> "Nodes":
        """As bytes, since NumPy would copy a field at a time."""
        columns = zip(*parts, strict=True)
        return Nodes(
            *(np.concatenate([a.view(np.uint8) for a in each]).view(each[0].dtype) for each in columns)
        )


def counts_of(degrees: Degrees, popularity: Degrees) -> Records:
    """As a night has published them. Only a head start makes an edge count for more than one."""
    counts = np.zeros(len(degrees.relations), COUNT)
    counts["relation"], counts["degree"] = degrees.relations, degrees.edge_counts
    counts["popularity"] = popularity.edge_counts
    each = popularity.edge_counts / (POPULARITY_SCALE * degrees.edge_counts.clip(min=1))
    counts["worth"] = each.clip(1, _FULL_HEAD_START)
    return counts


def tie(nodes: Nodes, names: I64, end: int) -> None:
    """Make ready the records of nodes that have only what the night published, if even that.

    `names` are the hashes of their keys, and `end` is the time of the night's newest edge.
    """
    records, degrees = nodes.records, nodes.degrees().of()
    new = np.flatnonzero(degrees == 0)
    records["vector"][new] = records["query"][new] = quantization.encode(random_vectors(0, names[new]))
    records["tied"] = records["vector"]
    records["tie"] = tuning.STIFFNESS * power(degrees.clip(min=1), tuning.STIFFNESS_EXPONENT) * (degrees > 0)
    # A night does not publish how it made a query. A node's popularity tells how recent its edges are.
    has_query = (records["query"].view("V132") != records["vector"].view("V132")).ravel()
    recent = tuning.SHARE_STILL_IN_VIEW * np.minimum(
        nodes.degrees("popularity").of() / POPULARITY_SCALE, degrees
    )
    records["basket"] = recent.clip(tuning.LEAST_BASKET, tuning.LATEST_EDGES) * has_query
    records["reach"], records["last"] = tuning.USUAL_REACH, end


def counted(nodes: Nodes, rows: Rows, now: int, half_life_days: float) -> Nodes:
    """With these rows added to their degrees and their popularity, which the night reckoned as of `now`."""
    owners = np.arange(len(nodes.lengths)).repeat(nodes.lengths)
    old = len(owners)
    added = paired(rows.ends().astype(np.int64), rows.relations.repeat(2))
    pairs, places = renumber(paired(owners, nodes.counts["relation"]), added)
    counts = np.zeros(len(pairs), COUNT)
    counts[:old] = nodes.counts
    counts["relation"], counts["worth"][old:] = pairs.astype(np.int32), _FULL_HEAD_START
    edges = np.bincount(places, minlength=len(pairs))
    is_dated = rows.times != UNDATED
    faded = _decay((now - rows.times).clip(min=0) * is_dated, half_life_days)
    dated = np.bincount(places, (faded * is_dated).repeat(2), len(pairs))
    after_the_first = (dated - (counts["degree"] == 0)).clip(min=0)
    # The older a node's first edge, the less of a head start it has.
    freshness = np.ones(len(pairs))
    np.minimum.at(freshness, places, faded.repeat(2))
    counts["worth"] = np.minimum(counts["worth"], 1 / (1 - tuning.HEAD_START * freshness))
    gains = np.bincount(places, faded.repeat(2), len(pairs)) + after_the_first * (counts["worth"] - 1)
    counts["popularity"] += np.rint(POPULARITY_SCALE * gains).astype(np.int64)
    counts["degree"] += edges
    lengths = np.bincount(pairs >> 32, minlength=len(nodes.lengths))
    return Nodes(nodes.records, counts.take(np.argsort(pairs, kind="stable")), lengths)


def move(nodes: Nodes, slots: I64, rows: Rows, weights: F32, usual: F32, day: Records) -> None:
    """Give the nodes, which are `counted`, new arcs, vectors and queries. The rows are in order of time.

    Arcs name their heads by their `slots` in the `day`, of which only untouched records are read.
    `usual` is the weight of a usual edge of each relation, against which a spring is stiff.
    """
    records, count = nodes.records, len(slots)
    degrees = nodes.degrees().of()
    damping = handles.damping(handles.make(slots, np.zeros(count, np.int32), degrees))
    records["says"] = damping / tuning.USUAL_DAMPING * (1 - tuning.ECHO / degrees)
    ring = records["arcs"], records["heads"], records["weights"]
    bounds, their_slots, pulls = _remember(*ring, slots, rows.ends(), weights)

    everyone, heads = renumber(slots, their_slots)
    vectors, says, ties = (
        np.concatenate([records[field], day[field][everyone[count:]]]) for field in ("vector", "says", "tie")
    )
    owners = np.arange(count).repeat(nodes.lengths)
    own = (
        np.bincount(owners, nodes.counts["degree"] * usual[nodes.counts["relation"]].astype(float)) / degrees
    )
    table = fixed_point.from_codes(vectors)
    before, tied = vectors[:count], np.ascontiguousarray(records["tied"])
    after = np.empty_like(before)
    # Sources move first, so that a new target follows its buyers.
    order = renumber(np.empty(0, np.int64), np.append(rows.sources, rows.targets).astype(np.int64))[0]
    springs = tied.view(np.int8), says, ties, own.astype(np.float32)
    _solve(table, bounds, heads, pulls, *springs, order, *quantization.parts(after))
    quantization.normalise(after)
    records["vector"] = after
    _lean(records, rows.where(rows.times != UNDATED), table, before, after)


@kernel("Tuple((i8[::1], i8[::1], f4[::1]))(i8[:], i4[:, :], f4[:, :], i8[::1], i4[::1], f4[::1])")
def _remember(arcs: I64, heads: I32, weights: F32, slots: I64, ends: I32, new: F32) -> tuple[I64, I64, F32]:
    """Add the arcs to the rings, and return all that those then hold."""
    for at, tail in enumerate(ends):
        place = arcs[tail] % tuning.ARCS_OF_A_SPRING
        heads[tail, place] = slots[ends[at ^ 1]]
        weights[tail, place] = new[at >> 1]
        arcs[tail] += 1
    bounds = np.zeros(len(arcs) + 1, np.int64)
    bounds[1:] = np.cumsum(np.minimum(arcs, tuning.ARCS_OF_A_SPRING))
    all_heads, all_weights = np.empty(bounds[-1], np.int64), np.empty(bounds[-1], np.float32)
    for tail in range(len(arcs)):
        for place in range(bounds[tail + 1] - bounds[tail]):
            all_heads[bounds[tail] + place] = heads[tail, place]
            all_weights[bounds[tail] + place] = weights[tail, place]
    return bounds, all_heads, all_weights


@kernel(f"void(i1[:, ::1], {ARCS}, i1[:, ::1], f4[::1], f4[::1], f4[::1], i8[::1], i1[:, ::1], f4[:])")
def _solve(
    table: I8,
    bounds: I64,
    heads: I32,
    pulls: F32,
    tied: I8,
    says: F32,
    ties: F32,
    usual: F32,
    order: I64,
    integers: I8,
    scales: F32,
) -> None:
    """One node moves at a time, so that neighbours do not swap places."""
    for node in range(len(order)):
        to_new = tuning.PULL_OF_NEW_ON_OLD if ties[node] else tuning.PULL_OF_NEW_ON_NEW
        for arc in range(bounds[node], bounds[node + 1]):
            weight = min(pulls[arc] / usual[node], tuning.HEAVIEST_PULL)
            pulls[arc] = weight * says[heads[arc]] * (1 if ties[heads[arc]] else to_new)
    sums = scratch(1, DIMENSION)
    for turn in range(tuning.ROUNDS_OF_A_STEP):
        for node in order:
            fixed_point.sum_row(sums, 0, table, heads, pulls, bounds[node], bounds[node + 1])
            stiffness = ties[node] if ties[node] else tuning.STIFFNESS_OF_A_NEW_NODE
            add_scaled(sums, 0, stiffness * inverse_length(tied, node), tied, node)
            set_scaled(sums, 0, inverse_length(sums, 0), sums, 0)
            fixed_point.set_row(table, node, 1, sums, 0)
            if turn == tuning.ROUNDS_OF_A_STEP - 1:
                scales[node] = encode_row(integers, node, sums, 0)


def _decay(seconds: I64, half_life_days: float) -> F64:
    return power(0.5, (seconds / (half_life_days * DAY)).clip(max=30))


def _lean(records: Records, rows: Rows, table: I8, before: U8, after: U8) -> None:
    """Queries, as `recency.attention` makes them. The mean of the earlier targets fades, and is added to."""

    def decay(seconds: I64) -> F32:
        return _decay(seconds, tuning.ATTENTION_DAYS).astype(np.float32)

    times = rows.times
    now, basket = records["last"].copy(), records["basket"].copy()
    np.maximum.at(now, rows.sources, times)
    order, bounds = group(rows.sources, len(records))
    weights = decay(now[rows.sources] - times)
    added = np.bincount(rows.sources, weights, len(records)).astype(np.float32)
    kept = np.minimum(basket * decay(now - records["last"]), (tuning.LATEST_EDGES - added).clip(min=0))
    whole = kept + added
    records["basket"], records["last"] = whole.clip(max=tuning.LATEST_EDGES), now
    shares = np.minimum(tuning.LARGEST_BASKET / records["basket"].clip(min=1), 1) / np.where(
        whole, whole, np.inf
    )
    kept *= np.maximum(basket / tuning.LARGEST_BASKET, 1)
    queries = np.ascontiguousarray(records["query"])
    codes = before.view(np.int8), after.view(np.int8)
    arcs = bounds, rows.targets[order], weights[order]
    _turn(
        table, *arcs, kept, shares.astype(np.float32), records["reach"], *codes, *quantization.parts(queries)
    )
    quantization.normalise(queries)
    records["query"] = queries


@kernel(f"void(i1[:, ::1], {ARCS}, f4[::1], f4[::1], f4[:], i1[:, ::1], i1[:, ::1], i1[:, ::1], f4[:])")
def _turn(
    table: I8,
    bounds: I64,
    targets: I32,
    weights: F32,
    kept: F32,
    shares: F32,
    reach: F32,
    before: I8,
    after: I8,
    queries: I8,
    scales: F32,
) -> None:
    sums = scratch(1, DIMENSION)
    for node in range(len(shares)):
        if not shares[node]:
            for at in range(WIDTH_8):
                queries[node, at] = after[node, at]
            continue
        fixed_point.sum_row(sums, 0, table, targets, weights, bounds[node], bounds[node + 1])
        add_scaled(sums, 0, kept[node] * reach[node] * inverse_length(queries, node), queries, node)
        add_scaled(sums, 0, -kept[node] * inverse_length(before, node), before, node)
        set_scaled(sums, 0, shares[node], sums, 0)
        add_scaled(sums, 0, inverse_length(after, node), after, node)
        shrinking = inverse_length(sums, 0)
        reach[node] = 1 / max(shrinking, 1e-3)
        set_scaled(sums, 0, shrinking, sums, 0)
        scales[node] = encode_row(queries, node, sums, 0)


def ranking_errors(nodes: Nodes, rows: Rows, groups: I32, share: float) -> dict[int, float]:
    """How often, by the night's vectors, a row's target suits its source no better than another row's does.

    Chance scores 1. A group of rows has no error if too few of them can tell. The rows since the night are
    that `share` as many as it had.
    """
    records = nodes.records
    is_known = records["tie"] > 0
    is_known = is_known[rows.sources] & is_known[rows.targets]
    # A ring's rows look like chance too. But they crowd onto a few targets, and shuffled rows do not.
    since = np.bincount(rows.targets, minlength=len(records)) + records["arcs"]
    is_usual = (since <= 1 + tuning.SURGE_OF_A_TARGET * share * nodes.degrees().of())[rows.targets]
    errors = {}
    order, bounds = group(groups, int(groups.max(initial=0)) + 1)
    for number, own in enumerate(np.split(order, bounds[1:-1])):
        probes = own[is_known[own] & is_usual[own]]
        if len(probes) >= max(tuning.FEWEST_PROBES_OF_A_FILE, is_known[own].sum() / 3):
            probes = probes[:: len(probes) // _MOST_PROBES + 1]
            probes = probes[np.lexsort([hashes(0, probes.astype(np.int64)), rows.relations[probes]])]
            sources, targets = (
                fixed_point.from_codes(records["tied"][ends[probes]]) for ends in (rows.sources, rows.targets)
            )
            near = tuning.NEAR_ENOUGH * fixed_point.SCALE**2
            others = row_dots(sources, np.roll(targets, 1, axis=0)).clip(max=near)
            errors[number] = float(2 * np.mean(row_dots(sources, targets) < others))
    return errors
