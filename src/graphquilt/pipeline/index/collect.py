"""Patching each holder's arcs: those that it has kept lose the dropped splits', and gain those that come.

The kept arcs are in order already, so only the others are sorted. A node's raw arcs follow it to another
partition a night late, so they are written only once a night. A fresh night patches an empty graph.
"""

from dataclasses import replace
from typing import Any, NamedTuple, Self

import numpy as np

from graphquilt.dataflow import Cached, Outputs, Shuffle, Task, step
from graphquilt.dataflow.tasks import RunSpec
from graphquilt.kernels.columns import I32, I64, Mask, schema
from graphquilt.kernels.compiling import kernel
from graphquilt.kernels.grouping import group, joined, take
from graphquilt.method import handles, ordering
from graphquilt.pipeline.held import (
    ArcValues,
    Flag,
    Flagged,
    HeldNodes,
    Known,
    RawArcs,
    count_holders,
    holders_of_slices,
    keeps_holders,
)
from graphquilt.pipeline.index.labels import Labels
from graphquilt.pipeline.index.roll import Identities, Tails, call_roll, kept_arcs
from graphquilt.pipeline.index.route import Announced, RoutedArcs
from graphquilt.pipeline.layout import layout
from graphquilt.pipeline.returning import Whereabouts
from graphquilt.pipeline.wanted import ShardNodes, Wanted, number_rows

_VALUES = [column.name for column in schema(ArcValues)]


class _Kept(NamedTuple):
    """Some arcs of the task's part of the cache. Their ends are rows of `nodes`."""

    nodes: Known
    raw: RawArcs
    holders: I32
    """Tonight's, for each tail."""
    sliced: I32
    holders_of_sliced: I32
    """The positions of the arcs that have holders of their own, because their tails have become giants."""

    @classmethod
    def of(
        cls, task: Task, last: Tails, renumbered: Shuffle[Flagged], labels: Labels, *, staying: bool
    ) -> Self:
        """Those that may be with their holder, or may not be."""
        spec = task.spec
        nodes = Known.of_keys(spec, last.by_row(Flagged.received(renumbered)), last.hashes)
        own = nodes.take(np.arange(len(last.flags)))
        is_sliced_anew = own.has(Flag.GIANT) & ~(last.has(Flag.GIANT) & keeps_holders(spec))
        holders = np.where(own.has(Flag.GIANT), np.int32(task.index), own.holders(spec))
        is_here = (holders == task.index) & keeps_holders(spec)
        raw = kept_arcs(task).only(is_sliced_anew | (is_here == staying))
        if labels.last_relations != labels.relations_with_edges:
            kinds = np.add.outer(2 * labels.kept_relations, np.arange(2, dtype=np.int32)).ravel()
            raw.kinds[:] = take(kinds, raw.kinds)
        sliced, _ = raw.leaving(is_sliced_anew)
        of_sliced = holders_of_slices(spec, nodes.handles[raw.heads[sliced]], raw.times[sliced])
        return cls(nodes, raw, holders, sliced, of_sliced)


@step("index", per="kept")
def forward(
    task: Task, renumbered: Shuffle[Flagged], identities: Shuffle[Identities] | None, labels: Labels
) -> Shuffle[RoutedArcs]:
    """Send on the kept arcs that have another holder tonight."""
    last = Tails.kept(task, identities)
    nodes, raw, holders, sliced, of_sliced = _Kept.of(task, last, renumbered, labels, staying=False)
    holders = holders.repeat(raw.lengths)
    holders[sliced] = of_sliced
    nobody = count_holders(task.spec)
    holders[~labels.are_live(raw.origins) | (holders == task.index) & keeps_holders(task.spec)] = nobody
    order, bounds = group(holders, nobody + 1)
    del holders
    tails, heads, *values = (
        take(raw.pop(name), order[: bounds[nobody]]) for name in ["tails", "heads", *_VALUES]
    )
    return Shuffle(RoutedArcs.of(task, nodes, tails, heads, ArcValues(*values)), bounds[:-1])


class Collected(Outputs):
    nodes: HeldNodes
    whereabouts: Whereabouts
    """Of its own rows."""
    arcs: Cached[RawArcs]
    roll: Cached[Shuffle[Wanted]]
    tails: Cached[Tails]


def collect(
    task: Task,
    announced: Shuffle[Announced],
    routed: Shuffle[RoutedArcs],
    forwarded: Shuffle[RoutedArcs] | None,
    renumbered: Shuffle[Flagged] | None,
    identities: Shuffle[Identities] | None,
    labels: Labels,
) -> Collected:
    """Give a row to each end of the holder's arcs, and merge the arcs that come into those that stay."""
    shards = layout(task.spec).shards
    own = Known.of_keys(task.spec, Flagged.received(announced), announced.rows.hashes)
    residents_first = np.argsort(own.holders(task.spec) != task.index, kind="stable")
    own, whereabouts = (
        own.take(residents_first),
        Whereabouts.concatenated([announced.rows]).take(residents_first),
    )
    sent = [routed.rows, forwarded.rows] if forwarded else [routed.rows]
    last, kept, stays = Known.empty(), RawArcs.empty(), np.empty(0, np.bool_)
    if renumbered:
        last, kept, _, sliced, of_sliced = _Kept.of(
            task, Tails.kept(task, identities), renumbered, labels, staying=True
        )
        stays = labels.are_live(kept.origins)
        stays[sliced] &= of_sliced == task.index

    def of_sent(column: str, *others: Any) -> Any:
        return joined(*(each.pop(column) for each in sent), *others)

    tails = of_sent("tail_ranks") * np.int64(shards) + of_sent("tail_shards") << handles.NUMBER_SHIFT
    tails = number_rows(own.handles, tails, shards)[1]
    is_used = _are_ends(kept.bounds, kept.heads, stays, len(last.flags))
    ends = [Known(*map(each.pop, ("head_handles", "head_flags", "head_hashes"))) for each in sent]
    nodes, hashes, heads = _numbered(task.spec, own, [*ends, last.where(is_used)])
    new_rows = np.full(len(is_used), ordering.UNUSED, np.int32)
    heads, new_rows[is_used] = np.split(heads, [len(tails)])

    # A kept arc is out of order if its head has moved in or out, or has become a landmark or ceased to be.
    strays, their_tails = ordering.take_out_strays(kept.bounds, kept.heads, stays, new_rows)
    tails, heads = joined(tails, their_tails), joined(heads, new_rows[kept.heads[strays]])
    added = ArcValues(*(of_sent(name, take(getattr(kept, name), strays)) for name in _VALUES))
    order, lengths, heads = ordering.in_order(
        tails, heads, added.kinds, added.times, added.logarithms, len(own.flags)
    )
    arcs = RawArcs(**{name: take(added.pop(name), order) for name in _VALUES}, lengths=lengths, heads=heads)
    arcs = _merged(kept, stays, new_rows, arcs) if renumbered else arcs
    return Collected(nodes, whereabouts, arcs, *call_roll(task, nodes, hashes))


collect_by_shard = step("index", per="shard", checkpoint=True)(collect)


def _merged(kept: RawArcs, stays: Mask, new_rows: I32, added: RawArcs) -> RawArcs:
    count = len(added.heads) + np.count_nonzero(stays)
    names = [*_VALUES, "lengths", "heads"]
    both = {name: np.empty(count + 1, getattr(added, name).dtype) for name in names if name != "lengths"}
    spacious = RawArcs(**both, lengths=np.empty_like(added.lengths))
    old, new, merged = (tuple(getattr(each, name) for name in names) for each in (kept, added, spacious))
    ordering.merge(old, stays, new_rows, new, merged)
    return replace(spacious, **{name: column[:count] for name, column in both.items()})


@kernel("b1[::1](i8[::1], i4[::1], b1[::1], i8)")
def _are_ends(bounds: I64, heads: I32, stays: Mask, rows: int) -> Mask:
    """Whether each row is an end of an arc that stays."""
    is_end = np.zeros(rows + 1, np.bool_)
    for arc in range(len(heads)):
        is_end[np.uint32(heads[arc] if stays[arc] else rows)] = True
    for tail in range(len(bounds) - 1):
        arc = bounds[tail]
        while arc < bounds[tail + 1] and not stays[arc]:
            arc += 1
        is_end[tail] |= arc < bounds[tail + 1]
    return is_end[:rows]


def _numbered(spec: RunSpec, own: Known, ends: list[Known]) -> tuple[HeldNodes, I64, I32]:
    """The holder's nodes, their hashes, and the row of each of the ends. This uses those up."""
    shards = layout(spec).shards
    nodes, rows = number_rows(own.handles, np.concatenate([each.pop("handles") for each in ends]), shards)
    flags, hashes = np.empty(len(nodes), np.int32), np.zeros(len(nodes), np.int64)
    for name, column in [("flags", flags)] + [("hashes", hashes)] * spec.keeps_hashes:
        column[rows] = joined(*(each.pop(name) for each in ends))
        column[: len(own.flags)] = getattr(own, name)
    for each in ends:
        vars(each).clear()
    return HeldNodes(**vars(ShardNodes.of(nodes, len(own.flags), shards)), flags=flags), hashes, rows
