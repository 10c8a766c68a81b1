"""A night is held for its recall only if that has fallen on the edges that both runs can be asked."""

from itertools import pairwise

import numpy as np
import pytest

from graphquilt.pipeline.facts import Holdout
from graphquilt.runs.recall import lower_recall


def scored(recall, edges):
    """As a version up to 0.4 recorded it."""
    error = (recall * (1 - recall) / max(edges, 1)) ** 0.5
    return Holdout(
        edges=edges, recall=recall if edges else None, standard_error=error, held_out=0, seen_before=0
    )


def counted(rows=1000, **by_day):
    return Holdout(edges=0, held_out=0, seen_before=0, by_day=by_day, rows=rows)


def day(number, edges, recall):
    hits = round(edges * recall)
    return number, edges, hits, edges, hits


def undated(recall, edges):
    return counted(bought=[day(None, edges, recall)])


def falls(tonight, before, max_loss=0.1):
    return list(lower_recall(tonight, before, max_loss))


@pytest.mark.parametrize("night", [scored, undated])
def test_a_night_that_recommends_much_worse_raises_a_concern(night):
    [found] = falls(night(0.15, 4000), night(0.2, 4000))
    assert "recall on held-out edges fell from 0.200 to 0.150" in found
    assert falls(night(0, 4000), night(0.2, 4000))
    assert not falls(night(0, 4000), night(0.2, 4000), max_loss=1)


@pytest.mark.parametrize("night", [scored, undated])
@pytest.mark.parametrize(
    ("tonight", "last_night"),
    [
        ((0.19, 100_000), (0.2, 100_000)),
        ((0.12, 200), (0.2, 200)),
        ((0, 3), (1, 3)),
        ((0, 0), (0.2, 4000)),
        ((0.2, 4000), (0, 0)),
    ],
    ids=["too small to matter", "within the noise", "too few edges", "no score tonight", "none last night"],
)
def test_a_fall_in_recall_that_proves_nothing_raises_no_concern(night, tonight, last_night):
    assert not falls(night(*tonight), night(*last_night))


@pytest.mark.parametrize("night", [scored, undated])
@pytest.mark.parametrize(("recall", "edges"), [(0.02, 150), (0.15, 400), (0.15, 4000), (0.9, 150)])
def test_sampling_noise_holds_a_sound_night_less_than_once_a_year(night, recall, edges):
    hits = np.random.default_rng(0).binomial(edges, recall, 10_000)
    nights = [night(each / edges, edges) for each in hits.tolist()]
    assert sum(bool(falls(b, a)) for a, b in pairwise(nights)) < len(nights) / 365


def test_a_hard_relation_may_grow():
    before = counted(bought=[day(None, 2000, 0.4)], viewed=[day(None, 200, 0.05)])
    assert not falls(counted(bought=[day(None, 1000, 0.4)], viewed=[day(None, 2000, 0.05)]), before)
    assert falls(counted(bought=[day(None, 1000, 0.3)], viewed=[day(None, 2000, 0.05)]), before)


def test_a_fall_counts_though_every_row_was_dated_anew():
    assert falls(counted(bought=[day(2, 3000, 0.1)]), counted(bought=[day(1, 3000, 0.2)]))


def test_recall_may_fall_with_the_rows_only_if_those_have_expired():
    before = counted(1000, bought=[day(1, 3000, 0.2), day(2, 3000, 0.2)])
    assert not falls(counted(500, bought=[day(2, 3000, 0.12)]), before)
    assert falls(counted(500, bought=[day(2, 3000, 0.08)]), before)
    assert falls(counted(500, bought=[day(1, 1500, 0.12), day(2, 1500, 0.12)]), before)


def test_a_fall_counts_though_the_runs_have_few_edges_on_common_days():
    before = counted(bought=[day(1, 3000, 0.2), day(2, 50, 0.2)])
    assert falls(counted(bought=[day(2, 3000, 0.1), day(3, 50, 0.1)]), before)


@pytest.mark.parametrize(("rows", "on_common_days"), [(1000, 0.4), (500, 0.4), (500, 0.25)])
def test_expired_rows_excuse_no_fall_that_only_the_new_day_shows(rows, on_common_days):
    before = counted(1000, bought=[day(1, 3000, 0.4), day(2, 3000, 0.4)])
    common = day(2, 3000, on_common_days)
    assert not falls(counted(rows, bought=[common, day(3, 1500, 0.9 * on_common_days)]), before)
    assert falls(counted(rows, bought=[common, day(3, 1500, 0.01)]), before)


def test_a_good_new_day_hides_no_fall_on_the_others():
    before = counted(bought=[day(1, 3000, 0.4)])
    assert falls(counted(bought=[day(1, 3000, 0.3), day(2, 3000, 0.5)]), before)


@pytest.mark.parametrize(("recall", "edges"), [(0.15, 30), (0.15, 400), (0.6, 30)])
def test_sampling_noise_holds_a_sound_window_less_than_once_a_year(recall, edges):
    hits = np.random.default_rng(0).binomial(edges, recall, (5000, 7)).tolist()
    nights = [
        counted(bought=[day(first + at, edges, each / edges) for at, each in enumerate(week)])
        for first, week in enumerate(hits)
    ]
    assert sum(bool(falls(b, a)) for a, b in pairwise(nights)) < len(nights) / 365
