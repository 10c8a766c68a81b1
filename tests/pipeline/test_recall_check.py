"""The check of recall, on whole nights. In every scene the run's own score falls by more than the limit."""

import numpy as np
import pytest

from graphquilt.runs.recall import lower_recall
from tests.pipeline.test_holdout import Nights, holdout, noise, table
from tests.pipeline.test_time import dated, log


def verdict(folder, before, tonight):
    nights = Nights(folder)
    then, now = (holdout(nights.next(*tables, holdout_share=0.05)) for tables in (before, tonight))
    assert now.recall < 0.85 * then.recall
    return list(lower_recall(now, then, max_loss=0.1))


def market():
    return log(size=20_000)[:2]


def week(first, times=5, on_offers=0.5):
    """Day 0 has so many times the usual traffic, and a share of it goes to a few offers."""
    events = log(days=9, size=27_000)
    peak = log(days=1, size=3000 * times, seed=1)
    peak[1, np.arange(peak.shape[1]) * on_offers % 1 < on_offers] %= 10
    events = np.hstack([peak, events[:, events[2] > 0]])
    return events[:, (first <= events[2]) & (events[2] < first + 7)]


def scrambled(events, share):
    events = events.copy()
    random = np.random.default_rng(0)
    wrong = np.flatnonzero(random.random(events.shape[1]) < share)
    events[1, wrong] = events[1, random.permutation(wrong)]
    return events


NEWCOMERS = {
    "a market of other types": table(noise(), "knows", "blogger", "blog"),
    "a market of the same types and relation": table(noise() + 10_000),
    "a relation of the same shoppers": table(noise() % [[2000], [2500]], "searched", target="term"),
}


@pytest.mark.parametrize("newcomer", NEWCOMERS)
def test_what_joins_the_graph_holds_nothing(tmp_path, newcomer):
    assert not verdict(tmp_path, [table(market())], [table(market()), NEWCOMERS[newcomer]])


@pytest.mark.parametrize("newcomer", NEWCOMERS)
def test_what_joins_the_graph_hides_no_wreck(tmp_path, newcomer):
    assert verdict(tmp_path, [table(market())], [table(scrambled(market(), 0.4)), NEWCOMERS[newcomer]])


def test_a_peak_day_that_leaves_a_window_holds_nothing(tmp_path):
    assert not verdict(tmp_path, [dated(week(0, times=10, on_offers=0.75))], [dated(week(1))])


def test_a_peak_day_that_leaves_a_window_hides_no_wreck(tmp_path):
    assert verdict(tmp_path, [dated(week(0))], [dated(scrambled(week(1), 0.7))])


def test_a_window_whose_recall_really_falls_is_held(tmp_path):
    assert verdict(tmp_path, [dated(week(1))], [dated(scrambled(week(2), 0.3))])


def test_a_newest_day_with_wrong_targets_is_held(tmp_path):
    events = log(days=4, size=24_000)
    older, newest = events[:, events[2] < 3], events[:, events[2] == 3]
    assert verdict(tmp_path, [dated(older)], [dated(older[:, older[2] > 0]), dated(scrambled(newest, 1))])


def test_a_peak_day_that_leaves_a_window_hides_no_wrong_newest_day(tmp_path):
    events = week(1)
    newest = scrambled(log(days=1, size=8000, seed=2), 1) + np.array([[0], [0], [7]])
    assert verdict(tmp_path, [dated(week(0))], [dated(events[:, events[2] < 7]), dated(newest)])


@pytest.mark.parametrize("end", [0, 1], ids=["sources", "targets"])
def test_noise_is_held_though_it_has_new_ids_at_one_end(tmp_path, end):
    junk = noise() % [[2000], [1000]]
    junk[end] += 10_000
    assert verdict(tmp_path, [table(market())], [table(market()), table(junk)])


def test_noise_is_held_where_every_source_is_a_session_of_that_day(tmp_path):
    sessions = scrambled(market(), 0.5) + np.array([[10_000], [0]])
    assert verdict(tmp_path, [table(market())], [table(sessions)])
