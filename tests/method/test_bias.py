import numpy as np

from graphquilt.method.bias import choose


def test_the_usual_ranking_stays_unless_another_is_surely_better():
    rng = np.random.default_rng(0)
    luck = [choose(rng.random((300, 8)), usual=6) for _ in range(100)]
    assert luck.count(6) > 80
    assert choose(rng.random((300, 8)) + 0.2 * (np.arange(8) == 2), usual=6) == 2


def test_a_few_sources_decide_nothing():
    assert choose(np.empty((0, 8)), usual=6) == 6
    assert choose(np.tile(np.arange(8.0), (3, 1)), usual=3) == 3
