"""Vectors and lists that are worse than their evidence allows."""

# ruff: noqa: F811

from types import SimpleNamespace

import numpy as np

from graphquilt.pipeline.publish.exams import Voters
from graphquilt.pipeline.publish.scoring import _Answers
from tests.known_bugs.expected import open_bug, where_it_shows
from tests.pipeline.conftest import nodes_per_landmark  # noqa: F401
from tests.pipeline.test_same_space import dated, kept, night  # noqa: F401


@open_bug("jn5")
def test_accounts_stay_put_as_a_window_without_times_moves_on(night):
    who = np.random.default_rng(0).integers(4000, size=(8, 4000))
    days = [dated(0, each, each - (each % 5 == 4), "used", "device").drop_columns("time") for each in who]
    last = night(days[:-1])
    cosines = kept(last, night(days[1:], last), "shopper", np.unique(who[1:-1]))
    with where_it_shows():
        assert (cosines < 0.5).mean() < 0.01


@open_bug("js3")
def test_the_fitted_bias_finds_as_much_as_plain_cosines():
    """Of 100 held-out edges, the cosines find 59 and the bias finds the others."""
    is_plain = np.arange(100) < 59
    credits = np.stack([is_plain, ~is_plain], axis=1).astype(float)
    answers = SimpleNamespace(credits=credits, voters=Voters(np.arange(100)))
    fitted = _Answers.fit(answers, np.ones(100, bool), usual=1)
    with where_it_shows():
        assert credits[:, fitted].sum() >= credits[:, 0].sum()
