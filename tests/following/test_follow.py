"""`graphquilt follow` doubles no row and loses none, whatever happens to it or to the files."""

import json
import math
import shutil
import signal
import threading
from contextlib import closing

import deltalake
import pandas as pd
import pytest

import graphquilt
from graphquilt.following import jobs
from graphquilt.home import Home
from graphquilt.inputs import arrivals
from graphquilt.runs.windows import Input
from graphquilt.settings import InputSettings
from graphquilt.storage.bucket import Bucket
from tests.earlier_homes import command
from tests.following.shop import MIDNIGHT, Shop, eventually, hour, nodes_of, purchases, trade

TODAY = "date=2027-01-10"


def digest(shop: Shop) -> str:
    return json.loads(command(shop.home, "status", "--json"))["digest"]


def feed(shop: Shop, *hours: int) -> None:
    for number in hours:
        shop.write(f"{TODAY}/{number}", hour(number))
        shop.wait_for()


@pytest.mark.parametrize("where", ["folder", "bucket", "cluster"])
def test_it_takes_files_as_they_come_and_catches_up_on_a_new_night(tmp_path, request, where):
    homes = {
        "bucket": lambda: request.getfixturevalue("s3_url"),
        "cluster": lambda: request.getfixturevalue("cluster").home.path,
    }
    shop = Shop(tmp_path, homes.get(where, lambda: None)())
    with shop.followed() as follower:
        follower.says("waiting for the first night")
        shop.night("first", date="2027-01-09", window="4d")
        feed(shop, 0, 1, 2)
        shop.night("second", date="2027-01-10T01:30", window="4d")
        shop.wait_for()
        feed(shop, 3)
        with graphquilt.open(shop.home) as run:
            assert run.night == "second" != run.id
        follower.terminate()
        assert follower.wait() == 0
    assert not list((tmp_path / "cache/graphquilt").iterdir())


@pytest.mark.parametrize("dated", [True, False])
@pytest.mark.parametrize("order", ["the copy comes first", "the originals go first", "it is split"])
def test_a_compaction_doubles_no_row(tmp_path, dated, order):
    shop = Shop(tmp_path, dated=dated)
    shop.night()
    names = [f"{TODAY}/{number}" for number in range(3)]
    with shop.followed():
        feed(shop, 0, 1, 2)
        rows = [shop.files[name] for name in names] + [hour(3, 2000)]
        if order == "the originals go first":
            shop.remove(*names)
        if order == "it is split":
            shop.write(f"{TODAY}/piece", rows[0][:100])
            shop.write(f"{TODAY}/3", rows[3])
            shop.wait_for(shop.expected(without=[f"{TODAY}/piece"]))
            return
        shop.write(f"{TODAY}/compacted", *rows)
        shop.wait_for(shop.expected(without=names))


def test_a_compaction_of_the_nights_files_adds_only_the_rows_after_it(shop):
    with shop.followed():
        shop.write("date=2027-01-09/compacted", shop.files["date=2027-01-09/a"], hour(0))
        shop.wait_for(shop.expected(without=["date=2027-01-09/a"]))


def test_the_nights_last_day_goes_on_if_times_are_only_dates(tmp_path):
    shop = Shop(tmp_path)
    shop.write(f"{TODAY}/0", hour(0).assign(time=MIDNIGHT))
    shop.night()
    with shop.followed():
        shop.write(f"{TODAY}/1", hour(1).assign(time=MIDNIGHT))
        shop.wait_for()


def test_an_edge_that_is_really_repeated_counts_again(tmp_path):
    shop = Shop(tmp_path, dated=False)
    shop.night()
    with shop.followed():
        feed(shop, 0)
        shop.write(f"{TODAY}/1", hour(0)[:60], hour(1), hour(1)[:5])
        shop.wait_for()


def test_a_file_that_cannot_be_read_is_reported_and_taken_once_it_can(shop):
    with shop.followed() as follower:
        shop.write(f"{TODAY}/0", hour(0).assign(dst="seven"))
        shop.path(f"{TODAY}/1").write_bytes(b"PAR1 and no more yet")
        shop.write(f"{TODAY}/2", hour(2))
        shop.wait_for(shop.expected(without=[f"{TODAY}/0"]))
        follower.says("0.parquet")
        follower.says("1.parquet")
        feed(shop, 0, 1)


def test_a_flaw_in_an_old_folder_stops_no_step(shop):
    (shop.lake / "edges/date=2027-01-01").mkdir()
    shop.path("date=2027-01-01/empty").touch()
    with shop.followed() as follower:
        feed(shop, 0)
        follower.says("date=2027-01-01/empty.parquet: the file is empty")


def test_a_late_file_in_an_old_folder_is_taken(shop):
    with shop.followed():
        feed(shop, 0)
        shop.write("date=2027-01-07/late", trade(50, -4000, -3900))
        shop.wait_for()


def test_the_old_folders_of_a_large_lake_are_not_listed_and_it_says_so(shop, monkeypatch):
    monkeypatch.setattr(arrivals, "MOST_LISTED", 2)
    shop.write("date=2027-01-07/late", trade(50, -4000, -3900))
    shop.write(f"{TODAY}/0", hour(0))
    said, stop = [], threading.Event()

    def say(news: str) -> None:
        said.append(news)
        if news.startswith("step"):
            stop.set()

    jobs.follow(Input(shop.lake, InputSettings()), Home(shop.home), 0.1, shop.folder / "state", stop, say)
    assert "in folders from over a day before its end wait for the next night" in said[0]
    assert shop.degrees() == shop.expected(without=["date=2027-01-07/late"])


def test_a_file_in_an_earlier_hours_folder_is_found_too(shop):
    (shop.lake / "edges/_SUCCESS").touch()
    with shop.followed():
        for number in 0, 9, 10, 3:
            shop.write(f"{TODAY}/hour={number:02}/a", hour(number))
            shop.wait_for()


@pytest.mark.parametrize(
    "point", ["before-committing-step:2", "after-committing-step:2", "while-keeping-step"]
)
def test_a_follower_that_is_killed_leaves_the_same_bits(shop, tmp_path, point):
    calm = Shop(tmp_path / "calm")
    calm.night()
    with calm.followed():
        feed(calm, 0, 1, 2)
    with shop.followed(GRAPHQUILT_CRASH_AT=point) as follower:
        feed(shop, 0)
        shop.write(f"{TODAY}/1", hour(1))
        assert follower.wait() == -signal.SIGKILL
    with shop.followed():
        shop.wait_for()
        feed(shop, 2)
    assert digest(shop) == digest(calm)


def test_two_followers_and_incremental_runs_take_turns_and_leave_the_same_bits(shop, tmp_path):
    calm = Shop(tmp_path / "calm")
    calm.night()
    with shop.followed() as one, shop.followed() as other:
        for number in range(12):
            paused = [[], [one], [other], [one, other]][number % 4]
            for each in paused:
                each.send_signal(signal.SIGSTOP)
            for each in shop, calm:
                each.write(f"{TODAY}/{number}", hour(number))
            calm.step().close()
            if len(paused) == 2:
                shop.step().close()
            shop.wait_for()
            for each in paused:
                each.send_signal(signal.SIGCONT)
    with graphquilt.open(shop.home) as run, graphquilt.open(calm.home) as expected:
        assert nodes_of(run) == nodes_of(expected)


def test_a_named_state_outlasts_a_stop_and_is_not_believed_after_a_rollback(shop, tmp_path):
    with shop.followed("--state", tmp_path / "state") as follower:
        feed(shop, 0, 1)
        follower.terminate()
        assert follower.wait() == 0
    assert any(file.stat().st_size > 100_000 for file in (tmp_path / "state").rglob("*"))
    command(shop.home, "rollback", "night")
    shop.remove(f"{TODAY}/0")
    with shop.followed("--state", tmp_path / "state"):
        shop.wait_for()


@pytest.mark.parametrize("space", ["overlay_space", "step_input_space"])
def test_a_lost_overlay_is_made_again(shop, space):
    with shop.followed():
        feed(shop, 0, 1)
    with graphquilt.open(shop.home) as run:
        shutil.rmtree(shop.home / "blobs" / getattr(run.chosen.record, space))
    with shop.followed() as follower:
        follower.says("step night.1")
        shop.wait_for()


def test_a_dead_store_is_not_asked_for_the_rows_of_steps_that_retention_has_deleted(tmp_path, cluster):
    shop = Shop(tmp_path, cluster.home.path)
    shop.night()
    shop.write(f"{TODAY}/0", hour(0))
    with shop.step(run_id="step", workers=None) as run:
        space = run.chosen.record.step_input_space
    shop.night("next")
    with closing(cluster.home.blobs()) as blobs:
        eventually(lambda: space not in blobs.spaces())
    cluster.kill(cluster.names("store")[0])
    command(shop.home, "rollback", "step")
    with shop.followed():
        feed(shop, 1)


@pytest.mark.parametrize("rows_of_a_step", [100, 1000])
def test_readers_keep_an_earlier_nights_step_until_its_rows_are_all_taken_again(
    shop, monkeypatch, rows_of_a_step
):
    shop.write(f"{TODAY}/0", hour(0))
    shop.step(run_id="step").close()
    shop.night("next")
    command(shop.home, "rollback", "step")
    expected, seen = shop.expected(), []
    shop.write(f"{TODAY}/1", hour(1))
    monkeypatch.setattr("graphquilt.following.follower.ROWS_OF_A_STEP", rows_of_a_step)
    monkeypatch.setattr("graphquilt.runs.stepping.crash_point", lambda _: seen.append(shop.degrees()))
    shop.step().close()
    assert seen == [expected] * math.ceil(600 / rows_of_a_step) and shop.degrees() == shop.expected()
    shop.write(f"{TODAY}/2", hour(2))
    shop.step().close()
    assert shop.degrees() == shop.expected()


def test_steps_whose_rows_are_damaged_are_made_again(shop):
    shop.write(f"{TODAY}/0", hour(0))
    with shop.step() as run:
        [file] = (shop.home / "blobs" / run.chosen.record.step_input_space).iterdir()
    file.write_bytes(bytes(file.stat().st_size))
    with shop.followed() as follower:
        feed(shop, 1)
        follower.says("made again")


def test_after_a_rollback_it_takes_the_late_rows_of_the_night_that_was_left(shop):
    shop.write("date=2027-01-09/b", trade(100, -60, -30))
    shop.night("second")
    command(shop.home, "rollback")
    with shop.followed():
        shop.write(f"{TODAY}/0", hour(0))
        shop.wait_for()


def test_after_a_rollback_it_doubles_no_row_whose_date_the_night_did_not_believe(tmp_path):
    shop = Shop(tmp_path)
    shop.write(f"{TODAY}/wrong-clock", purchases([1, 2, 3], 1, 400 * 1440))
    shop.night()
    shop.write(f"{TODAY}/0", hour(0))
    shop.night("second")
    command(shop.home, "rollback")
    with shop.followed() as follower:
        follower.says("step night.1")
        assert shop.degrees() == shop.expected()


def test_it_stops_after_two_days_without_a_night(shop, monkeypatch, tmp_path):
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))
    monkeypatch.setattr(jobs, "OLDEST_NIGHT", 0)
    with pytest.raises(graphquilt.GraphquiltError, match="over two days ago: make a night") as raised:
        jobs.follow(Input(shop.lake, InputSettings()), Home(shop.home), 0.1, None, threading.Event(), print)
    assert raised.value.exit_code == 1


def test_it_follows_a_lake_in_a_bucket(tmp_path, s3_url):
    shop, bucket = Shop(tmp_path), Bucket(s3_url)

    def upload(name: str) -> None:
        bucket.put(f"edges/{name}.parquet", (tmp_path / f"lake/edges/{name}.parquet").read_bytes())

    for name in shop.files:
        upload(name)
    local, shop.lake = shop.lake, s3_url
    shop.night()
    with shop.followed():
        shop.lake = local
        for number in 0, 5, 2:
            shop.write(name := f"{TODAY}/hour={number:02}/a", hour(number))
            upload(name)
            shop.wait_for()


def test_it_follows_a_delta_table_through_its_compaction(tmp_path):
    shop = Shop(tmp_path)
    shop.lake = tmp_path / "delta"

    def append(rows) -> None:
        deltalake.write_deltalake(shop.lake, rows, mode="append")

    append(pd.concat(shop.files.values(), ignore_index=True))
    shop.night()
    for number in range(2):
        append(shop.files.setdefault(str(number), hour(number)))
        with shop.step() as run:
            assert run.night == "night"
    with shop.followed():
        for number in range(2, 5):
            append(shop.files.setdefault(str(number), hour(number)))
            deltalake.DeltaTable(shop.lake).optimize.compact()
            shop.wait_for()
