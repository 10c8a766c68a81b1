"""Nothing that earlier runs did changes a verdict: not a return, a weekend, or the time of day."""

import numpy as np
import pyarrow as pa
import pytest

from graphquilt import Table
from support.shapes import edge_table
from tests.runs.chain import Chain

HOUR = 3600


def purchases(hours, relation="bought", *, is_dated=True, old_row=False):
    """Each hour has 20 shoppers of its own, who buy three items each."""
    hours = np.array([*[-5000] * old_row, *hours]).repeat(60)[59 * old_row :]
    rows = 60 * hours + np.arange(-59 * old_row, len(hours) - 59 * old_row) % 60 * (hours >= 0)
    shoppers = rows // 3
    items = shoppers % 10 * 100 + (rows * 2_654_435_761 >> 9) % 97 * (1 + rows * rows % 7) % 100
    times = {"time": (1_700_006_400 + HOUR * hours + rows % 60).astype("datetime64[s]")} if is_dated else {}
    return edge_table(shoppers, items, src_type="shopper", relation=relation, dst_type="item", **times)


def with_other_shoppers(edges, share):
    """They have other baskets too, so that no count changes, and no neighbours pass from one to another."""
    is_wrong = np.random.default_rng(0).random(10**5)[edges["src"].to_numpy()] < share
    for end, wrong in [("src", lambda ids: ids + 10**7), ("dst", np.random.default_rng(1).permutation)]:
        ids = edges[end].to_numpy().copy()
        ids[is_wrong] = wrong(ids[is_wrong])
        edges = edges.set_column(edges.column_names.index(end), end, pa.array(ids))
    return edges


def window(hour, **how):
    """It has three whole days and the hours of today, and moves at midnight."""
    return purchases(range(hour // 24 * 24 - 72, hour), **how)


TIMETABLES = {
    "every hour": [94, 95, 96, 97, 98],
    "twice a day, with a weekend": [96, 108, 120, 132, 168, 180],
    "a run is missed": [85, 93, 101, 109, 125, 133, 141],
}


@pytest.mark.parametrize("old_row", [False, True], ids=["a plain window", "a very old row"])
@pytest.mark.parametrize("hours", TIMETABLES.values(), ids=TIMETABLES)
def test_any_run_may_move_a_dated_window_and_none_may_lose_as_many_nodes_otherwise(tmp_path, hours, old_row):
    chain, keep = Chain(tmp_path), "3d" if old_row else None
    assert not chain.night(window(hours[0], old_row=old_row))
    for hour in hours[1:]:
        sound = window(hour, old_row=old_row)
        assert chain.night(Table(with_other_shoppers(sound, share=0.3), keep=keep))
        assert not chain.night(Table(sound, keep=keep))


@pytest.mark.parametrize("hours", TIMETABLES.values(), ids=TIMETABLES)
def test_a_window_without_times_needs_its_turnover_declared_and_then_any_run_may_move_it(tmp_path, hours):
    nights = [[window(hour, is_dated=False)] for hour in hours]
    assert any(Chain(tmp_path).held(*nights))
    chain = Chain(tmp_path, max_turnover={"bought": 0.7}, max_shrink=0.3)
    assert [chain.night(*tables) for tables in nights] == [""] * len(hours)
    assert "max_turnover" in chain.night(with_other_shoppers(nights[-1][0], share=0.75))


def test_a_promoted_loss_of_nodes_does_not_excuse_the_next(tmp_path):
    chain = Chain(tmp_path)
    for day in range(3):
        assert bool(chain.night(purchases(range(36 * day, 36 * day + 72), is_dated=False))) == (day > 0)
        chain.promote()
    assert "max_turnover" in chain.night(purchases(range(108, 180), is_dated=False))


@pytest.mark.parametrize("is_dated", [False, True])
@pytest.mark.parametrize("nights_with_it", [1, 2])
def test_a_relation_that_fails_soon_after_it_has_begun_is_missed(tmp_path, nights_with_it, is_dated):
    """The end of a relation that came by mistake is the same bytes, and a rollback undoes that."""
    chain = Chain(tmp_path)
    bought, rated = (purchases(range(100), relation, is_dated=is_dated) for relation in ("bought", "rated"))
    assert not any(chain.held(*[[bought]] * 3, *[[bought, rated[::10]]] * nights_with_it))
    assert "all 600 edges of relation 'rated' are gone" in chain.night(bought)


@pytest.mark.parametrize("wrecks_before", [1, 3])
@pytest.mark.parametrize("sound_since", [1, 2])
def test_a_wreck_that_was_once_current_does_not_excuse_the_same_wreck(tmp_path, wrecks_before, sound_since):
    chain = Chain(tmp_path)
    whole = purchases(range(100), is_dated=False)
    assert not any(chain.held(*[[whole[:3000]]] * wrecks_before, *[[whole]] * sound_since))
    assert "fell by 50.0%" in chain.night(whole[:3000])


@pytest.mark.parametrize("is_dated", [False, True])
@pytest.mark.parametrize("age", [1, 4])
def test_an_old_copy_of_a_small_relations_window_is_not_the_end_of_a_wreck(tmp_path, age, is_dated):
    chain = Chain(tmp_path)
    log = purchases(range(400), is_dated=False)
    nights = [
        [log, purchases(range(24 * day, 24 * day + 48), "viewed", is_dated=is_dated)] for day in range(5)
    ]
    for tables in nights:
        chain.night(*tables)
        chain.promote()
    assert "relation 'viewed'" in chain.night(*nights[-1 - age])
