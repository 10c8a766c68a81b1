"""A task that asks the shards about some nodes gets each node's own value."""

import numpy as np
import pytest

from graphquilt.dataflow import Shuffle
from graphquilt.method import handles
from graphquilt.pipeline.common import Nodes, locate
from graphquilt.pipeline.wanted import ShardNodes, Wanted, answer, ask, number_rows


def handles_of(numbers):
    return handles.make(numbers, (numbers % 3).astype(np.int32), numbers % 100)


@pytest.mark.parametrize(("shards", "nodes"), [(1, 500), (8, 5000), (8192, 2**33)])
@pytest.mark.parametrize(("owned", "heads"), [(100, 2000), (0, 2000), (100, 0), (0, 0)])
def test_other_nodes_follow_the_own_in_order_of_shard_and_rank(shards, nodes, owned, heads):
    random = np.random.default_rng(0)
    known = handles_of(random.choice(nodes, 400, replace=False))
    own, others = known[:owned], random.choice(known, heads)
    listed, rows = number_rows(own, others, shards)
    rest = np.setdiff1d(others, own)
    in_order = rest[np.lexsort(locate(handles.numbers(rest), shards)[::-1])]
    assert listed.tolist() == [*own, *in_order]
    assert listed[rows].tolist() == others.tolist()
    assert ShardNodes.of(listed, owned, shards).handles.tolist() == listed.tolist()


def test_a_shard_answers_each_task_with_the_rows_that_it_asked_for():
    shards, random = 4, np.random.default_rng(0)
    everyone = handles_of(np.arange(1000))
    lists = [number_rows(everyone[:0], random.choice(everyone, size), shards)[0] for size in (300, 0, 2)]
    asked = [ask(nodes, shards) for nodes in lists]
    for shard in range(shards):
        gaps = [each.rows.gaps[each.bounds[shard] : each.bounds[shard + 1]] for each in asked]
        received = Shuffle(Wanted(np.concatenate(gaps)), np.cumsum([0, *map(len, gaps)]))
        answers = answer(received, Nodes(everyone[shard::shards]))
        for nodes, got in zip(lists, np.split(answers.rows.handles, answers.bounds[1:-1]), strict=True):
            assert got.tolist() == nodes[handles.numbers(nodes) % shards == shard].tolist()
