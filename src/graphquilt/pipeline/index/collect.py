"""Putting together each holder's arcs: those that it has kept, and those that come tonight.

The arcs of a split that has gone are known by their origin, and are left out. A node's raw arcs follow it to
another partition a night late, so they are written only once a night.
"""

from typing import Any, NamedTuple, Self, cast

import numpy as np

from graphquilt.dataflow import Cached, Outputs, Shuffle, Task, step
from graphquilt.kernels.columns import I32, I64, Mask, schema
from graphquilt.kernels.compiling import kernel
from graphquilt.kernels.grouping import Values, group, take
from graphquilt.method import handles
from graphquilt.method.ordering import in_order
from graphquilt.pipeline.held import (
    ArcValues,
    HeldNodes,
    Mark,
    Marked,
    RawArcs,
    count_holders,
    holders_of_slices,
    keeps_holders,
)
from graphquilt.pipeline.index.labels import Labels
from graphquilt.pipeline.index.roll import by_row, kept_arcs, kept_nodes
from graphquilt.pipeline.index.route import RoutedArcs
from graphquilt.pipeline.layout import layout
from graphquilt.pipeline.wanted import ShardNodes, number_rows


class _Kept(NamedTuple):
    """Some arcs of the task's part of the cache. Their ends are rows of `nodes`."""

    nodes: Marked
    raw: RawArcs
    holders: I32
    """Tonight's. An arc of a split that has gone has one more than the last."""

    @classmethod
    def of(cls, task: Task, renumbered: Shuffle[Marked], labels: Labels, *, staying: bool) -> Self:
        """Those that may be with their holder, or may not be."""
        spec = task.spec
        last = kept_nodes(task)
        nodes = by_row(task, last, Marked.received(renumbered))
        own = nodes.take(np.arange(len(last.own)))
        is_sliced_anew = own.has(Mark.GIANT) & ~(last.tails.has(Mark.GIANT) & keeps_holders(spec))
        holders = np.where(own.has(Mark.GIANT), np.int32(task.index), own.holders(spec))
        is_here = (holders == task.index) & keeps_holders(spec)
        raw = kept_arcs(task).only(is_sliced_anew | (is_here == staying))
        holders = holders.repeat(raw.lengths)
        sliced, _ = raw.leaving(is_sliced_anew)
        holders[sliced] = holders_of_slices(spec, nodes.handles[raw.heads[sliced]], raw.times[sliced])
        holders[~labels.are_live(raw.origins)] = count_holders(spec)
        if labels.last_relations != labels.relations_with_edges:
            kinds = np.add.outer(2 * labels.kept_relations, np.arange(2, dtype=np.int32)).ravel()
            raw.kinds[:] = take(kinds, raw.kinds)
        return cls(nodes, raw, holders)


@step("index", per="kept")
def forward(task: Task, renumbered: Shuffle[Marked], labels: Labels) -> Shuffle[RoutedArcs]:
    """Send on the kept arcs that have another holder tonight."""
    nodes, raw, holders = _Kept.of(task, renumbered, labels, staying=False)
    nobody = count_holders(task.spec)
    if keeps_holders(task.spec):
        holders[holders == task.index] = nobody
    order, bounds = group(holders, nobody + 1)
    del holders
    names = ["tails", "heads", *(column.name for column in schema(ArcValues))]
    tails, heads, *values = (take(raw.pop(name), order[: bounds[nobody]]) for name in names)
    return Shuffle(RoutedArcs.of(task, nodes, tails, heads, ArcValues(*values)), bounds[:-1])


class Collected(Outputs):
    nodes: Cached[HeldNodes]
    arcs: Cached[RawArcs]


@step("index", per="shard", checkpoint=True)
def collect(
    task: Task,
    announced: Shuffle[Marked],
    routed: Shuffle[RoutedArcs],
    forwarded: Shuffle[RoutedArcs] | None,
    renumbered: Shuffle[Marked] | None,
    labels: Labels,
) -> Collected:
    """Give a row to each end of the holder's arcs, and sort the arcs by those."""
    shards = layout(task.spec).shards
    own = Marked.received(announced)
    own = own.take(np.argsort(own.holders(task.spec) != task.index, kind="stable"))
    sent = [routed.rows, forwarded.rows] if forwarded else [routed.rows]
    kept = _Kept(Marked.empty(), RawArcs.empty(), np.empty(0, np.int32))
    if renumbered:
        kept = _Kept.of(task, renumbered, labels, staying=True)
    last, raw = kept.nodes, kept.raw
    staying, is_used = _staying(raw.bounds, raw.heads, kept.holders, task.index, len(last.marks))
    del kept

    def of_sent(column: str) -> Any:
        return np.concatenate([each.pop(column) for each in sent])

    tails = of_sent("tail_ranks") * np.int64(shards) + of_sent("tail_shards") << handles.NUMBER_SHIFT
    tails = number_rows(own.handles, tails, shards)[1]
    ends = [Marked(each.pop("head_handles"), each.pop("head_marks")) for each in sent]
    nodes, heads = _numbered(own, [*ends, last.where(is_used)], shards)
    new_rows = np.zeros(len(is_used), np.int32)
    heads, new_rows[is_used] = np.split(heads, [len(tails)])
    tails = _followed_by(tails, new_rows[: len(raw.lengths)].repeat(raw.lengths), staying)
    heads = _followed_by(heads, new_rows, take(raw.pop("heads"), staying))
    names = [column.name for column in schema(ArcValues)]
    values = ArcValues(*(_followed_by(of_sent(name), raw.pop(name), staying) for name in names))
    order, lengths, heads = in_order(
        tails, heads, values.kinds, values.times, values.logarithms, len(own.marks)
    )
    columns = {name: take(values.pop(name), order) for name in names}
    return Collected(nodes, RawArcs(**columns, lengths=lengths, heads=heads))


@kernel("Tuple((i4[::1], b1[::1]))(i8[::1], i4[::1], i4[::1], i8, i8)")
def _staying(bounds: I64, heads: I32, holders: I32, holder: int, rows: int) -> tuple[I32, Mask]:
    """The positions of that holder's arcs, and whether each row is an end of one."""
    positions = np.empty_like(heads)
    is_end = np.zeros(rows, np.bool_)
    found = np.uint64(0)
    for tail in range(len(bounds) - 1):
        for arc in range(np.uint64(bounds[tail]), np.uint64(bounds[tail + 1])):
            if holders[arc] == holder:
                is_end[tail] = is_end[np.uint32(heads[arc])] = True
                positions[found] = arc
                found += np.uint64(1)
    return positions[:found], is_end


def _numbered(own: Marked, ends: list[Marked], shards: int) -> tuple[HeldNodes, I32]:
    """The holder's nodes, and the row of each of the ends. This uses those up."""
    nodes, rows = number_rows(own.handles, np.concatenate([each.pop("handles") for each in ends]), shards)
    marks = np.empty(len(nodes), np.int32)
    marks[rows] = np.concatenate([each.pop("marks") for each in ends])
    marks[: len(own.marks)] = own.marks
    return HeldNodes(**vars(ShardNodes.of(nodes, len(own.marks), shards)), marks=marks), rows


def _followed_by(first: Values, others: Values, rows: I32) -> Values:
    if not len(rows):
        return first
    both = cast(Values, np.empty(len(first) + len(rows), first.dtype))
    both[: len(first)] = first
    take(others, rows, out=both[len(first) :])
    return both
