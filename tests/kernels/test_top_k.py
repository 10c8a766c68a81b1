"""The lists of the best targets, against a plain sort of every score."""

import numpy as np
import pytest

from graphquilt.kernels.grouping import bounds_of
from graphquilt.kernels.linalg import unit
from graphquilt.kernels.quantization import decode, encode, parts
from graphquilt.kernels.top_k import NOBODY, Targets, TopK, nearest

QUERIES, TARGETS = 37, 1003


@pytest.fixture(params=[1, 0.02], ids=["spread", "closer than a byte can tell"])
def scene(request):
    rng = np.random.default_rng(0)
    vectors = rng.normal(size=128) + request.param * rng.normal(size=(QUERIES + TARGETS, 128))
    vectors = unit(vectors.astype(np.float32))
    vectors[0] = 0
    biases = (0.1 * request.param * rng.normal(size=TARGETS)).astype(np.float32)
    biases[::50] = np.nan
    codes = encode(vectors[QUERIES:])
    codes[500:600], biases[500:600] = codes[1], biases[1]
    return vectors[:QUERIES], Targets(codes, biases, rng.permutation(TARGETS))


def all_scores(queries, targets, with_bias=True):
    """By name. Each query is alone and keeps every target, so nothing is ruled out by its bytes."""
    table = np.full((len(queries), TARGETS + 1), -np.inf, np.float32)
    for row, query in zip(table, queries, strict=True):
        lists = TopK(query[None], TARGETS, with_bias=with_bias)
        lists.scan(targets)
        [names], [scores] = lists.ranked()
        row[names] = scores
    plain = queries @ decode(targets.codes).T + with_bias * targets.biases
    np.testing.assert_allclose(table[:, targets.names], np.where(np.isnan(plain), -np.inf, plain), atol=1e-5)
    return table[:, :-1]


def assert_best(lists, table, lengths):
    for names, scores, row, k in zip(*lists.ranked(), table, np.broadcast_to(lengths, QUERIES), strict=True):
        best = [name for name in np.argsort(-row, kind="stable")[:k] if row[name] > -np.inf]
        assert names.tolist() == best + [NOBODY] * (len(names) - len(best))
        assert scores.tolist() == row[best].tolist() + [-np.inf] * (len(names) - len(best))


@pytest.mark.parametrize("with_bias", [True, False])
@pytest.mark.parametrize("k", [1, 20, 2000, np.arange(1, QUERIES + 1)], ids=["1", "20", "all", "ragged"])
def test_a_batch_gets_the_very_lists_that_sorting_gives(scene, k, with_bias):
    queries, targets = scene
    lists = TopK(queries, k, with_bias=with_bias)
    lists.scan(targets)
    assert_best(lists, all_scores(queries, targets, with_bias), k)


def test_a_list_has_only_what_is_in_its_spans_allowed_not_excluded_and_above_its_floor(scene):
    queries, targets = scene
    rng = np.random.default_rng(1)
    table = all_scores(queries, targets)
    bounds = np.array([0, 0, 1, 6, 38, 102, 500, 777, TARGETS])
    meets = rng.random((QUERIES, len(bounds) - 1)) < [0.5, 0.5, 0.5, 0.5, 0.05, 0.2, 1, 0.5]
    excluded = rng.random(table.shape) < np.linspace(0, 0.5, QUERIES)[:, None]
    allowed = rng.random(TARGETS) < 0.7
    floors = np.sort(table)[:, -80].copy()
    seen = bounds_of(excluded.sum(axis=1)), excluded.nonzero()[1].copy()
    lists = TopK(queries, 20, excluded=seen, allowed=allowed, floors=floors)
    lists.scan_spans(targets, bounds[:-1], bounds[1:], *meets.nonzero())

    met = meets.repeat(np.diff(bounds), axis=1)[:, np.argsort(targets.names)]
    assert_best(lists, np.where(met & allowed & ~excluded & (table > floors[:, None]), table, -np.inf), 20)


def test_lists_that_were_made_apart_merge_into_those_of_the_whole(scene):
    queries, targets = scene
    merged = TopK(queries, 20)
    for rows in np.split(np.arange(TARGETS), [7, 550]):
        lists = TopK(queries, 20)
        lists.scan(targets.take(rows))
        names, scores = lists.ranked()
        merged.offer(np.arange(QUERIES).repeat(20), names.ravel(), scores.ravel())
    assert_best(merged, all_scores(queries, targets), 20)


@pytest.mark.parametrize("count", [1, 31, 64, 333])
def test_the_nearest_centre_is_the_first_with_the_highest_product_of_bytes(scene, count):
    _, targets = scene
    centres, rows = targets.codes[490:][:count], np.arange(0, TARGETS, 3, dtype=np.int32)
    integers, scales = parts(centres)
    products = (parts(targets.codes)[0][rows, :128] >> 1).astype(np.float32) @ integers[:, :128].T
    assert nearest(targets.codes, rows, centres).tolist() == (products * scales).argmax(axis=1).tolist()
