"""Asking the shards about the nodes of the kept arcs, which know them only by the cache's numbers."""

import numpy as np

from graphquilt.dataflow import Shuffle, Task, cache, step
from graphquilt.dataflow.transport import read_columns, read_runs
from graphquilt.kernels.columns import I32, I64, Columns, Mask
from graphquilt.kernels.keys import Keys
from graphquilt.pipeline.common import Rows, T
from graphquilt.pipeline.held import HeldNodes, Marked, RawArcs, count_holders
from graphquilt.pipeline.index.origins import Origins
from graphquilt.pipeline.layout import layout
from graphquilt.pipeline.wanted import Wanted, answer, ask, number_rows


def kept_nodes(task: Task) -> HeldNodes:
    return read_columns(task.blobs, HeldNodes, [cache.left_for(task, "collect.nodes")])


def kept_arcs(task: Task, tails: Mask) -> RawArcs:
    """Only the chosen among the part's own rows have any."""
    return read_runs(task.blobs, RawArcs, cache.left_for(task, "collect.arcs"), tails)


def by_row(task: Task, nodes: HeldNodes, answers: T) -> T:
    """The answers to a part's roll, in the order of its nodes."""
    _, places = number_rows(nodes.own[:0], nodes.handles, layout(task.spec).shards)
    return answers.take(places)


@step("index", per="kept")
def call_roll(task: Task) -> Shuffle[Wanted]:
    """List the nodes of one part of the kept graph for their shards."""
    nodes = kept_nodes(task)
    shards = layout(task.spec).shards
    listed, _ = number_rows(nodes.own[:0], nodes.handles, shards)
    return ask(listed, shards)


class Identities(Columns):
    hashes: I64
    """Of the keys."""
    types: I32
    """In the codes of the cache's night."""


@step("index", per="shard")
def identify(task: Task, roll: Shuffle[Wanted]) -> Shuffle[Identities]:
    """Tell each part who its nodes are."""
    keys = read_columns(task.blobs, Keys, [cache.left_for(task, "number.keys")])
    assert task.spec.cache is not None
    types = Origins.read(task.blobs, task.spec.cache.index).types
    return answer(roll, Identities(keys.hashes(types), keys.types))


@step("index", per="shard")
def renumber_kept(task: Task, roll: Shuffle[Wanted], ranks: Rows, marked: Marked) -> Shuffle[Marked]:
    """Tell each part what its nodes are tonight. One that has gone has no live arc, so anything will do."""
    nobody = Marked(np.zeros(1, np.int64), np.zeros(1, np.int32))
    answers = answer(roll, Marked.concatenated([marked, nobody]).take(ranks.rows))
    holders_without_a_part = max(count_holders(task.spec) + 1 - len(answers.bounds), 0)
    return Shuffle(answers.rows, np.pad(answers.bounds, (0, holders_without_a_part), "edge"))
