"""A hub swamps no task, and gets a good vector."""

import numpy as np
import pytest

from graphquilt.method import handles
from support.inprocess import whole_graph
from support.shapes import communities, edge_table
from tests.pipeline import probes
from tests.pipeline.embedding import by_id, embed
from tests.pipeline.from_outside import night

NODES, FANS = 30_000, 10_000
"""The first FANS nodes have edges to the hub."""

FOLLOWERS, HUB = np.resize(np.arange(FANS), 60_000), np.full(60_000, 10**9)
HUBS = {
    "a target": ("node", edge_table(FOLLOWERS, HUB)),
    "a source of a type of its own": ("seller", edge_table(HUB, FOLLOWERS, src_type="seller")),
    "with neighbours that have no other edge": (
        "node",
        edge_table(np.concatenate([np.arange(FANS), NODES + np.arange(50_000)]), HUB),
    ),
}


@pytest.fixture(scope="module", params=HUBS)
def with_hub(request, tmp_path_factory):
    kind, edges = HUBS[request.param]
    rest = edge_table(*communities(NODES, degree=12))
    return kind, embed(tmp_path_factory.mktemp("hub"), rest, edges, shards=16, partitions=12)


def test_a_hub_swamps_no_task_and_lies_among_its_neighbours(with_hub):
    kind, done = with_hub
    work = done.facts("train", "work")
    assert max(work) <= 1.2 * np.median(work)
    # If the hub's arcs all went to its shard, that would get three times as many as the others.
    assert max(probes.unevenness_of_keys_arcs_and_links(done)) <= 1.5
    closeness = by_id(done)[0][:NODES] @ by_id(done, kind)[0][-1]
    assert np.mean(closeness[:FANS] > np.median(closeness[FANS:])) > 0.9


def test_one_edge_that_is_repeated_endlessly_swamps_no_task(tmp_path):
    rest = edge_table(*communities(NODES, degree=12))
    done = embed(tmp_path, rest, edge_table(HUB, HUB + 1), shards=16, partitions=12, before="train")
    assert probes.unevenness_of_arcs(done) <= 1.5
    nodes, arcs, _ = whole_graph(done)
    pair = np.flatnonzero(handles.degrees(nodes) > 30_000).astype(np.int32)
    assert arcs.of_nodes(pair).heads.tolist() == [pair[1], pair[0]]


VISITORS = 4000 + np.arange(3000)
VISITS = {
    "one page": edge_table(VISITORS, VISITORS * 0),
    "one page, up to three times": edge_table(VISITORS.repeat(1 + VISITORS % 3), np.zeros(6000, np.int64)),
    "two pages": edge_table(VISITORS.repeat(2), np.tile([0, 1], len(VISITORS))),
}


@pytest.mark.parametrize("visits", VISITS)
def test_a_hub_does_not_flee_from_its_visitors(tmp_path, visits):
    customers = np.arange(2, 1000)
    usual = np.hstack([communities(4000), [customers, customers * 0], [customers, customers * 0 + 1]])
    tables = edge_table(*usual), VISITS[visits]
    last = night(tmp_path, *tables, partitions=4)
    cosines = (last.vectors * night(tmp_path, *tables, after=last, partitions=4).vectors).sum(axis=1)
    assert cosines[0] > 0.8
    assert cosines[VISITORS].mean() > 0.8
