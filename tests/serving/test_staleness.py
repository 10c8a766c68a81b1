"""Nothing that fails or hangs keeps the server from a run or a stock list that it could have had."""

import os
import shutil
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import psutil
import pytest

import graphquilt
from graphquilt.errors import UsageError
from graphquilt.home import Home
from graphquilt.runs.ledger import Ledger
from graphquilt.serving import server
from graphquilt.serving.stock import StockWatcher
from graphquilt.serving.watcher import RunWatcher
from tests.local_cluster import eventually
from tests.published_runs import publish, random_nodes
from tests.serving.scenes import metric, publish_night, roll_back, serving, workers_of
from tests.serving.test_following import offered, served

HINDRANCES = """
import os, pathlib, sys, time

if "graphquilt.serving.worker" in sys.orig_argv:
    from graphquilt.errors import UnavailableError
    from graphquilt.home import Home
    from graphquilt.serving.answers import Answers

    def hindered(name, function):
        def call(self, *rest):
            run = getattr(self, "run", None)
            marks = [pathlib.Path(__file__).with_name(each) for each in (name, f"{name}-{os.getpid()}")]
            while mark := next(filter(os.path.exists, marks), None):
                if name == "catalog":
                    raise UnavailableError("the catalog is down")
                if name == "warm" and run.id == "night-1":
                    break
                mark.with_suffix(".met").touch()
                time.sleep(0.05)
            return function(self, *rest)
        return call

    Answers.warm = hindered("warm", Answers.warm)
    Answers.lookup = hindered("lookup", Answers.lookup)
    Home.catalog = hindered("catalog", Home.catalog)
"""


@pytest.fixture
def marks(tmp_path, monkeypatch):
    """While this folder has such a file, workers lack the `catalog`, or hang in a `lookup` or as they `warm`.

    The last spares the first night. A name that ends in a process's id is for that one alone.
    """
    (folder := tmp_path / "marks").mkdir()
    (folder / "sitecustomize.py").write_text(HINDRANCES)
    monkeypatch.setenv("PYTHONPATH", str(folder), prepend=os.pathsep)
    return folder


@pytest.fixture
def home(tmp_path):
    publish_night(tmp_path / "home", 1)
    return tmp_path / "home"


@pytest.fixture
def stock(tmp_path):
    return put(tmp_path / "stock.txt", 1001)


def put(file, id):
    file.with_suffix(".new").write_text(f"{id}\n")
    return file.with_suffix(".new").replace(file)


def promote_damaged(home, damage):
    """No trial search meets the damage, which is in a shard of the directory with none of the best nodes."""
    publish_night(home, 2, state="held", shards=24)
    with graphquilt.open(home, "night-2") as run:
        tried = [(type, [run.nearest([1] * 128, type)[0][0].id]) for type in run.types]
        for shard in run.manifest.shards:
            [file] = home.rglob(f"run-night-2/{shard.keys.digest}")
            sound = file.read_bytes()
            damage(file)
            try:
                for type, ids in [*tried, ("product", [1001, 1002])]:
                    run.find(type, ids)
                break
            except graphquilt.GraphquiltError:
                file.write_bytes(sound)
    with closing(Home(home).catalog()) as catalog:
        Ledger(catalog).promote("night-2")


def test_a_server_needs_nothing_in_the_temporary_folder(home, tmp_path, monkeypatch):
    publish_night(home, 2)
    (temporary := tmp_path / "tmp").mkdir()
    monkeypatch.setattr(tempfile, "tempdir", str(temporary))
    with serving(home) as client:
        shutil.rmtree(temporary)
        roll_back(home)
        eventually(lambda: served(client) == "night-1")
        [worker] = workers_of(client)
        worker.kill()
        eventually(lambda: not worker.is_running())
        assert served(client) == "night-1"
        assert metric(client, "request_seconds_count", path="/v1/run", status="200") >= 2


def test_a_successor_that_is_stuck_holds_up_neither_a_stock_list_nor_a_run(home, stock):
    with serving(home, workers=2, only={"product": stock}) as client:
        others = set(psutil.Process().children())
        (dead := workers_of(client)[0]).kill()
        eventually(lambda: not dead.is_running())
        eventually(lambda: set(workers_of(client)) - others)
        [successor] = set(workers_of(client)) - others
        successor.suspend()
        put(stock, 1002)
        eventually(lambda: offered(client) == {1002})
        publish_night(home, 2)
        eventually(lambda: served(client) == "night-2")


def test_a_worker_is_replaced_and_takes_stock_lists_without_the_catalog(home, stock, marks):
    with serving(home, only={"product": stock}) as client:
        (marks / "catalog").touch()
        [worker] = workers_of(client)
        worker.kill()
        eventually(lambda: not worker.is_running())
        put(stock, 1002)
        eventually(lambda: offered(client) == {1002})


def test_a_look_at_the_home_that_hangs_holds_up_no_stock_list_and_shows_in_the_metric(
    home, stock, monkeypatch
):
    is_hanging, released = threading.Event(), threading.Event()
    with serving(home, only={"product": stock}) as client:
        monkeypatch.setattr(Ledger, "current", lambda _: is_hanging.set() or (released.wait() and None))
        try:
            assert is_hanging.wait(60)
            since = time.time()
            put(stock, 1002)
            eventually(lambda: offered(client) == {1002})
            assert metric(client, "up_to_date_timestamp_seconds") < since
        finally:
            released.set()


@pytest.mark.parametrize("damage", [os.unlink, lambda file: file.write_bytes(bytes(file.stat().st_size))])
def test_a_run_with_a_lost_blob_is_not_served_and_holds_up_no_stock_list(home, stock, caplog, damage):
    with serving(home, only={"product": stock}) as client:
        promote_damaged(home, damage)
        since = time.time()
        eventually(lambda: "cannot load run night-2" in caplog.text or served(client) == "night-2")
        put(stock, 1002)
        eventually(lambda: offered(client) == {1002})
        assert served(client) == "night-1"
        assert metric(client, "up_to_date_timestamp_seconds") < since


def test_a_lost_blob_does_not_keep_a_server_from_the_answers_that_it_can_give(home):
    with graphquilt.open(home) as run:
        [file] = home.rglob(run.manifest.parts[0].nodes.digest)
    file.unlink()
    with serving(home) as client:
        assert client.post("/v1/lookup", json={"type": "shopper", "ids": [1]}).status_code == 200
        assert client.post("/v1/similar", json={"type": "shopper", "ids": [1]}).status_code == 503


def test_a_worker_that_is_slow_to_load_is_not_killed_and_takes_stock_lists(home, stock, marks, monkeypatch):
    with serving(home, workers=2, only={"product": stock}) as client:
        slow = workers_of(client)[0]
        (mark := marks / f"warm-{slow.pid}").touch()
        monkeypatch.setattr(server, "_STRAGGLER_SECONDS", 10)
        publish_night(home, 2)
        eventually(mark.with_suffix(".met").exists)
        put(stock, 1002)
        time.sleep(15)
        eventually(lambda: offered(client) == {1002})
        assert served(client) == "night-1"
        mark.unlink()
        eventually(lambda: served(client) == "night-2")
        assert offered(client) == {1002}
        assert slow.is_running()


def test_a_stock_list_that_is_replaced_faster_than_it_settles_is_read(home, stock):
    with serving(home, only={"product": stock}) as client:
        since = time.time()
        eventually(lambda: put(stock, 1002) and offered(client) == {1002})
        eventually(lambda: put(stock, 1002) and metric(client, "up_to_date_timestamp_seconds") > since)


def test_nothing_sold_out_is_offered_while_the_stores_are_away(home, stock, tmp_path):
    def nearest():
        answer = client.post("/v1/nearest", json={"vectors": [[1] * 128], "among": "product"})
        return answer.is_success and {item["id"] for item in answer.json()["results"][0]["items"]}

    with serving(home, only={"product": put(stock, "1001\n1002\n1003")}) as client:
        (home / "blobs").rename(tmp_path / "away")
        put(stock, "1002\n1003")
        eventually(lambda: nearest() == {"1002", "1003"})
        put(stock, "1003\n1004")
        eventually(lambda: not nearest())
        (tmp_path / "away").rename(home / "blobs")
        eventually(lambda: nearest() == {"1003", "1004"})


def test_a_stock_list_that_never_settles_is_not_called_up_to_date(home, stock):
    with serving(home, only={"product": stock}) as client:
        stock.write_text("1002\n")
        since = time.time()
        for _ in range(30):
            stock.write_text("1002\n")
            time.sleep(0.1)
        assert metric(client, "up_to_date_timestamp_seconds") < since or offered(client) == {1002}


def test_lookups_that_wait_for_a_store_hold_up_no_search_in_memory(home, marks):
    with serving(home, preload=["product"]) as client, ThreadPoolExecutor(60) as threads:
        (marks / "lookup").touch()
        try:
            for id in range(60):
                threads.submit(client.post, "/v1/lookup", json={"type": "shopper", "ids": [id]})
                time.sleep(0.12)  # Those that come together share a thread.
            asked = {"vectors": [[1] * 128], "among": "product"}
            assert client.post("/v1/nearest", json=asked, timeout=60).status_code == 200
        finally:
            (marks / "lookup").unlink()


def test_a_run_with_other_ids_comes_together_with_its_stock_list(home, stock, caplog):
    def has_switched():
        seen.append(offered(client))
        return seen[-1] != {1001}

    seen = []
    with serving(home, only={"product": stock}) as client:
        put(stock, 5001)
        eventually(lambda: "has no product of the run" in caplog.text)
        publish(home, random_nodes(shopper=[1, 2], product=[5001, 5002]), run_id="night-2")
        eventually(has_switched)
        assert seen[-1] == {5001}
        put(stock, 5002)
        eventually(lambda: seen.append(offered(client)) or seen[-1] == {5002})
        assert all(seen)


def test_a_stock_list_that_was_withdrawn_as_it_settled_is_never_taken(home, stock, tmp_path, monkeypatch):
    def look_at(target, settling):
        monkeypatch.setattr("graphquilt.serving.stock._SETTLING_SECONDS", settling)
        link.unlink()
        link.symlink_to(target)
        watcher.look()
        return watcher.latest.value.tolist()

    (link := tmp_path / "link.txt").symlink_to(stock)
    with closing(RunWatcher(str(home))) as runs, closing(StockWatcher("product", link, runs)) as watcher:
        runs.look()
        assert look_at(stock, 0) == ["1001"]
        assert look_at(put(tmp_path / "wrong.txt", 1002), 3600) == ["1001"]
        assert look_at(stock, 0) == ["1001"]
        assert look_at(put(tmp_path / "next.txt", 1003), 0) == ["1003"]


def test_a_server_starts_on_a_python_without_memfd_create(home, monkeypatch):
    monkeypatch.delattr(os, "memfd_create", raising=False)
    with serving(home) as client:
        assert served(client) == "night-1"


def test_a_type_that_returns_comes_with_the_newest_stock_list(home, stock, monkeypatch):
    monkeypatch.setattr("graphquilt.serving.stock._SETTLING_SECONDS", 0)
    with closing(RunWatcher(str(home))) as runs, closing(StockWatcher("product", stock, runs)) as watcher:
        runs.look()
        watcher.look()
        publish(home, random_nodes(shopper=[1, 2]), run_id="night-2")
        runs.look()
        runs.served = runs.latest
        put(stock, 1002)
        publish(home, random_nodes(shopper=[1, 2], product=[1001, 1002]), run_id="night-3")
        runs.look()
        with pytest.raises(UsageError, match="product"):
            watcher.look()
        assert watcher.list_for(runs.latest).value.tolist() == ["1002"]


def test_a_rollback_is_followed_though_the_stock_list_suits_only_the_run_that_it_leaves(home, stock):
    with serving(home, only={"product": stock}) as client:
        put(stock, 5001)
        publish(home, random_nodes(shopper=[1, 2], product=[5001, 5002]), run_id="night-2")
        eventually(lambda: offered(client) == {5001})
        roll_back(home)
        eventually(lambda: served(client) == "night-1")
        assert not offered(client)
        put(stock, 1002)
        eventually(lambda: offered(client) == {1002})
