"""A sound log ends with its latest row, and one with a few wrong dates where the others end."""

import numpy as np
import pytest

from graphquilt.method.recency import DAY, UNDATED
from graphquilt.pipeline.index.stray_times import Marks, end_of_log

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
    return end_of_log([Marks.of(part) for part in parts], **options)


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


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a log that resumes after a pause looks the same"
)
def test_a_fiftieth_of_the_rows_may_have_the_wrong_year():
    assert end_of(np.append(YEAR, np.full(20_000, 700 * DAY))).time == YEAR.max()
