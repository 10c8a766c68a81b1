"""A sound log ends with its latest row, and one with a few wrong dates where the others end."""

import numpy as np
import pytest

from graphquilt.method.recency import DAY, UNDATED
from graphquilt.pipeline.index.stray_times import Milestones, end_of_log

RANDOM = np.random.default_rng(0)
YEAR = RANDOM.integers(365 * DAY, size=1_000_000)
SOUND = {
    "even": YEAR,
    "by the day": YEAR // DAY * DAY,
    "cut just after midnight": YEAR[YEAR < 300 * DAY + 60],
    "open from nine to five": YEAR[(YEAR % DAY) // 3600 // 8 == 1],
    "back from a holiday": YEAR[(YEAR < 350 * DAY) | (YEAR > 364 * DAY)],
    "shrinking": (YEAR.astype(float) ** 2 / (365 * DAY)).astype(np.int64),
    "with a placeholder in the past": np.append(YEAR + 50 * 365 * DAY, np.zeros(2_000_000, np.int64)),
    "nearly all placeholders": np.append(YEAR[:5000] + 50 * 365 * DAY, np.zeros(2_000_000, np.int64)),
    "going on from an import": np.append(np.full(1_000_000, DAY), DAY + YEAR[:6000] // 6),
    "with a backfill stamped on one day": np.append(np.full(3_000_000, 362 * DAY), YEAR),
    "by the month": YEAR // (30 * DAY) * 30 * DAY,
    "sparse": YEAR[:20],
    "tiny": np.array([0, 5, 900 * DAY]),
}
WRONG = {
    "one a day ahead": np.array([366 * DAY]),
    "one clock a week ahead": YEAR[:2000] + 7 * DAY,
    "clocks that are off by any amount": 365 * DAY + RANDOM.exponential(20 * DAY, 500).astype(np.int64),
    "a nearer placeholder in a tenth": np.full(100_000, 68 * 365 * DAY),
    "a placeholder in many rows": np.full(300_000, 253_402_214_400),
    "a placeholder in most rows": np.full(2_000_000, 253_402_214_400),
}


def end_of(times, splits=7, **options):
    parts = np.array_split(np.random.default_rng(0).permutation(times), splits)
    return end_of_log([Milestones.of(part) for part in parts], **options)


@pytest.mark.parametrize("name", SOUND)
def test_a_sound_log_ends_with_its_latest_row(name):
    assert end_of(SOUND[name]) == (SOUND[name].max(), 0)


@pytest.mark.parametrize("name", WRONG)
def test_wrong_dates_hardly_move_the_end(name):
    end, strays = end_of(np.append(YEAR, WRONG[name]))
    assert abs(end - YEAR.max()) < (DAY / 4 if "any amount" in name else 3600)
    assert strays == pytest.approx(np.count_nonzero(WRONG[name] > end), rel=0.1)


def test_the_user_may_vouch_for_a_late_row():
    assert end_of(np.append(YEAR, [400 * DAY, 900 * DAY]), trusted_until=500 * DAY) == (400 * DAY, 1)


def test_a_log_without_dates_has_no_end():
    assert end_of(np.full(10, UNDATED)) == (UNDATED, 0)


@pytest.mark.parametrize("wrong", [[400 * DAY], [400 * DAY] * 500, YEAR[:500] // 365 + 8 * DAY])
def test_a_log_that_is_all_of_one_moment_is_not_continued_by_wrong_dates(wrong):
    assert end_of(np.append(np.full(100_000, DAY), wrong)).time == DAY


def test_a_fiftieth_of_the_rows_may_have_the_wrong_year():
    assert end_of(np.append(YEAR, np.full(20_000, 700 * DAY))).time == YEAR.max()


@pytest.mark.parametrize("splits", [1, 7])
@pytest.mark.parametrize("rows", [20, 200, 200_000])
@pytest.mark.parametrize("wrong", ["one", "a placeholder", "a wrong year", "two wrong years"])
def test_a_minority_after_a_pause_is_not_believed(wrong, rows, splits):
    log = (YEAR[:rows] // 6) + 1000 * DAY
    later = {
        "one": log[:1] + 365 * DAY,
        "a placeholder": np.full(rows // 5, 1100 * DAY),
        "a wrong year": log[: rows // 10] + 365 * DAY,
        "two wrong years": np.append(log[: rows // 20] + 365 * DAY, log[: rows // 20] + 730 * DAY),
    }[wrong]
    assert end_of(np.append(log, later), splits).time == log.max()


@pytest.mark.parametrize(("pause", "rate"), [(10, 1), (10, 0.1), (60, 1), (60, 0.1), (300, 0.5), (300, 3)])
def test_a_log_that_resumes_is_soon_believed_and_never_taken_for_an_older_night(pause, rate):
    resumed = (365 + pause) * DAY + (YEAR[:100_000] / rate).astype(np.int64)
    log = np.append(YEAR[:100_000], resumed)
    soon = min(pause / 16, 14) if rate > 0.3 else pause
    latest = UNDATED
    for night in range(1, 70):
        so_far = log[log < (365 + pause + night) * DAY]
        assert end_of(so_far, lenient=True).time >= latest
        latest = max(latest, end_of(so_far).time)
        assert latest == so_far.max() or night < 1.1 * soon


def test_many_rows_with_the_wrong_year_are_a_log_that_has_lost_most_of_its_traffic():
    """Such a log is sound, so it is believed. The run's date or the clock must tell which it is."""
    goes_on = YEAR[:50_000] + 365 * DAY
    assert end_of(np.append(YEAR, goes_on)) == (goes_on.max(), 0)
