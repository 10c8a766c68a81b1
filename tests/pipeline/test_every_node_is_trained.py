"""No node with edges is published with its start, or with a default, in place of a result."""

from unittest import mock

import numpy as np
import pytest

from graphquilt.method import partitioning
from graphquilt.published.parts import PartNodes, read_part
from support.inprocess import prepare, run
from support.shapes import SHAPES, communities, edge_table, node_table, write_graph
from tests.pipeline.embedding import by_id, cosines

NODES, PARTITIONS = 4000, 8
BACKGROUND = communities(NODES)


def guests(nodes):
    """Stars, each of whose leaves has two more edges into one community of the background."""
    leaves, centres = SHAPES["stars"](nodes)
    others = centres // 20 * 100 + np.random.default_rng(0).integers(100, size=(2, len(leaves))) - NODES
    return np.hstack([[leaves, centres], [leaves, others[0]], [leaves, others[1]]])


def rings(nodes):
    """Each has four accounts that took the same four products, and nothing else."""
    one = np.stack([np.arange(4).repeat(4), np.tile(np.arange(4, 8), 4)])
    return (one[:, None] + np.arange(0, nodes, 8)[:, None]).reshape(2, -1)


def night(folder, name, edges, *previous, listed=0):
    """Nothing is held out, so that training sees every edge."""
    tables = edge_table(*np.hstack([BACKGROUND, *edges])), node_table(np.arange(NODES + listed))
    graph = write_graph(folder / name, *tables)
    return run(*prepare(graph, folder / "blobs", *previous, partitions=PARTITIONS, holdout_share=0))


def without_crowding(done):
    nodes = PartNodes.concatenated([read_part(done.blobs, part) for part in done.published().manifest.parts])
    return nodes.words[(nodes.relation_counts > 0) & (nodes.base_bias == 0)].tolist()


def carelessly(bids, prices, choose=partitioning.choose):
    """One node in five goes to its last bid, as it may when partitions are full."""
    bids = bids.copy()
    bids[::5] = bids[::5, -1:]
    return choose(bids, prices)


@pytest.mark.parametrize(
    "shape", [guests, rings, *map(SHAPES.get, ["pairs", "stars", "star", "chain", "tree", "grid", "islands"])]
)
def test_on_a_fresh_night_and_on_the_next_two(tmp_path, shape):
    old, new = NODES + shape(200), NODES + 300 + shape(200)
    with mock.patch.object(partitioning, "choose", carelessly):
        fresh = night(tmp_path, "fresh", [old], listed=400)
        second = night(tmp_path, "second", [old, new], fresh.manifest, listed=400)
        continued = night(tmp_path, "continued", [old, new], second.manifest, listed=400)
    assert second.spec.continues and continued.spec.continues
    for name, done, edges in ("fresh", fresh, old), ("second", second, new), ("continued", continued, new):
        assert without_crowding(done) == [], name
        best = np.full(NODES + 600, -1.0)
        for ends in edges:
            np.maximum.at(best, ends, cosines(by_id(done)[0], *edges))
        assert best[edges].min() > 0.6, name


def test_a_night_puts_a_listed_node_where_its_first_edges_lead(tmp_path):
    edges = NODES + guests(400)
    centres = NODES + np.arange(0, 400, 20)
    first = night(tmp_path, "first", [edges[:, ~np.isin(edges[1], centres)]], listed=400)
    second = night(tmp_path, "second", [edges], first.manifest, listed=400)
    assert second.spec.continues
    vectors, _ = by_id(second)
    means = vectors[:NODES].reshape(-1, 100, 128).mean(axis=1)
    fits = vectors[centres] @ (means / np.linalg.norm(means, axis=1, keepdims=True)).T
    assert fits.diagonal().min() > 0.6


def test_a_market_that_was_only_listed_is_as_new_as_any(tmp_path):
    first = night(tmp_path, "first", [], listed=2000)
    second = night(tmp_path, "second", [NODES + communities(2000)], first.manifest)
    assert not second.spec.keeps_cut
