import numpy as np

from graphquilt.method.bias import choose


def chosen(*groups, usual, expected=None):
    return choose(groups, usual, usual if expected is None else expected, standard_errors=1.5)


def test_the_usual_ranking_stays_unless_another_is_surely_better():
    rng = np.random.default_rng(0)
    luck = [chosen(rng.random((300, 8)), usual=6) for _ in range(100)]
    assert luck.count(6) > 80
    assert chosen(rng.random((300, 8)) + 0.3 * (np.arange(8) == 2), usual=6) == 2


def test_a_small_gain_moves_the_choice_only_a_little():
    gains = np.tile(1 + 0.03 * np.arange(8), (1000, 1))
    assert chosen(gains, usual=0) == 1
    assert chosen(gains, usual=1, expected=0) == 1


def test_a_large_group_cannot_outvote_a_small_one():
    many = np.tile(1 + 0.3 * np.arange(8), (1000, 1))
    assert chosen(many, many[:50], usual=3) == 7
    assert chosen(many, many[:50, ::-1], usual=3) == 3


def test_a_few_sources_decide_nothing():
    assert chosen(np.empty((0, 8)), usual=6) == 6
    assert chosen(np.tile(np.arange(8.0), (2, 1)), usual=3) == 3
