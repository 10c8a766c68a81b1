"""A hub swamps no task, and gets a good vector."""

import numpy as np
import pytest

from graphquilt.kernels.bitpack import Unpacker
from graphquilt.method import handles
from support.inprocess import prepare, run, whole_graph
from support.shapes import communities, edge_table, write_graph
from tests.pipeline.embedding import by_id, embed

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


def assert_evenly_received(done, step, blob):
    refs = [result.blobs[blob] for result in done.results[step]]
    pieces = [done.blobs.read_sections([(ref, reader) for ref in refs]) for reader in range(refs[0].count)]
    rows = [Unpacker(received).counts().sum() for received in pieces]
    assert max(rows) <= 1.5 * np.median(rows), step


def test_a_hub_swamps_no_task_and_lies_among_its_neighbours(with_hub):
    kind, done = with_hub
    work = done.facts("train", "work")
    assert max(work) <= 1.2 * np.median(work)
    # If the hub's arcs all went to its shard, that would get three times as many as the others.
    for step, blob in ("parse", "keys"), ("route", "arcs"), ("weigh", "cooccurrences"):
        assert_evenly_received(done, step, blob)
    closeness = by_id(done)[0][:NODES] @ by_id(done, kind)[0][-1]
    assert np.mean(closeness[:FANS] > np.median(closeness[FANS:])) > 0.9


def test_one_edge_that_is_repeated_endlessly_swamps_no_task(tmp_path):
    rest = edge_table(*communities(NODES, degree=12))
    done = embed(tmp_path, rest, edge_table(HUB, HUB + 1), shards=16, partitions=12, until="pack")
    assert_evenly_received(done, "route", "arcs")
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
    graph = write_graph(tmp_path / "graph", edge_table(*usual), VISITS[visits])
    last = run(*prepare(graph, tmp_path / "blobs", partitions=4))
    tonight = run(*prepare(graph, tmp_path / "blobs", last.manifest, partitions=4))
    cosines = (by_id(last)[0] * by_id(tonight)[0]).sum(axis=1)
    assert cosines[0] > 0.8
    assert cosines[VISITORS].mean() > 0.8
