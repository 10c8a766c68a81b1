"""Runs of the toy pipeline on a Ray cluster of three nodes, with a bucket as the home."""

import os
import re
import secrets
import signal
import socket
import subprocess
import sys
import sysconfig
import tempfile
import time
from contextlib import closing, nullcontext, suppress
from functools import partial
from multiprocessing.connection import Connection
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import Mock

import psutil
import pytest

from graphquilt.engines.task_processes import TaskProcesses
from graphquilt.errors import UnavailableError
from graphquilt.home import DATA_DIR_VARIABLE, Home
from graphquilt.home.guest import invite
from tests.engines.offline_ray import offline_ray
from tests.local_cluster import eventually
from tests.runs.calm_run import DIGEST, PARTITIONS, starts_before_the_stitch, train_starts
from tests.runs.commands import Commands, toy_environment

pytestmark = pytest.mark.integration

HOST = "127.0.0.2"
"""Ray would replace 127.0.0.1 with an address that other machines can reach."""


@pytest.fixture
def cli(tmp_path, s3_url):
    return Commands(tmp_path, Home(s3_url))


class StockRay:
    def __init__(self, folder, environment):
        self.nodes = []
        self.folder = folder
        self._environment = os.environ | environment | offline_ray(folder)
        with socket.create_server((HOST, 0)) as one, socket.create_server((HOST, 0)) as other:
            self.head = f"{HOST}:{one.getsockname()[1]}"
            self.client = f"{HOST}:{other.getsockname()[1]}"

    def start(self, *options, **variables):
        common = [f"--node-ip-address={HOST}", "--num-cpus=2", "--object-store-memory=100000000", "--block"]
        if "--head" in options:
            common.append(f"--ray-client-server-port={self.client.split(':')[1]}")
        command = [Path(sysconfig.get_path("scripts"), "ray"), "start", *common, *options]
        environment = self._environment | {"TMPDIR": str(self.folder), "PYTHONUNBUFFERED": "1"} | variables
        log = self.folder / f"log-{len(self.nodes)}"
        with log.open("w") as file:
            node = subprocess.Popen(
                command, env=environment, stdout=file, stderr=file, start_new_session=True
            )
        self.nodes.append(node)
        eventually(lambda: "Ray runtime started" in log.read_text() or node.poll() is not None)
        assert node.poll() is None, log.read_text()

    def signal(self, node, number):
        with suppress(psutil.NoSuchProcess):
            for process in [parent := psutil.Process(node.pid), *parent.children(recursive=True)]:
                with suppress(psutil.NoSuchProcess):
                    process.send_signal(number)


@pytest.fixture
def ray(tmp_path, cli, monkeypatch):
    monkeypatch.setenv("RAY_AUTH_MODE", "token")
    monkeypatch.setenv("RAY_AUTH_TOKEN", secrets.token_hex())
    environment = {"TOY_STITCH_AFTER": str(tmp_path / "go"), DATA_DIR_VARIABLE: str(cli.home.data_dir("all"))}
    with tempfile.TemporaryDirectory() as folder:  # Ray's sockets need a short path.
        ray = StockRay(Path(folder), toy_environment() | environment)
        try:
            ray.start("--head", f"--port={ray.head.split(':')[1]}", "--include-dashboard=false")
            for _ in range(2):
                ray.start(f"--address={ray.head}")
            yield ray
        finally:
            for node in ray.nodes:
                ray.signal(node, signal.SIGKILL)
                node.wait()


@pytest.mark.parametrize("through", ["a node", "Ray Client"])
def test_a_run_leaves_nothing(cli, ray, tmp_path, through):
    (tmp_path / "go").touch()
    cli.run("a", "--scheduler", f"ray://{ray.head}" if through == "a node" else f"ray://{ray.client}")
    assert cli.status()["digest"] == DIGEST
    processes = [child for node in ray.nodes for child in psutil.Process(node.pid).children(recursive=True)]
    for process in processes:
        with suppress(psutil.NoSuchProcess):
            assert not [word for word in process.cmdline() if word.startswith("graphquilt.")]


@pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGSTOP])
def test_a_lost_node_and_a_killed_driver_cost_only_time(cli, ray, tmp_path, fault):
    driver = cli.start_run("a", "--scheduler", f"ray://{ray.head}")
    eventually(lambda: len(cli.receipted("a", "train")) == PARTITIONS)
    starts = train_starts(cli)
    ray.signal(ray.nodes[1], fault)
    if fault == signal.SIGKILL:
        driver.kill()
        cli.finish(driver, -signal.SIGKILL)
        driver = cli.start_run("a", "--scheduler", f"ray://{ray.head}")
    (tmp_path / "go").touch()
    cli.finish(driver)
    assert cli.status()["digest"] == DIGEST
    assert train_starts(cli) == starts


def test_cancel_clears_the_nodes_of_a_killed_driver_if_it_is_given_the_scheduler(cli, ray):
    driver = cli.start_run("a", "--scheduler", address := f"ray://{ray.head}")
    eventually(lambda: len(cli.receipted("a", "train")) == PARTITIONS)
    driver.kill()
    cli.finish(driver, -signal.SIGKILL)
    assert "may have its scratch" in " ".join(cli.call("cancel", "a", expect=1).split())
    assert any(ray.folder.glob("graphquilt-*/run-*/*"))
    cli.call("cancel", "a", "--scheduler", address)
    assert not any(ray.folder.glob("graphquilt-*/run-*/*"))


def test_a_node_that_is_paused_as_a_run_ends_keeps_no_scratch(cli, ray, tmp_path):
    def scratch():
        return [file for file in ray.folder.glob("graphquilt-*/**/*") if file.is_file()]

    driver = cli.start_run("a", "--scheduler", f"ray://{ray.head}")
    eventually(lambda: len(cli.receipted("a", "train")) == PARTITIONS)
    assert scratch()
    ray.signal(ray.nodes[1], signal.SIGSTOP)
    (tmp_path / "go").touch()
    cli.finish(driver)
    ray.signal(ray.nodes[1], signal.SIGCONT)
    time.sleep(10)
    if scratch():
        pytest.fail("the node has kept its scratch")


def test_repeating_the_command_clears_what_a_driver_that_died_after_publishing_left(cli, ray, tmp_path):
    def left():
        with closing(cli.home.storage.blobs()) as blobs:
            directions = [space for space in blobs.spaces() if space.startswith("directions-")]
            snapshots = [space for space in blobs.spaces() if re.fullmatch("run-[^-]+", space)]
            inputs = blobs.contents(snapshots)[2:]  # The run keeps its snapshot's two lists.
        return directions, inputs, list(ray.folder.glob("graphquilt-*/run-*.scratch"))

    (tmp_path / "go").touch()
    on_ray = ("--scheduler", f"ray://{ray.head}")
    cli.run("a", *on_ray, GRAPHQUILT_CRASH_AT="after-publication", expect=-signal.SIGKILL)
    assert all(left())
    cli.run("a", *on_ray)
    eventually(lambda: not any(left()))
    assert cli.status()["digest"] == DIGEST


def test_a_paused_driver_keeps_no_cpu_from_a_second(cli, ray, tmp_path):
    first = cli.start_run("a", "--scheduler", f"ray://{ray.head}")
    eventually(lambda: len(cli.receipted("a", "train")) == PARTITIONS)
    starts = train_starts(cli)
    first.send_signal(signal.SIGSTOP)
    (tmp_path / "go").touch()
    free = "import ray, sys; ray.init(sys.argv[1]); sys.exit(ray.available_resources().get('CPU', 0) < 6)"
    eventually(lambda: not subprocess.call([sys.executable, "-c", free, ray.head]))
    cli.run("a", "--scheduler", f"ray://{ray.head}")
    first.send_signal(signal.SIGCONT)
    cli.finish(first)
    assert cli.status()["digest"] == DIGEST
    assert train_starts(cli) == starts


def test_a_second_driver_kills_the_actors_of_a_paused_one_which_hold_the_stores_ports(cli, ray, tmp_path):
    def stores():
        found = set()
        for node in ray.nodes:
            for process in psutil.Process(node.pid).children(recursive=True):
                with suppress(psutil.NoSuchProcess):
                    found |= {process} if "graphquilt.home.guest" in process.cmdline() else set()
        return found

    first = cli.start_run("a", "--scheduler", f"ray://{ray.head}")
    eventually(lambda: len(cli.receipted("a", "train")) == PARTITIONS)
    first.send_signal(signal.SIGSTOP)
    theirs = stores()
    assert theirs
    second = cli.start_run("a", "--scheduler", f"ray://{ray.head}")
    eventually(lambda: not theirs & stores())
    (tmp_path / "go").touch()
    cli.finish(second)
    first.send_signal(signal.SIGCONT)
    cli.finish(first)
    assert cli.status()["digest"] == DIGEST


@pytest.mark.parametrize("through", ["a node", "Ray Client"])
def test_a_driver_outlasts_rays_head(cli, ray, tmp_path, through):
    address = f"ray://{ray.head}" if through == "a node" else f"ray://{ray.client}"
    driver = cli.start_run("a", "--scheduler", address)
    eventually(lambda: len(cli.receipted("a", "train")) == PARTITIONS)
    starts = train_starts(cli)
    for node in ray.nodes:
        ray.signal(node, signal.SIGKILL)
        node.wait()
    (tmp_path / "go").touch()
    ray.start("--head", f"--port={ray.head.split(':')[1]}", "--include-dashboard=false")
    cli.finish(driver)
    assert cli.status()["digest"] == DIGEST
    assert train_starts(cli) == starts


def test_a_cluster_that_has_scaled_to_zero_is_asked_for_a_node(cli, ray, tmp_path):
    def demands():
        status = [Path(sysconfig.get_path("scripts"), "ray"), "status", f"--address={ray.head}"]
        return subprocess.run(status, capture_output=True, text=True, check=False).stdout

    for node in ray.nodes:
        ray.signal(node, signal.SIGKILL)
    with socket.create_server((HOST, 0)) as probe:
        ray.head = f"{HOST}:{probe.getsockname()[1]}"
    ray.start("--head", f"--port={ray.head.split(':')[1]}", "--include-dashboard=false", "--num-cpus=0")
    (tmp_path / "go").touch()
    driver = cli.start_run("a", "--scheduler", f"ray://{ray.head}")
    eventually(lambda: "{'CPU': 1.0}" in demands())
    ray.start(f"--address={ray.head}")
    cli.finish(driver)
    assert cli.status()["digest"] == DIGEST


@pytest.mark.parametrize("through", ["a node", "Ray Client"])
def test_a_node_whose_actor_could_not_start_is_named_and_tried_again(cli, ray, tmp_path, through):
    from graphquilt.engines.ray_process import RayProcess  # Ray may not be installed.

    (shadow := tmp_path / "shadow").mkdir()
    (shadow / "graphquilt.py").write_text("raise ImportError('stale file handle')")
    ray.start(f"--address={ray.head}", PYTHONPATH=os.pathsep.join([str(shadow), *sys.path]))
    address = f"ray://{ray.head}" if through == "a node" else f"ray://{ray.client}"
    setup = partial(TaskProcesses.as_guest, invite(cli.home).model_dump_json())
    with closing(RayProcess(address, setup, name="ours", term=SimpleNamespace(alive=True))) as engine:
        eventually(lambda: any("stale file handle" in each.problem for each in engine.machines().values()))
        (shadow / "graphquilt.py").unlink()
        eventually(lambda: sum(bool(each.code_version) for each in engine.machines().values()) == 4)


@pytest.mark.parametrize(("failures", "is_an_error"), [(2, False), (3, True)])
def test_a_head_that_fails_to_start_our_client_server_is_asked_again(
    cli, ray, monkeypatch, failures, is_an_error
):
    from graphquilt.engines import ray_process  # Ray may not be installed.

    left, start = iter(range(failures)), ray_process.children.start

    def start_or_fail(*arguments, **options):
        if next(left, None) is None:
            return start(*arguments, **options)
        ours, theirs = socket.socketpair()
        child = Connection(theirs.detach())
        child.send(("aborted", "Initialization failure from server"))
        return Mock(wait=child.close), ours

    monkeypatch.setattr(ray_process.children, "start", start_or_fail)
    setup = partial(TaskProcesses.as_guest, invite(cli.home).model_dump_json())
    with pytest.raises(UnavailableError, match="Initialization") if is_an_error else nullcontext():
        ray_process.RayProcess(
            f"ray://{ray.head}", setup, name="ours", term=SimpleNamespace(alive=True)
        ).close()


def test_nodes_that_ray_drains_hand_over_their_scratch_and_leave(cli, ray, tmp_path):
    for node in ray.nodes[1:]:
        ray.signal(node, signal.SIGKILL)
    for _ in range(3):
        ray.start(f"--address={ray.head}", RAY_GRACEFUL_SHUTDOWN_DRAIN_TIMEOUT_S="600")
    driver = cli.start_run("a", "--scheduler", f"ray://{ray.client}")
    eventually(lambda: len(cli.receipted("a", "train")) == PARTITIONS)
    starts = starts_before_the_stitch(cli)
    for node in ray.nodes[3:]:
        node.terminate()
    eventually(lambda: all(node.poll() is not None for node in ray.nodes[3:]))
    (tmp_path / "go").touch()
    cli.finish(driver)
    assert cli.status()["digest"] == DIGEST
    assert starts_before_the_stitch(cli) == starts
