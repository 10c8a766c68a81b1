"""Sampling the arcs of hubs, merging arcs, and choosing landmarks."""

from collections import Counter

import numpy as np
import pytest

from graphquilt.method import landmarks
from graphquilt.method.arcs import MOST_ARCS, Arcs, neighbourhoods


def merged(tails, heads, weights, kinds, nodes, slices=None, seed=0):
    order = np.lexsort((kinds, heads, tails))
    arcs = Arcs.of(np.int32(tails)[order], np.int32(heads)[order], np.float32(weights)[order], nodes)
    once, names = np.ones(len(order), np.int32), np.arange(max(heads) + nodes + 1)
    return neighbourhoods(arcs, np.int32(kinds)[order], once, names, np.float32(slices or [1] * nodes), seed)


def test_a_hub_keeps_few_arcs_and_its_expected_weights_and_its_rare_relation():
    count = 100_000
    tails, kinds = [0] * count + [1] * 5, [0] * (count - 1) + [7] + [0] * 5
    heads, weights = np.arange(len(tails)), np.resize([1, 9], len(tails))
    trials = [merged(tails, heads, weights, kinds, 2, seed=seed) for seed in range(40)]
    assert [each.counts()[0] for each in trials] == pytest.approx([MOST_ARCS] * 40, rel=0.15)
    light, heavy = sum(np.bincount(each.heads[:-5] % 2, each.weights[:-5]) for each in trials)
    assert heavy / light == pytest.approx(9, rel=0.06)
    common = weights[: count - 1].sum() ** 0.75
    assert (light + heavy) / 40 == pytest.approx(MOST_ARCS, rel=0.06)
    for each in trials:
        assert each.heads[-6:].tolist() == heads[-6:].tolist()
        assert each.weights[-6] == pytest.approx(MOST_ARCS * 9**0.75 / (common + 9**0.75), rel=1e-4)
        assert each.weights[-5:] == pytest.approx(weights[-5:] / weights[-5:].mean())


def test_the_slices_of_a_giant_add_up_to_one_sample():
    heads = np.arange(30_000)
    parts = [
        merged(heads * 0, heads, heads * 0 + 1, heads * 0, 1, [0.75]),
        merged([0], [5], [1], [0], 1, [0.25]),
    ]
    assert [each.weights.sum() for each in parts] == pytest.approx([768, 256], rel=0.1)


@pytest.mark.parametrize("scale", [1e-40, 1, 1e37])
def test_neighbourhoods_merge_repeats_and_temper_a_common_relation(scale):
    random = np.random.default_rng(0)
    tails, heads, relations = random.integers([[9], [30], [3]], size=(3, 400), dtype=np.int32)
    weights = ((0.1 + random.random(400)) * 3**relations * scale).astype(np.float32)
    arcs = merged(tails, heads, weights, relations, nodes=10)
    for node in range(10):
        mine, shares = tails == node, Counter()
        masses = np.bincount(relations[mine], weights[mine])
        for head, weight, relation in sorted(zip(heads[mine], weights[mine], relations[mine], strict=True)):
            shares[head] += weight / masses[relation] ** 0.25
        own = arcs.of_nodes(np.int32([node]))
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
    none, most = np.zeros(501, bool), 20
    senders, others, _ = landmarks.cooccurrences(np.arange(0, 1001, 2), heads, none, most, 0).T
    assert np.bincount(senders).tolist() == [20] + [1] * 500
    assert ((senders == 0) != (others == 0)).all()


def test_a_hub_keeps_an_arc_of_each_of_many_relations():
    kinds = np.array([0] * 100_000 + list(range(1, 300)))
    heads = np.arange(len(kinds))
    assert (
        merged(kinds * 0, heads, np.ones(len(kinds)), kinds, 1).heads[-299:].tolist() == heads[-299:].tolist()
    )
