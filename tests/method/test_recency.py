import numpy as np

from graphquilt.method.recency import SECONDS, UNDATED, ages_of


def test_an_age_is_the_last_level_that_an_edge_has_reached():
    seconds = np.concatenate([SECONDS - 1, SECONDS, SECONDS + 1, np.arange(-5, 5000), [-UNDATED]])
    expected = np.searchsorted(SECONDS, seconds.clip(min=0), side="right") - 1
    assert np.array_equal(ages_of(7 - seconds, now=7), expected)
