"""Putting together each holder's arcs: those that it has kept, and those that come tonight.

The arcs of a split that has gone are known by their origin, and are left out. A node's raw arcs follow it to
another partition a night late, so they are written only once a night.
"""

from dataclasses import replace
from typing import NamedTuple, Self

import numpy as np

from graphquilt.dataflow import Cached, Outputs, Shuffle, Task, step
from graphquilt.kernels.columns import I32, Mask, schema
from graphquilt.kernels.grouping import take
from graphquilt.method import handles
from graphquilt.method.arcs import count_arcs_in
from graphquilt.method.ordering import in_order
from graphquilt.pipeline.held import ArcValues, HeldNodes, Marked, RawArcs
from graphquilt.pipeline.index.labels import Labels
from graphquilt.pipeline.index.roll import by_row, kept_arcs, kept_nodes
from graphquilt.pipeline.index.route import RoutedArcs, holders_of_arcs, to_holders
from graphquilt.pipeline.layout import layout
from graphquilt.pipeline.wanted import ShardNodes, number_rows


class _Batch(NamedTuple):
    """Some arcs whose ends are rows of `nodes`."""

    nodes: Marked
    tails: I32
    heads: I32
    values: ArcValues

    @classmethod
    def kept(cls, task: Task, renumbered: Shuffle[Marked], labels: Labels, *, staying: bool) -> Self:
        """The live arcs of the task's part of the cache that are with their holder, or that are not."""
        nodes = by_row(task, kept_nodes(task), Marked.received(renumbered))
        raw = kept_arcs(task)
        is_here: Mask = holders_of_arcs(task, nodes, raw.tails, raw.heads, raw.times) == task.index
        chosen = np.flatnonzero(labels.are_live(raw.origins) & (is_here == staying)).astype(np.int32)
        values = _values_at(raw, chosen)
        kinds = np.add.outer(2 * labels.kept_relations, np.arange(2, dtype=np.int32)).ravel()
        values = replace(values, kinds=take(kinds, values.kinds))
        return cls(nodes, take(raw.tails, chosen), take(raw.heads, chosen), values)


def _values_at(arcs: ArcValues, positions: I32) -> ArcValues:
    return ArcValues(*(take(getattr(arcs, column.name), positions) for column in schema(ArcValues)))


@step("index", per="kept")
def forward(task: Task, renumbered: Shuffle[Marked], labels: Labels) -> Shuffle[RoutedArcs]:
    """Send on the kept arcs that have another holder tonight."""
    return to_holders(task, *_Batch.kept(task, renumbered, labels, staying=False))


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
) -> Collected:
    """Give a row to each end of the holder's arcs, and sort the arcs by those."""
    shards = layout(task.spec).shards
    own = Marked.received(announced)
    own = own.take(np.argsort(own.holders(task.spec) != task.index, kind="stable"))
    sent = RoutedArcs.concatenated([routed.rows, forwarded.rows]) if forwarded else routed.rows
    kept = None
    if renumbered and len(renumbered.rows.handles):
        kept = _Batch.kept(task, renumbered, labels, staying=True)
    nodes, tails, heads, values = _joined(own, sent, kept, shards)
    del kept
    order, lengths, heads = in_order(
        tails, heads, values.kinds, values.times, values.logarithms, len(own.marks)
    )
    columns = {column.name: getattr(values, column.name) for column in schema(ArcValues)}
    for column in columns.values():
        column[:] = take(column, order)  # A second copy of them all would set the peak of memory.
    return Collected(
        nodes=HeldNodes(**vars(ShardNodes.of(nodes.handles, len(lengths), shards)), marks=nodes.marks),
        arcs=RawArcs(**columns, lengths=lengths, heads=heads),
    )


def _joined(own: Marked, sent: RoutedArcs, kept: _Batch | None, shards: int) -> _Batch:
    tail_numbers = sent.tail_ranks * np.int64(shards) + sent.tail_shards
    _, tails = number_rows(own.handles, tail_numbers << handles.NUMBER_SHIFT, shards)
    values: ArcValues = sent
    named = Marked(sent.head_handles, sent.head_marks)
    if kept:
        rows = len(kept.nodes.handles)
        is_used = count_arcs_in(kept.tails, rows) + count_arcs_in(kept.heads, rows) > 0
        named = Marked.concatenated([named, kept.nodes.where(is_used)])
    nodes, heads = number_rows(own.handles, named.handles, shards)
    marks = np.empty(len(nodes), np.int32)
    marks[heads] = named.marks
    marks[: len(own.marks)] = own.marks
    if kept:
        new_rows = np.zeros(len(is_used), np.int32)
        heads, new_rows[is_used] = np.split(heads, [len(tails)])
        tails = np.append(tails, take(new_rows, kept.tails))
        heads = np.append(heads, take(new_rows, kept.heads))
        values = ArcValues.concatenated([values, kept.values])
    return _Batch(Marked(nodes, marks), tails, heads, values)
