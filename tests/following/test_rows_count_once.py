"""A step has the rows that a night would read, however files are cut, moved, rewritten or described."""

import os
import time
from contextlib import ExitStack
from functools import partial

import numpy as np
import pandas as pd
import pytest

import graphquilt
from graphquilt import Table
from graphquilt.following import follower
from graphquilt.following.known_rows import KnownRows
from graphquilt.published.overlay import Overlay
from tests.earlier_homes import command
from tests.following.shop import MIDNIGHT, QUIETLY, Shop, hour, purchases, trade

YESTERDAY, TODAY = "date=2027-01-09", "date=2027-01-10"


def by_the_day(rows: pd.DataFrame) -> pd.DataFrame:
    return rows.assign(time=rows.time.dt.floor("D"))


def test_a_file_that_was_half_taken_keeps_its_own_repeats(shop, monkeypatch):
    monkeypatch.setattr(follower, "ROWS_OF_A_STEP", 400)
    shop.write(f"{TODAY}/0", *[by_the_day(hour(0, 250))] * 5)
    for _ in range(4):
        with shop.looking() as look:
            look(should_stop=lambda: True)
    assert shop.degrees() == shop.expected()


def test_repeats_wait_for_their_original_to_go_and_then_count(shop, monkeypatch):
    old = shop.files[f"{YESTERDAY}/a"]
    expected = shop.expected() + shop.degrees_in(pd.concat([hour(0), hour(1)]))
    with shop.looking(wait=600) as look:
        for part in range(2):
            shop.write(f"{TODAY}/{part}", old[part::2], hour(part))
            look()
        assert shop.degrees() == expected
        shop.remove(f"{YESTERDAY}/a")
        look()
        assert shop.degrees() == expected
        shop.write(f"{TODAY}/again", old[:100], hour(2))
        look()
        assert shop.degrees() == expected + shop.degrees_in(hour(2))
        later = time.monotonic() + 600
        monkeypatch.setattr(
            "graphquilt.following.waiting.time", type("Clock", (), {"monotonic": lambda: later})
        )
        look()
    assert shop.degrees() == shop.expected()


def test_a_file_that_has_gone_excuses_each_row_once(tmp_path):
    shop = Shop(tmp_path, dated=False)
    shop.night()
    old = shop.files[f"{YESTERDAY}/a"]
    shop.remove(f"{YESTERDAY}/a")
    for name, rows in ("half", old[::2]), ("other", old[1::2]), ("fresh", pd.concat([old[:200], hour(0)])):
        shop.write(f"{TODAY}/{name}", rows)
        with shop.looking() as look:
            look()
    assert shop.degrees() == shop.expected()


def test_a_file_of_little_but_repeats_is_left_out_with_a_warning(shop):
    expected = shop.expected()
    shop.write(f"{TODAY}/piece", shop.files[f"{YESTERDAY}/a"][:500])
    with shop.looking() as look:
        assert "500 of its rows are left out while those stay" in look()
        assert not look()
    assert shop.degrees() == expected


@pytest.mark.parametrize("copied_first", [False, True])
def test_rows_that_move_to_another_table_count_once(tmp_path, copied_first):
    shop, archive = Shop(tmp_path), tmp_path / "archive"
    archive.mkdir()
    shop.path("date=2027-01-07/a").rename(archive / "7.parquet")
    shop.source = [Table(archive), Table(shop.lake)]
    graphquilt.embed(shop.source, shop.home, run_id="night", **QUIETLY).close()
    (archive / "8.parquet").write_bytes(shop.path("date=2027-01-08/a").read_bytes())
    with shop.looking() as look:
        if copied_first:
            look()
        shop.path("date=2027-01-08/a").unlink()
        shop.write(f"{TODAY}/0", hour(0))
        look()
    assert shop.degrees() == shop.expected()


@pytest.mark.parametrize("form", ["int96", "csv"])
def test_a_name_bounds_no_files_times(tmp_path, form):
    shop = Shop(tmp_path, form=form)
    shop.write(f"{YESTERDAY}/late", late := trade(500, -9000, -8000))
    shop.write("date=2027-01-01/early", hour(0))
    shop.night(date="2027-01-09", window="9d")
    shop.write(f"{YESTERDAY}/late", late[::-1])
    with shop.looking() as look:
        look()
    assert shop.degrees() == shop.expected()


def test_this_months_folder_is_listed_though_a_later_one_is_there(tmp_path, monkeypatch):
    monkeypatch.setattr("graphquilt.inputs.arrivals.MOST_LISTED", 1)
    shop = Shop(tmp_path)
    shop.write("date=2027-01-01/a", trade(500, -60, 0))
    shop.night(date="2027-01-09", window="3d")
    with shop.looking() as look:
        for number in range(2):
            shop.write(f"date=2027-01-01/{number}", hour(number))
            look()
    assert shop.degrees() == shop.expected()


@pytest.mark.parametrize("edit", ['weight = "dst"', 'relation = "took"', 'csv_ids = "string"', "weight ="])
def test_no_step_is_taken_while_a_table_is_read_in_another_way(shop, edit):
    (graph := shop.folder / "graph.toml").write_text(plain := '[[table]]\nsource = "lake"\n')
    lake, shop.lake = shop.lake, graph
    with shop.followed() as running:
        shop.lake = lake
        shop.write(f"{TODAY}/0", hour(0))
        shop.wait_for(expected := shop.expected())
        graph.write_text(plain + edit)
        running.says(f"no step for now: {graph}" if edit == "weight =" else "is read in another way")
        shop.write(f"{TODAY}/1", hour(1))
        assert shop.degrees() == expected
        graph.write_text(plain)
        shop.wait_for()


@pytest.mark.parametrize(("keep", "minutes"), [("forever", -5000), (None, -20_000)])
def test_an_oldest_file_that_has_not_expired_makes_a_night(tmp_path, keep, minutes):
    shop = Shop(tmp_path)
    shop.write("import", purchases(9000, [1, 9], minutes))
    shop.write("later-import", purchases(9001, [1, 9], -4400))
    table = Table(shop.lake, keep=keep)
    graphquilt.embed(table, shop.home, run_id="night", **QUIETLY).close()
    shop.remove("import", "later-import")
    shop.write(f"{TODAY}/0", hour(0))
    with graphquilt.embed(table, shop.home, run_id="next", incremental=True, **QUIETLY) as run:
        assert run.night == "next"


def newest_edge(shop: Shop) -> pd.Timestamp:
    with graphquilt.open(shop.home) as run:
        return pd.Timestamp(run.chosen.record.dates["newest_edge"])


def test_late_rows_fade_and_hide_no_newer_one(tmp_path):
    shop = Shop(tmp_path)
    shop.write("old", purchases(1, [8000, 8008], -5000))
    shop.night()
    shoppers = np.arange(0, 1600, 8)
    shop.write("late", purchases(shoppers, 8000, -1440 * 3000), purchases(shoppers, 8000, -1440 * 3001))
    shop.write(f"{TODAY}/0", purchases(shoppers[:40], 8008, 480))
    with shop.step() as run:
        dead, selling = run.biases("product", [8000, 8008])
    assert dead < selling and newest_edge(shop) == MIDNIGHT + pd.Timedelta(hours=8)


@pytest.mark.parametrize("years", [0.1, 10, 7000])
def test_a_stray_date_counts_as_none(shop, years):
    stray = np.datetime64("2027-01-10", "s") + np.timedelta64(int(365 * years), "D")
    shop.write(f"{TODAY}/stray", purchases([1, 2, 3], 1).assign(time=stray))
    with shop.looking() as look:
        assert "3 new rows are dated long after the others" in look()
        shop.write(f"{TODAY}/0", rows := hour(0))
        look()
    assert shop.degrees() == shop.expected() and newest_edge(shop) == rows.time.max()


def test_each_file_with_enough_rows_has_its_own_verdict(shop):
    for number, sound in enumerate([[700] * 4, [100]]):
        wrong = trade(700, 0, 60, seed=90 + number)
        shop.write(f"wrong-{number}", wrong.assign(dst=np.roll(wrong.dst, 1)))
        for seed, count in enumerate(sound):
            shop.write(f"sound-{number}-{seed}", trade(count, 0, 60, seed))
        shop.step().close()
        assert shop.degrees() == shop.expected(without=["wrong-0", "wrong-1"])
    assert "\nwarning: 700 rows wait" in command(shop.home, "status")


def test_a_type_comes_only_with_its_first_node(shop):
    useless = purchases(1, 1, 1, weight=0.0).assign(dst_type="coupon")
    shop.write(f"{TODAY}/0", useless, purchases(1, [1, 2], 1, weight=1.0).assign(dst_type="shop"))
    with shop.step() as run:
        assert list(run.types) == ["product", "shopper", "shop"]
        assert run.degrees("shop", [1, 2]).tolist() == [1, 1]


def test_a_file_is_judged_whole_however_it_is_cut(tmp_path, monkeypatch):
    monkeypatch.setattr(follower, "ROWS_OF_A_STEP", 1000)
    shop = Shop(tmp_path, dated=False)
    shop.write("one", lone := purchases(9000, 1))
    shop.night()
    old = [shop.files[f"date=2027-01-0{day}/a"] for day in (8, 9)]
    expected = shop.expected() + shop.degrees_in(hour(0, 3000))
    shop.write("compacted", pd.concat([lone, *old, hour(0, 3000)]).sort_values("src"))
    with shop.looking() as look:
        look()
    assert shop.degrees() == expected


def test_a_large_file_that_is_sorted_by_target_gets_one_verdict(shop, monkeypatch):
    monkeypatch.setattr(follower, "ROWS_OF_A_STEP", 2000)
    wrong = hour(0, 30_000)
    shop.write("wrong", wrong.assign(dst=np.sort(wrong.dst)))
    shop.step().close()
    assert shop.degrees() == shop.expected(without=["wrong"])


def test_a_step_that_is_refused_publishes_none_of_its_rows(shop, monkeypatch):
    monkeypatch.setattr(follower, "ROWS_OF_A_STEP", 400)
    expected = shop.expected()
    shop.write(f"{TODAY}/0", hour(0, 1000))
    shop.write(f"{TODAY}/1", hour(1), purchases(1, 1, 90).assign(src=None))
    with pytest.raises(graphquilt.BadInputError, match="null"):
        shop.step()
    assert shop.degrees() == expected


def test_the_limit_on_bad_rows_is_for_a_table_and_not_for_each_file(shop, capsys):
    table = Table(shop.lake, max_bad_rows=3)
    shop.write(f"{TODAY}/0", hour(0), purchases(1, [1, 2], 30).assign(src=None))
    graphquilt.embed(table, shop.home, incremental=True, **QUIETLY).close()
    assert "skipped 2 of the 302 rows" in capsys.readouterr().err
    assert "they skipped 2 bad rows" in command(shop.home, "status")
    shop.write(f"{TODAY}/1", hour(1), purchases(1, [1, 2], 90).assign(src=None))
    with pytest.raises(graphquilt.BadInputError, match="too many bad rows"):
        graphquilt.embed(table, shop.home, incremental=True, **QUIETLY)


def test_an_earlier_steps_rows_are_read_from_the_home_only_once(shop, monkeypatch):
    monkeypatch.setattr("graphquilt.following.known_rows._ROWS_IN_MEMORY", 500)
    reads, read = [], KnownRows.read
    monkeypatch.setattr(KnownRows, "read", lambda known, at: reads.append(at) or read(known, at))
    with shop.looking() as look:
        for number in range(24):
            shop.write(f"{TODAY}/{number}", by_the_day(hour(number, 20 + 180 * (number % 2))))
            if number % 4 == 3:
                look()
    assert len(reads) == len(set(reads)) == 23 and shop.degrees() == shop.expected()


def test_ties_do_not_go_by_what_is_in_memory(shop):
    shop.write(f"{TODAY}/0", purchases(np.arange(900), 9000 + np.arange(900) % 300, 1))
    with shop.step() as run:
        stock = run.stock("product", range(9000, 9300))
        ask = partial(run.recommend, "shopper", [None], "product", context=[[]], only=stock)
        before = ask()
        run.preload("product", only=stock)
        assert len(before[0]) == 10 and ask() == before


def test_a_large_lookup_reads_each_of_a_steps_buckets_about_once(shop, monkeypatch):
    shop.write(f"{TODAY}/0", purchases(np.arange(20_000) % 1600, 9000 + np.arange(20_000), 1))
    monkeypatch.setattr("graphquilt.published.lookup._BUCKETS_AT_ONCE", 500)
    asked, read = [], Overlay._read_buckets
    with shop.step() as run:
        monkeypatch.setattr(Overlay, "_read_buckets", lambda *given: asked.extend(given[2]) or read(*given))
        assert (run.degrees("product", range(9000, 29_000)) == 1).all()
    assert 20 < len(asked) <= len(set(asked)) + 10


def test_a_steps_open_blobs_tell_nothing_of_its_files(shop):
    shop.write(f"{TODAY}/seller=private/0", hour(0, 10))
    with shop.step() as run:
        opened = [
            path.read_bytes() for path in (shop.home / "blobs" / run.chosen.record.overlay_space).iterdir()
        ]
    assert opened and not any(
        word in each for each in opened for word in (b"private", b'"marks"', b'"files"')
    )


@pytest.mark.parametrize(("new_rows", "restarts"), [(0, False), (0, True), (300, False)])
def test_originals_may_go_one_by_one_long_after_their_compaction(shop, new_rows, restarts):
    old = list(shop.files)
    whole = pd.concat([*shop.files.values(), hour(0, new_rows)]).sort_values("src")
    expected = shop.degrees_in(whole)
    for part, rows in enumerate([whole[:6000], whole[6000:]]):
        shop.write(f"sorted-{part}", rows)
    with ExitStack() as stack:
        for number, name in enumerate([None, *old]):
            shop.remove(*filter(None, [name]))
            if restarts or not number:
                stack.close()
                look = stack.enter_context(shop.looking())
            look()
            assert shop.degrees() == expected


def test_a_follower_may_meet_originals_and_their_rewrites_together(shop):
    parts = [trade(1000, 0, 600, seed) for seed in range(4)]
    whole = pd.concat(parts).sort_values("src")
    expected = shop.expected() + shop.degrees_in(whole)
    for number, rows in enumerate([*parts, *(whole[at : at + 1000] for at in range(0, 4000, 1000))]):
        shop.write(f"{TODAY}/{number}", rows)
        os.utime(shop.path(f"{TODAY}/{number}"), (0, 1 + number // 4))
    with shop.looking() as look:
        look()
    assert shop.degrees() == expected


def test_a_table_may_be_moved_and_another_be_added(shop):
    shop.lake = shop.lake.rename(shop.folder / "moved")
    with shop.looking() as look:
        look()
    (views := hour(0).assign(relation="viewed")).to_parquet(shop.folder / "views.parquet")
    shop.source = [Table(shop.lake), Table(shop.folder / "views.parquet", relation="viewed")]
    with shop.looking() as look:
        look()
    assert shop.degrees() == shop.expected() + shop.degrees_in(views)


@pytest.mark.parametrize("restarts", [False, True])
@pytest.mark.parametrize("originals", ["of the night", "written in the same instant"])
def test_a_slow_compaction_counts_once_when_its_originals_have_gone(shop, originals, restarts):
    old = [f"{YESTERDAY}/a"]
    if originals != "of the night":
        old = [f"{TODAY}/{number}" for number in range(4)]
        for seed, name in enumerate(old):
            shop.write(name, trade(1000, 0, 600, seed))
    whole = pd.concat([*(shop.files[name] for name in old), hour(11, 2000)])
    for part in range(8):
        shop.write(f"{TODAY}/part-{part}", whole[part::8])
    for name in shop.files:
        if name.startswith(TODAY):
            os.utime(shop.path(name), (0, 1))
    with ExitStack() as stack:
        look = stack.enter_context(shop.looking())
        look()
        assert shop.degrees().total() > shop.expected(without=old).total()
        shop.remove(*old)
        if restarts:
            stack.close()
            look = stack.enter_context(shop.looking())
        assert "the steps are made again" in look()
        assert "made again" not in look() + look()
    assert shop.degrees() == shop.expected()


def test_a_few_real_repeats_make_no_step_again_when_their_file_is_split(shop):
    old = shop.files[f"{YESTERDAY}/a"]
    shop.write(f"{TODAY}/0", old[:20], hour(0))
    with shop.looking() as look:
        look()
        shop.remove(f"{YESTERDAY}/a")
        for part in range(2):
            shop.write(f"{YESTERDAY}/part-{part}", old[part::2])
        assert "made again" not in look() + look()
    assert shop.degrees() == shop.expected()
