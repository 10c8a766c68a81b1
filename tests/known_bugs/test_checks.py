"""Nights that the checks misjudge."""

import pyarrow as pa
import pytest

from support.nights import shuffled
from tests.known_bugs.expected import open_bug, where_it_shows
from tests.runs.chain import Chain
from tests.runs.test_wrecks_and_sound_changes import edges, held_days, log, purchases


@open_bug("kn5")
def test_a_small_shops_second_night_is_held_if_its_newest_day_is_shuffled(tmp_path):
    chain = Chain(tmp_path)
    sound = log([200] * 8)
    assert not chain.night(sound)
    reason = chain.night(pa.concat_tables([sound, shuffled(edges(*purchases(8, 200)), share=1)]))
    with where_it_shows():
        assert reason


@open_bug("ue3")
def test_ordinary_days_after_an_import_are_not_thin(tmp_path):
    chain = Chain(tmp_path)
    assert not chain.night(log([15_000]))
    reason = chain.night(log([15_000, *[1000] * 5]))
    with where_it_shows():
        assert not reason


@open_bug("kn34")
def test_a_lost_day_is_held_though_only_one_basket_precedes_it(tmp_path):
    chain = Chain(tmp_path)
    assert not chain.night(log([1, 5000, *[1000] * 4]))
    reason = chain.night(log([1, 0, *[1000] * 5]))
    with where_it_shows():
        assert reason


@open_bug("kn3")
@pytest.mark.parametrize(
    "others",
    [
        pytest.param(lambda day: [[30] * day] * 16, id="sixteen more tables"),
        pytest.param(lambda day: [[30] * 10 + [300] * (day - 10)], id="a sale in a small table"),
    ],
)
def test_a_stopped_table_is_held_whatever_runs_beside_it(nights, tmp_path, others):
    held = held_days(nights, tmp_path, lambda day: [[300] * 10, *others(day)], [10, 13])
    with where_it_shows():
        assert held == [13]
