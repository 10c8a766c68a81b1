"""Prices, bids and the first partitions of the landmarks."""

import numpy as np

from graphquilt.method import handles, partitioning
from graphquilt.method.arcs import Arcs


def loads(labels, partitions):
    return np.bincount(labels, minlength=partitions) * partitions / len(labels)


def test_prices_fill_partitions_that_nobody_prefers():
    """The others are all under the upper limit, so that limit alone would leave these nearly empty."""
    random, partitions, unwanted = np.random.default_rng(0), 200, 4
    places = random.integers(unwanted, partitions, (200_000, partitioning.BIDS))
    places[:, -1] = random.integers(partitions, size=len(places))
    bids = (random.integers([600, 300, 200, 32], size=places.shape) << 16 | places).astype(np.int32)
    free = np.zeros(partitions, np.int32)
    assert loads(partitioning.choose(bids, free), partitions).min() < 0.1
    found = loads(partitioning.choose(bids, partitioning.find_prices(bids, partitions)), partitions)
    assert 0.85 < found.min() < found.max() < 1.1


def test_partitions_that_are_already_even_cost_nothing():
    bids = partitioning.firm_bids(np.arange(800, dtype=np.int32) % 8)
    assert not partitioning.find_prices(bids, 8).any()


def test_two_neighbours_swap_places_unless_one_is_pinned():
    labels, free = np.array([0, 1], np.int32), np.zeros(2, np.int32)
    pair = Arcs.of(labels, 1 - labels, np.ones(2, np.float32), 2)
    above = partitioning.above_their_neighbours(*pair, handles.make(np.arange(2), labels, np.array([9, 1])))
    for pinned, expected in ((np.zeros(2, bool), [1, 0]), (above, [0, 0])):
        assert partitioning.choose(partitioning.bid(pair, labels, pinned, 2, 0), free).tolist() == expected


def test_slack_leaves_a_small_imbalance_alone_but_not_a_large_one():
    def price_of_the_crowded(nodes):
        labels = np.repeat(np.arange(8, dtype=np.int32), [nodes, *[100] * 7])
        return partitioning.find_prices(partitioning.firm_bids(labels), 8, slack=0.3)[0]

    assert price_of_the_crowded(125) == 0 < price_of_the_crowded(200)


def test_prices_divide_crowds_of_identical_nodes():
    """A hub's leaves all follow it, so a partition keeps them all or none until its price is nearly right."""
    random, partitions, nodes = np.random.default_rng(0), 64, 200_000
    hubs = (random.random(nodes) ** 2 * partitions).astype(np.int32)
    leaves = Arcs(np.arange(nodes + 1), nodes + hubs, np.ones(nodes, np.float32))
    labels = np.append(np.full(nodes, partitioning.NOWHERE), np.arange(partitions)).astype(np.int32)
    bids = partitioning.bid(leaves, labels, np.zeros(nodes, bool), partitions, 0)
    found = loads(partitioning.choose(bids, partitioning.find_prices(bids, partitions)), partitions)
    assert 0.85 < found.min() < found.max() < 1.15


def test_the_planes_of_a_bisection_divide_other_vectors_evenly_too():
    vectors = np.random.default_rng(0).normal(size=(20_000, 128)).astype(np.float32)
    labels, planes = partitioning.bisect(vectors[:10_000], np.ones(10_000, np.int64), 7, seed=0)
    assert np.array_equal(planes.find(vectors[:10_000]), labels)
    found = loads(planes.find(vectors[10_000:]), 7)
    assert 0.85 < found.min() < found.max() < 1.15
