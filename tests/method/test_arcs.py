"""Sampling the arcs of hubs, merging arcs, and choosing landmarks."""

from collections import Counter

import numpy as np
import pytest

from graphquilt.method import landmarks
from graphquilt.method.arcs import MOST_ARCS, neighbourhoods, sample_hubs


def ints(values):
    return np.array(values, np.int32)


def test_a_hub_keeps_few_arcs_and_its_expected_weights_and_its_rare_relation():
    count = 100_000
    tails, relations = ints([0] * count + [1] * 5), ints([0] * (count - 1) + [7] + [0] * 5)
    weights, degrees = np.resize(np.float32([1, 9]), len(tails)), np.float32([count, 5])
    trials = np.array([sample_hubs(tails, relations, weights, degrees, seed) for seed in range(40)])
    assert np.count_nonzero(trials, axis=1) == pytest.approx(MOST_ARCS, rel=0.15)
    assert [trials[:, parity:count:2].mean() for parity in (0, 1)] == pytest.approx([1, 9], rel=0.06)
    assert (trials[:, count - 1 :] == weights[count - 1 :]).all()


@pytest.mark.parametrize("scale", [1e-40, 1, 1e37])
def test_neighbourhoods_merge_repeats_and_temper_a_common_relation(scale):
    random = np.random.default_rng(0)
    tails, heads, relations = random.integers([[9], [30], [3]], size=(3, 400), dtype=np.int32)
    weights = ((0.1 + random.random(400)) * 3**relations * scale).astype(np.float32)
    merged = neighbourhoods(tails, heads, weights, relations, nodes=10)
    for node in range(10):
        mine, shares = tails == node, Counter()
        masses = np.bincount(relations[mine], weights[mine])
        for head, weight, relation in zip(heads[mine], weights[mine], relations[mine], strict=True):
            shares[head] += weight / masses[relation] ** 0.25
        own = merged.of_nodes(ints([node]))
        assert own.heads.tolist() == list(shares)
        assert own.weights == pytest.approx([s * len(shares) / shares.total() for s in shares.values()], 1e-4)


def test_landmarks_are_the_best_connected_and_each_types_best_and_some_of_the_rest():
    degrees, types = np.random.default_rng(0).permutation(np.arange(10_000)), np.zeros(10_000, np.int32)
    types[degrees < 3] = 2
    chosen = degrees[landmarks.choose(degrees, types, 200)]
    assert len(chosen) == 200
    assert {2, *range(9850, 10_000)} <= set(chosen)
    assert ((chosen > 3) & (chosen < 9000)).sum() >= 10


def test_a_landmark_in_every_hyperedge_gets_few_companions_and_only_true_ones():
    heads = np.stack([np.zeros(500, np.int32), np.arange(1, 501, dtype=np.int32)], axis=1).ravel()
    senders, others, _ = landmarks.cooccurrences(np.arange(0, 1001, 2), heads, 501, 0, 20, 0).T
    assert np.bincount(senders).tolist() == [20] + [1] * 500
    assert ((senders == 0) != (others == 0)).all()


def test_a_hub_keeps_an_arc_of_each_of_many_relations():
    relations = ints([0] * 100_000 + list(range(1, 300)))
    tails, weights = np.zeros_like(relations), np.ones(len(relations), np.float32)
    assert (sample_hubs(tails, relations, weights, np.float32([len(tails)]), 0)[100_000:] == 1).all()
