"""Asking the shards about the nodes of the kept arcs, which know them only by the cache's numbers."""

import numpy as np

from graphquilt.dataflow import Shuffle, Task, cache, step
from graphquilt.dataflow.transport import Runs, read_columns
from graphquilt.kernels.columns import I32, I64, Columns, Ragged
from graphquilt.kernels.grouping import bounds_of, ranges, scatter, take
from graphquilt.kernels.keys import Keys
from graphquilt.pipeline.common import Rows, T
from graphquilt.pipeline.held import HeldNodes, Marked, RawArcs
from graphquilt.pipeline.index.origins import Origins
from graphquilt.pipeline.layout import layout
from graphquilt.pipeline.wanted import Wanted, answer, ask, number_rows


def kept_nodes(task: Task) -> HeldNodes:
    return read_columns(task.blobs, HeldNodes, [cache.left_for(task, "collect.nodes")])


def kept_arcs(task: Task) -> Runs[RawArcs]:
    return Runs(task.blobs, RawArcs, cache.left_for(task, "collect.arcs"))


class Roll(Columns):
    """Two rows for each shard, with the part's own nodes and then its others, as in `Wanted`."""

    lengths: I64
    gaps: Ragged[I32]


def _roll_of(task: Task, nodes: HeldNodes) -> tuple[I32, I64, I32]:
    """The gap of each own row, the roll's lengths, and the place in it of each row."""
    own, places = number_rows(nodes.own[:0], nodes.own, layout(task.spec).shards)
    wanted = ask(own, layout(task.spec).shards)
    lengths = np.stack([np.diff(wanted.bounds), np.diff(nodes.bounds)])
    starts = bounds_of(lengths.T.ravel())[:-1].reshape(-1, 2).T
    all_places = ranges(starts.ravel(), lengths.ravel())
    all_places[: len(own)] = take(all_places, places)
    return take(wanted.rows.gaps, places), lengths.T.ravel(), all_places


def by_row(task: Task, nodes: HeldNodes, answers: T) -> T:
    """The answers to a part's roll, in the order of its nodes."""
    _, _, places = _roll_of(task, nodes)
    return answers.take(places)


@step("index", per="kept")
def call_roll(task: Task) -> Shuffle[Roll]:
    """List the nodes of one part of the kept graph for their shards."""
    nodes = kept_nodes(task)
    own_gaps, lengths, places = _roll_of(task, nodes)
    gaps = scatter(np.append(own_gaps, nodes.gaps), places)
    return Shuffle(Roll(lengths, gaps), np.arange(0, len(lengths) + 1, 2))


def _answer(roll: Shuffle[Roll], by_rank: T) -> Shuffle[T]:
    answers = answer(Shuffle(Wanted(roll.rows.gaps), bounds_of(roll.rows.lengths)), by_rank)
    return Shuffle(answers.rows, answers.bounds[roll.bounds])


class Identities(Columns):
    hashes: I64
    """Of the keys."""
    types: I32
    """In the codes of the cache's night."""


@step("index", per="shard")
def identify(task: Task, roll: Shuffle[Roll]) -> Shuffle[Identities]:
    """Tell each part who its nodes are."""
    keys = read_columns(task.blobs, Keys, [cache.left_for(task, "number.keys")])
    assert task.spec.cache is not None
    types = Origins.read(task.blobs, task.spec.cache.index).types
    return _answer(roll, Identities(keys.hashes(types), keys.types))


@step("index", per="shard")
def renumber_kept(task: Task, roll: Shuffle[Roll], ranks: Rows, marked: Marked) -> Shuffle[Marked]:
    """Tell each part what its nodes are tonight. One that has gone has no live arc, so anything will do."""
    nobody = Marked(np.zeros(1, np.int64), np.zeros(1, np.int32))
    return _answer(roll, Marked.concatenated([marked, nobody]).take(ranks.rows))
