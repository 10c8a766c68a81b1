"""The rotation does real work, and relations and weights mean what they should."""

from unittest import mock

import numpy as np
import pytest

from graphquilt.pipeline.train import alone
from support.damages import after_training
from support.shapes import communities, edge_table
from tests.pipeline.embedding import by_id, embed
from tests.pipeline.from_outside import night


def test_partitions_that_have_each_turned_their_own_way_come_into_one_space_only_by_the_rotation(tmp_path):
    def turn(subgraph, vectors):
        vectors[:] = np.roll(vectors, 1 + subgraph.handles[0] % 127, axis=1)

    sound = embed(tmp_path, edge_table(*communities(6000, size=1000, mixing=0.02)), partitions=8)
    with after_training(turn)():
        rotated = sound.again("train")
        with mock.patch.object(alone, "multiply", lambda vectors, _rotation: vectors):
            unrotated = sound.again("train", max_alignment_error=100)
    assert np.sum(by_id(rotated)[0] * by_id(sound)[0], axis=1).mean() > 0.9
    assert np.sum(by_id(unrotated)[0] * by_id(sound)[0], axis=1).mean() < 0.1


TORN = np.arange(2000, 2200)
"""Each of these has edges to two communities: its left one and its right one."""
LEFT, RIGHT = TORN % 10, 10 + TORN // 10 % 10


def pull(communities_of, count, **columns):
    members = communities_of.repeat(count) * 100 + np.random.default_rng(0).integers(100, size=200 * count)
    return edge_table(TORN.repeat(count), members, **columns)


def leaning_left(folder, left, right, **settings):
    return leaning_of(night(folder, edge_table(*communities(2000)), left, right, partitions=3, **settings))


def leaning_of(done):
    """A difference of cosines. By the trainer's loss, odds of ten to one are worth 0.3 at the most."""
    vectors = done.vectors
    centres = vectors[:2000].reshape(20, 100, -1).mean(axis=1)
    return (vectors[TORN] * (centres[LEFT] - centres[RIGHT])).sum(axis=1).mean()


@pytest.mark.parametrize(("weight", "least", "most"), [(10.0, 0.15, 1), (1.0, -0.05, 0.05), (0.1, -1, -0.15)])
def test_a_node_leans_towards_its_heavier_edges(tmp_path, weight, least, most):
    assert least < leaning_left(tmp_path, pull(LEFT, 4, weight=weight), pull(RIGHT, 4)) < most


@pytest.mark.parametrize(("heavy", "sign"), [("buys", 1), ("views", -1)])
def test_a_node_leans_towards_the_relation_that_the_settings_favour(tmp_path, heavy, sign):
    edges = pull(LEFT, 4, relation="buys"), pull(RIGHT, 4, relation="views")
    assert sign * leaning_left(tmp_path, *edges, relation_weights={heavy: 10}) > 0.12


@pytest.mark.parametrize("seed", range(3))
def test_a_few_purchases_among_many_views_count_for_more_than_as_many_views_would(tmp_path, seed):
    """A share s counts as s^3/4, so a fourth as many purchases count like views 4^1/4 times as heavy.

    By the loss, that is worth the temperature times ln(4^1/4) in cosines. They count a little more, because
    they are rare at their other ends too.
    """
    views = pull(RIGHT, 12, relation="views")
    tables = edge_table(*communities(2000)), pull(LEFT, 3, relation="buys"), views
    done = night(tmp_path / "two", *tables, partitions=3, seed=seed)
    told_apart = leaning_of(done)
    alike = leaning_left(tmp_path / "one", pull(LEFT, 3, relation="views"), views, seed=seed)
    assert told_apart > alike + max(done.manifest.training_temperature * np.log(4) / 4, 0.04)
    heavier = pull(LEFT, 3, relation="views", weight=4**0.25)
    as_promised = leaning_left(tmp_path / "heavier", heavier, views, weights="literal", seed=seed)
    assert as_promised < told_apart < as_promised + 0.02


def test_a_node_follows_its_new_weights_on_the_next_night(tmp_path):
    """Its edges are last night's, so it must not be taken for one that has only wandered."""
    tables = edge_table(*communities(2000)), pull(RIGHT, 4)
    last = night(tmp_path, *tables, pull(LEFT, 4), partitions=3)
    assert leaning_of(night(tmp_path, *tables, pull(LEFT, 4, weight=10.0), after=last, partitions=3)) > 0.15


def test_of_equally_popular_nodes_those_in_a_crowd_have_the_lower_bias(tmp_path):
    crowd = np.stack([np.arange(2000).repeat(10), np.random.default_rng(0).integers(2000, 2020, 20_000)])
    apart = 3000 + communities(4000, size=50, degree=10, mixing=0)
    done = night(tmp_path, edge_table(*crowd), edge_table(*apart), partitions=2)
    ids, found = np.array([id for _, id in done.nodes]), done.biases
    assert np.median(found[ids < 2000]) < np.median(found[ids >= 3000]) - 0.1
