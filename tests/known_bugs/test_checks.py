"""Nights that the checks misjudge."""

import shutil

import pytest

import graphquilt
from graphquilt.errors import HeldError
from support.nights import shuffled
from tests.earlier_homes import command
from tests.known_bugs.expected import open_bug, where_it_shows
from tests.runs.test_dated_days import Shop, baskets, joined
from tests.runs.test_wrecks_and_sound_changes import log
from tests.upgrade.test_old_records import QUIETLY, made_by_0_3  # noqa: F401


@open_bug("kn5")
def test_a_shuffled_day_of_two_large_baskets_is_held(tmp_path):
    shop, past = Shop(tmp_path), log([300] * 20)
    assert not shop.night(past)
    past = joined(past, baskets(20, 30, 20))
    assert not shop.night(past)
    today = joined(baskets(21, 1, 40, groups=[3]), baskets(21, 1, 40, groups=[4]))
    reason = shop.night(joined(past, shuffled(today, share=1)))
    with where_it_shows():
        assert reason


@open_bug("yb4")
def test_rows_of_a_kept_run_that_0_3_rolled_back_are_held_in_a_graph_of_a_fixed_size(made_by_0_3, tmp_path):  # noqa: F811
    def night(run_id, shopper):
        rows = (made_by_0_3 / "wreck.csv").read_text().replace("s82,", f"{shopper},").splitlines()
        (file := tmp_path / f"{run_id}.csv").write_text("\n".join([rows[0], *rows[:0:-1], ""]))
        graphquilt.embed(file, home, run_id=run_id, **QUIETLY).close()

    command(home := shutil.copytree(made_by_0_3 / "home", tmp_path / "home"), "upgrade")
    for shopper in "ab":
        with pytest.raises(HeldError):
            night(shopper, shopper)
        command(home, "promote", shopper)
    with where_it_shows(pytest.fail.Exception, "DID NOT RAISE"), pytest.raises(HeldError):
        night("rewritten", "s82")
