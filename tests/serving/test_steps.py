"""The server while steps are laid on its nights."""

import time
from contextlib import closing

import pytest

from graphquilt.errors import UnavailableError
from graphquilt.home import Home
from graphquilt.home.setup import create_reader
from graphquilt.pin import connected
from graphquilt.runs.records import RunRecord
from graphquilt.runs.stepping import StepWriter
from graphquilt.runs.steps import Steps
from graphquilt.serving.watcher import RunWatcher
from graphquilt.storage.blobs import Whereabouts
from graphquilt.storage.blobs.folder import FolderBlobs
from tests.local_cluster import eventually
from tests.published_steps import step
from tests.serving.scenes import Traffic, publish_night, roll_back, serving, workers_of
from tests.serving.test_following import offered, served


def test_each_answer_is_of_one_step_and_new_nodes_are_offered_at_once(tmp_path):
    home, stock = tmp_path / "home", (*range(1000, 1300, 2), *range(2000, 2012))
    (file := tmp_path / "stock.txt").write_text("\n".join(map(str, stock)))
    publish_night(home, 1)
    runs = ["night-1"]
    with serving(home, workers=2, only={"product": file}) as client, Traffic(client.base_url, 3) as traffic:
        traffic.wait_for("night-1", answers=20)
        for number in range(10):
            touched = {"shopper": [1, 2 + number, 500 + number], "product": [1000 + number, 2000 + number]}
            runs.append(step(home, number, **touched)[0])
            if number % 3 == 0:
                traffic.wait_for(runs[-1], answers=50)
                assert offered(client) == {id for id in stock if id <= 2000 + number}
        roll_back(home)
        traffic.wait_for("night-1", answers=50)
    traffic.check(home, [*runs, "night-1"], stock)


def test_steps_that_come_faster_than_they_are_loaded_are_still_served(tmp_path):
    publish_night(tmp_path, 1)
    with serving(tmp_path, workers=2) as client:
        workers_of(client)[0].kill()
        seen = set()

        def has_moved_thrice():
            step(tmp_path, len(seen), product=[1000])
            seen.add(served(client))
            return len(seen) > 3

        eventually(has_moved_thrice)


def test_a_new_night_waits_for_a_live_follower_to_catch_up_and_for_no_other(tmp_path, monkeypatch):
    monkeypatch.setattr(RunRecord, "newest_edge", 100)
    publish_night(tmp_path, 1)
    first, _ = step(tmp_path, latest=200, product=[2000])
    with serving(tmp_path) as client, connected(Home(tmp_path)) as (ledger, blobs):
        with closing(StepWriter(ledger, blobs, followed=True)) as follower:
            publish_night(tmp_path, 2)
            step(tmp_path, latest=150, product=[1000])
            time.sleep(5)
            assert served(client) == first
            caught_up, _ = step(tmp_path, latest=160, product=[2000])  # Times do not decide it.
            follower.has_caught_up(Steps(ledger).tip())
            eventually(lambda: served(client) == caught_up)
            roll_back(tmp_path)
            eventually(lambda: served(client) == "night-2")
            step(tmp_path, latest=300, product=[2000])
            eventually(lambda: 2000 in offered(client))
            publish_night(tmp_path, 3)
        eventually(lambda: served(client) == "night-3")


def test_a_return_to_a_later_night_does_not_wait(tmp_path, monkeypatch):
    monkeypatch.setattr(RunRecord, "newest_edge", 100)
    for number in 1, 2:
        publish_night(tmp_path, number)
    roll_back(tmp_path)
    bad, _ = step(tmp_path, latest=200, product=[2000])
    with (
        serving(tmp_path) as client,
        connected(Home(tmp_path)) as (ledger, blobs),
        closing(StepWriter(ledger, blobs, followed=True)),
    ):
        assert served(client) == bad
        for number in 1, 2:  # The scene's nights were begun without that.
            ledger.take_order(f"night-{number}", "lake")
        ledger.roll_back("night-2")
        eventually(lambda: served(client) == "night-2")


def test_no_answer_fails_is_mixed_or_goes_back_while_steps_are_taken_and_machines_fail(cluster, tmp_path):
    def take(*numbers):
        for number in numbers:
            runs.append(step(home, number, shopper=[1, 2 + number], product=[1000, 2000 + number])[0])
        traffic.wait_for(runs[-1], answers=50)

    home, runs = cluster.home.path, ["night-1"]
    publish_night(home, 1, shards=24)
    create_reader(cluster.home, Home(tmp_path / "reader"))
    with serving(tmp_path / "reader", workers=2) as client, Traffic(client.base_url, 3) as traffic:
        take()
        take(1, 2)
        cluster.kill("store-0")
        take(*range(3, 11))
        cluster.up()
        cluster.pause("store-1")
        take(11)
        cluster.resume("store-1")
        cluster.kill(*cluster.names("catalog"))
        take()
        cluster.up()
        publish_night(home, 2, shards=24)
        runs.append("night-2")
        take(12)
    traffic.check(home, runs)


def test_a_night_is_served_without_its_step_only_if_that_is_gone_and_not_just_away(tmp_path, monkeypatch):
    publish_night(home := tmp_path / "home", 1)
    with closing(RunWatcher(str(home))) as watcher:
        watcher.look()
        watcher.served = watcher.latest
        publish_night(home, 2)
        step(home, product=range(1000, 1100))
        max(home.rglob("*-overlay/*"), key=lambda path: path.stat().st_size).unlink()
        with monkeypatch.context() as patch, pytest.raises(UnavailableError, match="out of reach"):
            patch.setattr(FolderBlobs, "locate", lambda _, refs, overdue: [Whereabouts.AWAY] * len(refs))
            watcher.look()
        watcher.look()
        assert watcher.latest.value.id == "night-2"
