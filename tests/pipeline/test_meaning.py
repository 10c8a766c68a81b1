"""The rotation does real work, and relations and weights mean what they should."""

from unittest import mock

import numpy as np
import pytest

from graphquilt.method import stitching, tuning
from support.recommending import biases
from support.shapes import communities, edge_table, node_table
from tests.pipeline.embedding import by_id, cosines, embed


def seam_score(done):
    """The chance that a cut edge's ends are closer than its source and any node of its target's partition."""
    vectors, partitions = by_id(done)
    sources, targets = (edges := communities(6000, size=1000, mixing=0.02))[
        :, np.ptp(partitions[edges], 0) > 0
    ]
    decoys = targets.copy()
    for partition in np.unique(partitions):
        wanted = partitions[targets] == partition
        decoys[wanted] = np.random.default_rng(0).choice(
            np.flatnonzero(partitions == partition), wanted.sum()
        )
    return np.mean(cosines(vectors, sources, targets) > cosines(vectors, sources, decoys))


def test_from_a_random_start_the_seams_collapse_without_the_rotation(tmp_path):
    edges = edge_table(*communities(6000, size=1000, mixing=0.02))
    rotated = embed(tmp_path, edges, partitions=8, start="random", stitches=0)
    with mock.patch.object(stitching, "multiply", lambda vectors, _rotation: vectors):
        assert "as it would be published" in rotated.again("train").refusal
        unrotated = rotated.again("train", max_alignment_error=100)
    assert seam_score(rotated) > 0.7
    assert seam_score(unrotated) == pytest.approx(0.5, abs=0.06)


TORN = np.arange(2000, 2200)
"""Each of these has edges to two communities: its left one and its right one."""
LEFT, RIGHT = TORN % 10, 10 + TORN // 10 % 10


def pull(communities_of, count, **columns):
    members = communities_of.repeat(count) * 100 + np.random.default_rng(0).integers(100, size=200 * count)
    return edge_table(TORN.repeat(count), members, **columns)


def leaning_left(folder, left, right, **settings):
    """A difference of cosines. By the trainer's loss, odds of ten to one are worth 0.3 at the most."""
    vectors, _ = by_id(embed(folder, edge_table(*communities(2000)), left, right, partitions=3, **settings))
    centres = vectors[:2000].reshape(20, 100, -1).mean(axis=1)
    return (vectors[TORN] * (centres[LEFT] - centres[RIGHT])).sum(axis=1).mean()


@pytest.mark.parametrize(("weight", "least", "most"), [(10.0, 0.15, 1), (1.0, -0.05, 0.05), (0.1, -1, -0.15)])
def test_a_node_leans_towards_its_heavier_edges(tmp_path, weight, least, most):
    assert least < leaning_left(tmp_path, pull(LEFT, 4, weight=weight), pull(RIGHT, 4)) < most


@pytest.mark.parametrize(("heavy", "sign"), [("buys", 1), ("views", -1)])
def test_a_node_leans_towards_the_relation_that_the_settings_favour(tmp_path, heavy, sign):
    edges = pull(LEFT, 4, relation="buys"), pull(RIGHT, 4, relation="views")
    assert sign * leaning_left(tmp_path, *edges, relation_weights={heavy: 10}) > 0.12


def test_a_few_purchases_among_many_views_count_for_more_than_as_many_views_would(tmp_path):
    views = pull(RIGHT, 12, relation="views")
    told_apart = leaning_left(tmp_path / "two", pull(LEFT, 3, relation="buys"), views)
    assert told_apart > leaning_left(tmp_path / "one", pull(LEFT, 3, relation="views"), views) + 0.05


def test_the_halo_draws_together_nodes_that_share_a_neighbour_in_another_partition(tmp_path):
    edges = communities(6000, size=1500, degree=6, mixing=0.1)
    settings = {"partitions": 8, "nodes_per_landmark": 50, "stitches": 0, "max_alignment_error": 100}
    done = embed(tmp_path, edge_table(*edges), node_table(np.arange(6000)), **settings)
    with mock.patch.object(tuning, "HALO_PER_NODE", 0):
        without_halo = done.again("pack")

    vectors, partitions = by_id(done)
    tails, heads = np.hstack([edges, edges[::-1]])
    order = np.lexsort((partitions[tails], heads))
    tails, heads = tails[order], heads[order]
    homes = partitions[tails]
    share = (np.diff(heads) == 0) & (np.diff(homes) == 0) & (homes != partitions[heads])[1:]
    pairs = tails[:-1][share], tails[1:][share]
    assert cosines(vectors, *pairs).mean() > cosines(by_id(without_halo)[0], *pairs).mean() + 0.1


def test_of_equally_popular_nodes_those_in_a_crowd_have_the_lower_bias(tmp_path):
    crowd = np.stack([np.arange(2000).repeat(10), np.random.default_rng(0).integers(2000, 2020, 20_000)])
    apart = 3000 + communities(4000, size=50, degree=10, mixing=0)
    done = embed(tmp_path, edge_table(*crowd), edge_table(*apart), partitions=2)
    published = done.published()
    ids = published.keys.words
    found = biases(done.blobs, published)
    assert np.median(found[ids < 2000]) < np.median(found[ids >= 3000]) - 0.1
