import numpy as np

from graphquilt.method.bias import choose


def test_the_usual_ranking_stays_unless_another_is_surely_better():
    rng = np.random.default_rng(0)
    luck = [choose(rng.random((300, 8)), usual=6, expected=6, standard_errors=1.5) for _ in range(100)]
    assert luck.count(6) > 80
    assert (
        choose(rng.random((300, 8)) + 0.3 * (np.arange(8) == 2), usual=6, expected=6, standard_errors=1.5)
        == 2
    )


def test_a_small_gain_moves_the_choice_only_a_little():
    gains = np.tile(1 + 0.03 * np.arange(8), (1000, 1))
    assert choose(gains, usual=0, expected=0, standard_errors=1.5) == 1
    assert choose(gains, usual=1, expected=0, standard_errors=1.5) == 1


def test_a_few_sources_decide_nothing():
    assert choose(np.empty((0, 8)), usual=6, expected=6, standard_errors=1.5) == 6
    assert choose(np.tile(np.arange(8.0), (2, 1)), usual=3, expected=3, standard_errors=1.5) == 3
