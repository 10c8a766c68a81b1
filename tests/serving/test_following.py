"""The server while runs and stock lists change, and while machines and its own processes fail."""

import shutil
import signal
import subprocess
import sys
import time
from contextlib import closing

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import graphquilt
from graphquilt.home import Home
from graphquilt.home.setup import create_reader
from graphquilt.runs.ledger import Ledger
from graphquilt.serving import server
from graphquilt.serving.rollout import Rollout
from support.serving import expected_answer
from tests.export.test_smaller import orders
from tests.local_cluster import eventually
from tests.serving.scenes import Traffic, metric, publish_night, roll_back, serving, workers_of


def served(client):
    return client.get("/v1/run", headers={"Connection": "close"}).json()["run"]


def offered(client, **fields):
    body = {"type": "shopper", "ids": [1], "among": "product", "k": 1000, **fields}
    return {int(item["id"]) for item in client.post("/v1/recommend", json=body).json()["results"][0]["items"]}


def held_spaces(home):
    with closing(Home(home).catalog()) as catalog:
        return Ledger(catalog).holds.spaces()


def test_no_answer_fails_is_mixed_or_goes_back_while_runs_are_published_and_machines_fail(cluster, tmp_path):
    home, stock = cluster.home.path, tuple(range(1000, 1300, 2))
    publish_night(home, 1, shards=24)
    create_reader(cluster.home, Home(tmp_path / "reader"))
    (file := tmp_path / "stock.txt").write_text("\n".join(map(str, stock)))
    with (
        serving(tmp_path / "reader", workers=3, only={"product": file}) as client,
        Traffic(client.base_url) as traffic,
    ):
        traffic.wait_for("night-1")
        cluster.kill("store-0")
        traffic.wait_for("night-1")
        publish_night(home, 2, shards=24)
        traffic.wait_for("night-2")
        cluster.up()
        cluster.pause("store-1")
        traffic.wait_for("night-2")
        roll_back(home)
        traffic.wait_for("night-1")
        cluster.resume("store-1")
        cluster.kill(*cluster.names("catalog"))
        traffic.wait_for("night-1", answers=1000)
        cluster.up()
        publish_night(home, 3, shards=24)
        traffic.wait_for("night-3")
    traffic.check(home, ["night-1", "night-2", "night-1", "night-3"], stock)


def test_all_workers_switch_at_once_though_one_is_late(tmp_path):
    publish_night(tmp_path, 1)
    with serving(tmp_path, workers=2) as client:
        late = workers_of(client)[0]
        late.suspend()
        with Traffic(client.base_url) as traffic:
            publish_night(tmp_path, 2)
            eventually(lambda: "run-night-2" in held_spaces(tmp_path))
            traffic.wait_for("night-1", answers=500)
            late.resume()
            traffic.wait_for("night-2")
        eventually(lambda: held_spaces(tmp_path) == {"run-night-2"})
    assert not held_spaces(tmp_path)
    traffic.check(tmp_path, ["night-1", "night-2"])


def test_a_worker_that_dies_or_never_loads_is_replaced(tmp_path, monkeypatch):
    publish_night(tmp_path, 1)
    with serving(tmp_path, workers=2) as client:
        for worker in workers_of(client):
            worker.kill()
        assert served(client) == "night-1"
        monkeypatch.setattr(server, "_STRAGGLER_SECONDS", 1)
        (stuck := workers_of(client)[0]).suspend()
        publish_night(tmp_path, 2)
        eventually(lambda: served(client) == "night-2")
        assert not stuck.is_running()


def test_a_server_waits_for_the_first_run_and_stays_on_it_until_the_next_can_be_read(tmp_path, caplog):
    with serving(home := tmp_path / "home") as client:
        assert [client.get(path).status_code for path in ("/healthz", "/readyz", "/v1/run")] == [
            200,
            503,
            503,
        ]
        assert not home.exists()
        publish_night(home, 1)
        eventually(lambda: client.get("/readyz").status_code == 200)

        publish_night(home, 2, state="held")
        [blobs] = (home / "blobs").rglob("run-night-2")
        blobs.rename(tmp_path / "away")
        with closing(Home(home).catalog()) as catalog:
            Ledger(catalog).promote("night-2")
        eventually(lambda: "no sound copy" in caplog.text)
        failing_since = time.time()
        assert (served(client), len(offered(client))) == ("night-1", 303)
        (tmp_path / "away").rename(blobs)
        eventually(lambda: metric(client, "up_to_date_timestamp_seconds") > failing_since)
        assert served(client) == "night-2"


def test_a_server_follows_a_restore(tmp_path):
    def command(*words):
        subprocess.run([sys.executable, "-m", "graphquilt", *words, "--home", home], check=True)

    publish_night(home := tmp_path / "home", 1)
    command("backup", tmp_path / "backup")
    publish_night(home, 2)
    with serving(home) as client:
        assert served(client) == "night-2"
        command("restore", tmp_path / "backup")
        eventually(lambda: served(client) == "night-1")
        shutil.rmtree(home / "blobs", ignore_errors=True)
        assert len(offered(client)) == 303


def test_a_stock_list_is_followed_and_a_bad_or_half_written_one_loses_nothing(tmp_path, caplog):
    publish_night(home := tmp_path / "home", 1)
    (file := tmp_path / "stock.txt").write_bytes(b"\xef\xbb\xbf1001\r\n1002\r\n\r\n77")
    with serving(home, only={"product": file}) as client:
        assert offered(client) == {1001, 1002}
        assert len(offered(client, in_stock=False)) == 303

        def is_refused(reason):
            eventually(lambda: reason in caplog.text)
            return offered(client) == {1001, 1002}

        for content, reason in [(b"", "is empty"), (b"1003\n<html>", "'<html>'"), (b"5\n", "has no product")]:
            file.write_bytes(content)
            assert is_refused(reason)
        file.unlink()
        assert is_refused("is not a file")
        publish_night(home, 2)
        eventually(lambda: served(client) == "night-2")
        with file.open("w") as writer:
            print(1003, file=writer, flush=True)
            assert is_refused("that is writing")
            print(1004, file=writer)
        eventually(lambda: offered(client) != {1001, 1002})
        assert offered(client) == {1003, 1004}
        assert metric(client, "stock_ids", type="product") == 2


def test_a_stock_list_may_be_parquet_behind_a_link_that_is_moved(tmp_path, caplog):
    publish_night(home := tmp_path / "home", 1)
    for id in 1001, 1002:
        pq.write_table(pa.table({"id": [id]}), tmp_path / f"{id}.parquet")
    (tmp_path / "cut.parquet").write_bytes((tmp_path / "1002.parquet").read_bytes()[:-9])

    def point_at(name):
        (tmp_path / "new").symlink_to(name)
        return (tmp_path / "new").replace(tmp_path / "stock.parquet")

    with serving(home, only={"product": point_at("1001.parquet")}) as client:
        point_at("cut.parquet")
        eventually(lambda: "not up to date" in caplog.text)
        assert offered(client) == {1001}
        point_at("1002.parquet")
        eventually(lambda: offered(client) == {1002})


def test_a_server_of_a_bucket_follows_a_night_and_a_refresh(s3_url):
    body = {"type": "shopper", "ids": [1, 2], "among": "product"}
    with serving(s3_url) as client:
        for day in 1, 2:
            options = {"partitions": 1, "workers": 1, "progress": False, "incremental": day == 2}
            with graphquilt.embed(orders(day), s3_url, **options) as run:
                eventually(lambda: served(client) == run.id)
                assert client.post("/v1/recommend", json=body).json() == expected_answer(
                    run, "recommend", body
                )


def test_a_worker_that_dies_just_as_the_server_is_ready_is_replaced(tmp_path, monkeypatch):
    def switch_and_kill(rollout, planned, workers, switch=Rollout._switch):
        switch(rollout, planned, workers)
        workers[0].process.kill()
        workers[0].process.wait()

    publish_night(home := tmp_path / "home", 1)
    monkeypatch.setattr(Rollout, "_switch", switch_and_kill)
    with serving(home) as client:
        assert served(client) == "night-1"


@pytest.mark.parametrize("has_a_run", [True, False])
def test_a_worker_that_hangs_as_it_starts_does_not_keep_the_others_on_an_old_run(
    tmp_path, monkeypatch, has_a_run
):
    started = []

    def start_and_stop_the_second(*arguments, start=server.Worker):
        started.append(start(*arguments))
        if len(started) == 2:
            started[1].process.send_signal(signal.SIGSTOP)
        return started[-1]

    publish_night(home := tmp_path / "home", 1)
    if not has_a_run:
        with closing(Home(home).catalog()) as catalog:
            catalog.commit(expect={}, put={}, delete=["current"])
    monkeypatch.setattr(server, "Worker", start_and_stop_the_second)
    monkeypatch.setattr(server, "_STARTING_SECONDS", 0)
    with serving(home, workers=2) as client:
        publish_night(home, 2)
        eventually(lambda: served(client) == "night-2")
        started[1].process.kill()
        eventually(lambda: len(started) > 2 and started[-1].is_serving)
