"""What the index finds of the exact lists, with the limits that users have."""

import numpy as np
import pytest

import graphquilt
from graphquilt.settings import DIMENSION
from tests.published_runs import publish, unit

PRODUCTS, QUERIES = 300_000, 300


def evenly_spread(rng, count):
    axes = np.linalg.qr(rng.standard_normal((DIMENSION, 10), np.float32))[0].T
    return unit(rng.standard_normal((count, len(axes)), np.float32) @ axes)


def blended(rng, count):
    """Communities are as small as cells, and three nodes in ten lie between two of them."""
    centres = unit(rng.standard_normal((2000, DIMENSION), np.float32))
    weights = 2 * rng.random((count, 1), np.float32) * (rng.random((count, 1)) < 0.3)
    vectors = centres[np.arange(count) % len(centres)] + weights * rng.choice(centres, count)
    return unit(vectors + unit(rng.standard_normal((count, DIMENSION), np.float32)) / 2)


def overlaps(home, shape, *, with_bias):
    vectors, queries = np.split(shape(np.random.default_rng(0), PRODUCTS + QUERIES), [PRODUCTS])
    publish(home, {"product": (list(range(PRODUCTS)), vectors)})
    with graphquilt.open(home) as run:
        found, exact = (
            run.nearest(queries, "product", 20, with_bias=with_bias, exact=it) for it in (False, True)
        )
    return np.array(
        [
            len({one.id for one in some} & {one.id for one in best}) / 20
            for some, best in zip(found, exact, strict=True)
        ]
    )


@pytest.mark.parametrize("with_bias", [False, True])
@pytest.mark.parametrize("shape", [evenly_spread, blended])
def test_the_index_finds_96_in_100_of_the_exact_top_20(tmp_path, shape, with_bias):
    assert overlaps(tmp_path, shape, with_bias=with_bias).mean() >= 0.96
