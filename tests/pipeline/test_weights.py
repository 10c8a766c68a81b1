"""Weights that span orders of magnitude do little harm if they are noise, and help if they carry signal."""

import numpy as np
import pytest

from support.reweighting import half_false, random_weights
from support.shapes import communities, edge_table
from tests.pipeline.embedding import by_id, embed, nearest

NODES, COMMUNITY = 3000, 100
EDGES = edge_table(*communities(NODES, size=COMMUNITY, mixing=0.3))


def purity(folder, edges, **settings):
    """The share of nodes whose nearest node is of their own community."""
    vectors, _ = by_id(embed(folder, edges, partitions=4, **settings))
    nodes = np.arange(NODES)
    return np.mean(nearest(vectors, nodes) // COMMUNITY == nodes // COMMUNITY)


def test_wild_random_weights_do_little_harm_unless_they_are_taken_literally(tmp_path):
    weighted = random_weights(EDGES, np.random.default_rng(0))
    unweighted = purity(tmp_path / "none", EDGES)
    assert purity(tmp_path / "tempered", weighted) > 0.95 * unweighted
    assert purity(tmp_path / "literal", weighted, weights="literal") < 0.9 * unweighted


@pytest.mark.parametrize("spread", [0.5, 2.0])
def test_weights_that_favour_the_true_edges_do_better_than_none(tmp_path, spread):
    plain, weighted = (half_false(EDGES, np.random.default_rng(0), each) for each in (None, spread))
    assert purity(tmp_path / "weighted", weighted) > purity(tmp_path / "none", plain) + 0.03


@pytest.mark.parametrize("weights", ["tempered", "literal"])
def test_weights_too_small_for_a_float32_keep_their_edges_and_their_ratios(tmp_path, weights):
    edges = communities(1000)
    usual = 2.0 ** np.random.default_rng(0).uniform(-6, 6, edges.shape[1])
    vectors = [
        by_id(
            embed(tmp_path / str(octaves), edge_table(*edges, weight=usual / 2.0**octaves), weights=weights)
        )[0]
        for octaves in (0, 126, 170, 1000)
    ]
    assert all(np.array_equal(vectors[0], each) for each in vectors[1:])
