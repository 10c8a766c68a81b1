"""Weights that span orders of magnitude are drawn together, and moderate ones are left alone."""

import numpy as np
import pytest

from graphquilt.method.weights import Tempering, logarithms, moments


def tempered(*by_relation):
    relations = np.repeat(np.arange(len(by_relation), dtype=np.int32), list(map(len, by_relation)))
    weights = np.concatenate(by_relation).astype(np.float32)
    result = Tempering.of(moments(relations, weights, len(by_relation))).apply(relations, logarithms(weights))
    return [result[relations == relation] for relation in range(len(by_relation))]


def test_moderate_weights_keep_their_ratios():
    views, buys = tempered([1] * 99 + [10], [4] * 10)
    assert (views[-1] / views[0], buys[0] / views[0]) == pytest.approx((10, 4), rel=0.08)


def test_a_wide_spread_is_narrowed_and_keeps_its_order():
    [spend] = tempered(np.sort(np.random.default_rng(0).lognormal(7, 2, 10_000)))
    assert 0.3 < np.log(spend).std() < 0.5
    assert (np.diff(spend) >= 0).all()


def test_one_outlier_cannot_drown_the_rest():
    [weights] = tempered([1] * 100_000 + [1e30])
    assert weights[-1] / weights[0] == pytest.approx(16, rel=0.1)


def test_a_relation_in_large_units_does_not_drown_another():
    clicks, cents = tempered([1] * 10, [5000] * 10)
    assert cents[0] / clicks[0] == pytest.approx(8, rel=0.08)
