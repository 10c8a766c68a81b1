"""Machines that are up but faulty: they fail their tasks, hang, or have the wrong time."""

import os
import re
import shutil
import signal
import subprocess
import sys
import threading
from contextlib import closing
from functools import partial
from unittest.mock import Mock

import pytest

from graphquilt import hangs
from graphquilt.cluster import local
from graphquilt.cluster.health import cluster_status
from graphquilt.driver.election import DeposedError, campaign
from graphquilt.driver.executor import Executor
from graphquilt.driver.permits import Permits
from graphquilt.driver.requests import OUTCOME, TaskRequest
from graphquilt.engines import task_processes
from graphquilt.engines.task_processes import TaskProcesses, Workplace
from graphquilt.errors import LONGEST_MESSAGE, UnavailableError
from graphquilt.hangs import HangDetector, HungError, Sample
from graphquilt.home import Home
from graphquilt.runs.ledger import Ledger
from graphquilt.runs.patience import patiently
from graphquilt.runs.records import TaskId
from graphquilt.storage.formats import seal_sections
from graphquilt.storage.transport import connections
from graphquilt.storage.transport.wire import Keys
from support.services import flip_in_place
from tests.cluster.members import slot_of
from tests.driver.fakes import MemoryBlobs, toy_run
from tests.local_cluster import eventually
from tests.runs import toy
from tests.runs.calm_run import DIGEST
from tests.runs.commands import Commands, toy_environment

STEPPED_CLOCK = """
import os, time
real, folder = time.time, os.environ["CLOCK_STEPS"]
command = open("/proc/self/cmdline").read().split("\\0")
steps = {"coordinator": -7200, "worker": -3600, "graphquilt.cluster.fork_server": 7200}
step = sum(seconds for word, seconds in steps.items() if word in command)
time.time = lambda: real() + (step if os.path.exists(folder + "/stepped") else 0)
"""


@pytest.fixture
def cli(idle_cluster, tmp_path, monkeypatch):
    for name, value in toy_environment().items():
        monkeypatch.setenv(name, value)
    return Commands(tmp_path, idle_cluster.home)


def watch(samples):
    detector = HangDetector(0)
    for second, sample in enumerate(samples):
        detector.judge(sample, second)


def request(step):
    run = toy_run(MemoryBlobs(), 1)
    inputs = {"every": {}, "step_indexes": {}, "own": {}}
    about = {
        "run_id": run.id,
        "code_version": "toy",
        "spec": run.spec,
        "space": run.space,
        "work_space": run.space,
    }
    return TaskRequest(task=TaskId(step, 0), threads=1, **about, **inputs).model_dump_json().encode()


def test_a_long_task_and_a_starved_one_are_not_taken_for_hung():
    watch(Sample(second * 0.001, runnable=False, stopped=False) for second in range(20_000))
    watch(Sample(1.0, runnable=True, stopped=False) for _ in range(20_000))


def test_a_task_that_neither_runs_nor_wants_to_is_hung():
    with pytest.raises(HungError, match="did nothing"):
        watch(Sample(1.0, runnable=False, stopped=False) for _ in range(int(hangs.IDLE_SECONDS) + 1))


def test_a_pause_of_the_whole_machine_does_not_count_as_a_hang():
    detector = HangDetector(0)
    for now in (0, 3600, 7200):
        detector.judge(Sample(1.0, runnable=False, stopped=True), now)


def test_a_task_that_has_seen_a_store_down_falls_idle_when_it_hangs(monkeypatch):
    """Pings in the background would use the processor, which the detector takes for progress."""

    def is_probing():
        return any(thread.name == "probe-stores" for thread in set(threading.enumerate()) - earlier)

    monkeypatch.setattr(connections, "_UNUSED_SECONDS", 2)
    earlier = set(threading.enumerate())
    keys = Keys(trusted=b"unused", certificate=b"unused", key=b"unused")
    with closing(
        connections.StoreConnections({"a": "https://127.0.0.1:1"}, keys, connections.Timing())
    ) as stores:
        stores.mark_silent("a")
        eventually(lambda: not is_probing())
        monkeypatch.setattr(connections, "_UNUSED_SECONDS", 600)
        assert stores.suspects() == {"a"}
        assert is_probing()


def test_a_hung_task_is_killed_and_tried_again_when_embedded(tmp_path):
    cli = Commands(tmp_path)
    cli.run("a", TOY_FAULT="hang", TOY_HUNG=tmp_path / "hung")
    assert cli.starts("a")[TaskId("frame", 0)] == 2
    assert cli.status()["digest"] == DIGEST


def test_a_hung_fork_server_is_replaced(tmp_path, monkeypatch):
    for name, value in toy_environment().items():
        monkeypatch.setenv(name, value)
    monkeypatch.setattr(hangs, "STOPPED_SECONDS", 1)
    monkeypatch.setattr(task_processes, "WARM_AGAIN_SECONDS", 0)

    with closing(TaskProcesses(Workplace(name="local", home=str(tmp_path)))) as processes:
        processes._fork_server.process.send_signal(signal.SIGSTOP)
        processes.warm((tries := []).append)
    hung, replaced = tries
    assert "stopped by a signal" in hung.problem
    assert replaced.code_version == "toy"


def test_a_task_process_that_wakes_to_an_old_request_does_not_start_the_partition(tmp_path):
    home = Home(tmp_path)
    executor = Executor(toy, Mock(take_waits=dict), Permits(home), tmp_path)
    with closing(home.catalog()) as catalog:
        old, new = (campaign(catalog, name, "", seconds=600, is_dead=bool) for name in ("old", "new"))
        for work_space, unsaved in [("run-1", [0]), ("run-0", [1])]:
            Permits(home).post(Ledger(catalog), new.fence, work_space, unsaved)
            with pytest.raises(DeposedError):
                Permits(home).post(Ledger(catalog), old.fence, "run-0", [0, 1])
            assert "permit" in OUTCOME.validate_json(executor.answer(request("train"))).message
        assert Permits(home).allow("run-0", 1)
        old.lease.release()
        new.lease.release()
    assert not (tmp_path / "task-starts.jsonl").exists()


def test_only_a_quorum_permits_a_partition_however_large_the_fleet(cluster, tmp_path):
    cluster.kill(*cluster.names("coordinator"))
    large = Home(tmp_path / "large")
    shutil.copytree(cluster.home.credentials.folder, large.credentials.folder)
    entry = '\n[[nodes]]\nname = "w{0}"\nroles = ["worker"]\nhost = "127.0.1.{0}"\n'
    more = "".join(map(entry.format, range(1, 100)))
    large.description_file.write_text(cluster.home.description_file.read_text() + more)
    tasks = [Permits(Home(large.path)) for _ in range(32)]
    with closing(cluster.home.catalog()) as catalog:
        term = campaign(catalog, "ours", "", seconds=600, is_dead=lambda _: True)
        for unsaved in ([0, 1], [1], [0]):
            Permits(cluster.home).post(Ledger(catalog), term.fence, "run-0", unsaved)
            assert {task.allow("run-0", 0) for task in tasks} == {0 in unsaved}
        term.lease.release()

    flip_in_place(slot_of(cluster, cluster.names("catalog")[0]) / "member/snap/db", b"run-0")
    assert {patiently(partial(task.allow, "run-1", 0), 120) for task in tasks} == {False}

    cluster.kill(*cluster.names("catalog")[1:])
    with pytest.raises(UnavailableError):
        tasks[0].allow("run-0", 0)
    for task in tasks:
        task._catalog.close()


@pytest.mark.parametrize("fact", ["\udcff", "t" * 9_000_000], ids=["surrogate", "huge"])
def test_a_result_that_the_catalog_could_not_hold_is_a_failure_of_its_task(tmp_path, fact):
    step = toy.Step("x", "index", 1, lambda task: toy.Result(facts={"type": fact}))
    executor = Executor(
        Mock(CODE_VERSION="toy", plan=lambda _: [step]), Mock(take_waits=dict), Mock(), tmp_path
    )
    assert OUTCOME.validate_json(executor.answer(request("x"))).kind == "crash"


def test_a_task_whose_put_fails_is_not_reported_as_done(tmp_path):
    def work(task):
        return toy.Result(blobs={"out": task.blobs.put_sections("run", [b"out"])})

    pipeline = Mock(CODE_VERSION="toy", plan=lambda _: [toy.Step("x", "index", 1, work)])
    ref = seal_sections("run", [b"out"]).ref
    blobs = Mock(take_waits=dict, put=Mock(side_effect=[UnavailableError("no room"), ref]))
    executor = Executor(pipeline, blobs, Mock(), tmp_path)
    assert OUTCOME.validate_json(executor.answer(request("x"))).kind == "unavailable"
    assert OUTCOME.validate_json(executor.answer(request("x"))).result.blobs


def test_bad_input_is_blamed_if_workers_agree_and_a_worker_if_they_do_not(cli, idle_cluster, monkeypatch):
    def failing():
        return [node.name for node in cluster_status(cli.home).nodes if node.failing]

    with monkeypatch.context() as patch:
        patch.setenv("TOY_FAULT", "monstrous message")
        idle_cluster.up()
    leader = idle_cluster.leader()
    assert "has mixed ids" in cli.run("bad", expect=2)
    assert len(cli.status("bad")["reason"]) <= LONGEST_MESSAGE
    assert not failing()
    idle_cluster.restart("worker-1")
    for run_id in "abc":
        cli.run(run_id, "--fresh")
        assert cli.status()["digest"] == DIGEST
    eventually(lambda: failing() == ["worker-0"])
    assert "keeps failing" in cli.call("cluster", "status")
    assert idle_cluster.leader() == leader


def test_a_coordinator_that_cannot_reach_the_stores_is_named(cli, idle_cluster, tmp_path):
    """Its own cluster.toml has wrong addresses for them, as stale DNS would give it."""
    sick, _ = idle_cluster.names("coordinator")
    stale = Home(tmp_path / "stale")
    shutil.copytree(cli.home.credentials.folder, stale.credentials.folder)
    entries = cli.home.description_file.read_text().split("[[nodes]]")
    entries = [re.sub("host = .*", 'host = "127.0.0.9"', e) if '"store"' in e else e for e in entries]
    stale.description_file.write_text("[[nodes]]".join(entries))
    idle_cluster.start(*idle_cluster.names("catalog"), *idle_cluster.names("store"))
    pid = local.start(stale, sick)
    try:
        eventually(lambda: f"coordinator on {sick} cannot reach store-0" in cli.call("cluster", "status"))
    finally:
        local.kill_groups({pid})


def test_task_processes_write_without_asking_the_catalog(tmp_path):
    """At the first step, thousands of them would connect to one member at the same moment."""
    Commands(tmp_path).run("a", TOY_FAULT="no catalog")


def test_stepped_clocks_change_neither_the_run_nor_its_times(cli, idle_cluster, tmp_path, monkeypatch):
    (tmp_path / "sitecustomize.py").write_text(STEPPED_CLOCK)
    monkeypatch.setenv("PYTHONPATH", f"{tmp_path}{os.pathsep}{os.environ['PYTHONPATH']}")
    monkeypatch.setenv("CLOCK_STEPS", str(tmp_path))
    monkeypatch.setenv("TOY_STITCH_AFTER", str(tmp_path / "stepped"))
    idle_cluster.up()
    client = cli.start_run("a")
    eventually(lambda: cli.receipted("a", "train"))
    (tmp_path / "stepped").touch()
    cli.finish(client)
    idle_cluster.kill(idle_cluster.leader())
    cli.run("b", "--fresh")
    for status in map(cli.status, "ab"):
        assert status["digest"] == DIGEST
        assert 0 <= status["steps"][0]["started"] - status["started"] < 1800
        assert all(0 <= stage["seconds"] < 1800 for stage in status["stages"])
        assert 0 < status["seconds"] < 1800


def test_dask_and_tornado_do_not_follow_the_wall_clock():
    check = """
import time
from graphquilt.cluster import dask_setup
real_time, step = time.time, 0
time.time = lambda: real_time() + step
dask_setup.configure()
import distributed.metrics
from tornado.ioloop import IOLoop
step = -7200
assert min(distributed.metrics.time(), IOLoop().time()) > real_time() - 1800
"""
    subprocess.run([sys.executable, "-c", check], check=True)
