"""Putting together each holder's arcs: those that it has kept, and those that come tonight.

The arcs of a split that has gone are known by their origin, and are left out. A node's raw arcs follow it to
another partition a night late, so they are written only once a night.
"""

from typing import NamedTuple, Self, cast

import numpy as np

from graphquilt.dataflow import Cached, Outputs, Shuffle, Task, step
from graphquilt.kernels.columns import I32, I64, Mask, schema
from graphquilt.kernels.compiling import kernel
from graphquilt.kernels.grouping import Values, take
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
)
from graphquilt.pipeline.index.extent import Extent
from graphquilt.pipeline.index.labels import Labels
from graphquilt.pipeline.index.roll import by_row, kept_arcs, kept_nodes
from graphquilt.pipeline.index.route import RoutedArcs, to_holders
from graphquilt.pipeline.layout import layout
from graphquilt.pipeline.wanted import ShardNodes, number_rows


class _Kept(NamedTuple):
    """Some arcs of the task's part of the cache. Their ends are rows of `nodes`."""

    nodes: Marked
    tails: I32
    heads: I32
    positions: I32
    """Where each is among the `values`."""
    values: ArcValues

    @classmethod
    def of(
        cls, task: Task, renumbered: Shuffle[Marked], labels: Labels, extent: Extent, *, staying: bool
    ) -> Self:
        """The live arcs that tonight needs, and that are with their holder, or that are not."""
        assert task.spec.cache is not None
        last = kept_nodes(task)
        nodes = by_row(task, last, Marked.received(renumbered))
        own = nodes.take(np.arange(len(last.own)))
        is_giant = own.has(Mark.GIANT)
        is_sliced_alike = last.tails.has(Mark.GIANT) & (task.spec.cache.parts == count_holders(task.spec))
        is_sliced_anew = is_giant & ~is_sliced_alike
        is_here = is_giant | (own.holders(task.spec) == task.index)
        raw = kept_arcs(task, extent.needs_arcs_of(task, own) & (is_sliced_anew | (is_here == staying)))
        is_chosen = labels.are_live(raw.origins)
        sliced, _ = raw.leaving(is_sliced_anew)
        holders = holders_of_slices(task.spec, nodes.handles[raw.heads[sliced]], raw.times[sliced])
        is_chosen[sliced] &= (holders == task.index) == staying
        if labels.last_relations != labels.relations_with_edges:
            kinds = np.add.outer(2 * labels.kept_relations, np.arange(2, dtype=np.int32)).ravel()
            raw.kinds[:] = take(kinds, raw.kinds)
        return cls(nodes, *_chosen_arcs(raw.bounds, raw.heads, is_chosen), raw)


@kernel("UniTuple(i4[::1], 3)(i8[::1], i4[::1], b1[::1])")
def _chosen_arcs(bounds: I64, heads: I32, is_chosen: Mask) -> tuple[I32, I32, I32]:
    """Their tails, heads and positions. The heads are moved up in place."""
    tails = np.empty_like(heads)
    positions = np.empty_like(heads)
    done = np.uint64(0)
    for tail in range(len(bounds) - 1):
        for arc in range(np.uint64(bounds[tail]), np.uint64(bounds[tail + 1])):
            tails[done] = tail
            heads[done] = heads[arc]
            positions[done] = arc
            done += np.uint64(is_chosen[arc])
    return tails[:done], heads[:done], positions[:done]


@step("index", per="kept")
def forward(task: Task, renumbered: Shuffle[Marked], labels: Labels, extent: Extent) -> Shuffle[RoutedArcs]:
    """Send on the kept arcs that have another holder tonight."""
    nodes, tails, heads, positions, values = _Kept.of(task, renumbered, labels, extent, staying=False)
    values = ArcValues(*(take(getattr(values, column.name), positions) for column in schema(ArcValues)))
    return to_holders(task, nodes, tails, heads, values)


class Collected(Outputs):
    nodes: Cached[HeldNodes]
    arcs: Cached[RawArcs]


@step("index", per="shard")
def collect(
    task: Task,
    announced: Shuffle[Marked],
    routed: Shuffle[RoutedArcs],
    forwarded: Shuffle[RoutedArcs] | None,
    renumbered: Shuffle[Marked] | None,
    labels: Labels,
    extent: Extent,
) -> Collected:
    """Give a row to each end of the holder's arcs, and sort the arcs by those.

    A node whose arcs tonight does not need may have only some of them.
    """
    shards = layout(task.spec).shards
    own = Marked.received(announced)
    own = own.take(np.argsort(own.holders(task.spec) != task.index, kind="stable"))
    sent = RoutedArcs.concatenated([routed.rows, forwarded.rows]) if forwarded else routed.rows
    kept = None
    if renumbered and len(renumbered.rows.handles):
        kept = _Kept.of(task, renumbered, labels, extent, staying=True)
    nodes, tails, heads = _joined(own, sent, kept, shards)
    columns = {column.name: getattr(sent, column.name) for column in schema(ArcValues)}
    if kept:  # A second copy of all the columns would set the peak of memory, here and below.
        for name, column in columns.items():
            columns[name] = _followed_by(column, vars(kept.values).pop(name), kept.positions)
    del kept
    values = ArcValues(**columns)
    order, lengths, heads = in_order(
        tails, heads, values.kinds, values.times, values.logarithms, len(own.marks)
    )
    for column in columns.values():
        column[:] = take(column, order)
    return Collected(
        nodes=HeldNodes(**vars(ShardNodes.of(nodes.handles, len(lengths), shards)), marks=nodes.marks),
        arcs=RawArcs(**columns, lengths=lengths, heads=heads),
    )


def _followed_by(first: Values, others: Values, rows: I32) -> Values:
    both = cast(Values, np.empty(len(first) + len(rows), first.dtype))
    both[: len(first)] = first
    take(others, rows, out=both[len(first) :])
    return both


def _joined(own: Marked, sent: RoutedArcs, kept: _Kept | None, shards: int) -> tuple[Marked, I32, I32]:
    """The holder's nodes, and the rows of the tails and heads of the sent arcs and then of the kept ones."""
    tail_numbers = sent.tail_ranks * np.int64(shards) + sent.tail_shards
    _, tails = number_rows(own.handles, tail_numbers << handles.NUMBER_SHIFT, shards)
    named = Marked(sent.head_handles, sent.head_marks)
    if kept:
        is_used = _are_ends(kept.tails, kept.heads, len(kept.nodes.handles))
        named = Marked.concatenated([named, kept.nodes.where(is_used)])
    nodes, heads = number_rows(own.handles, named.handles, shards)
    marks = np.empty(len(nodes), np.int32)
    marks[heads] = named.marks
    marks[: len(own.marks)] = own.marks
    if kept:
        new_rows = np.zeros(len(is_used), np.int32)
        heads, new_rows[is_used] = np.split(heads, [len(tails)])
        tails = _followed_by(tails, new_rows, kept.tails)
        heads = _followed_by(heads, new_rows, kept.heads)
    return Marked(nodes, marks), tails, heads


@kernel("b1[::1](i4[::1], i4[::1], i8)")
def _are_ends(tails: I32, heads: I32, rows: int) -> Mask:
    found = np.zeros(rows, np.bool_)
    for arc in range(len(tails)):
        found[np.uint32(tails[arc])] = found[np.uint32(heads[arc])] = True
    return found
