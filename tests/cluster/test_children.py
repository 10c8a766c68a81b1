"""Child processes that are paused, killed or left behind."""

import os
import signal
import socket
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, suppress

import psutil
import pytest

import graphquilt
from graphquilt import children, hangs
from graphquilt.engines.task_processes import TaskProcesses, Workplace
from graphquilt.home import Home
from graphquilt.storage import relayed_store
from graphquilt.storage.blobs import Blobs, disk
from tests.local_cluster import eventually
from tests.published_runs import publish, random_nodes
from tests.runs.commands import toy_environment

HANG_SECONDS = 120
"""A hang would last for five minutes or for ever."""


@pytest.fixture(autouse=True)
def little_patience_with_stopped_processes(monkeypatch):
    monkeypatch.setattr(hangs, "STOPPED_SECONDS", 1)
    monkeypatch.setattr(disk, "TURN_SECONDS", 1)


@pytest.fixture
def processes(tmp_path, monkeypatch):
    """With one idle task process."""
    for name, value in toy_environment().items():
        monkeypatch.setenv(name, value)
    with closing(TaskProcesses(Workplace(name="a", home=str(tmp_path)))) as processes:
        processes.warm()
        yield processes


def kill(pid):
    with suppress(ProcessLookupError):
        os.kill(pid, signal.SIGKILL)


def test_an_export_ends_without_its_paused_writers(tmp_path, monkeypatch):
    publish(tmp_path / "home", random_nodes(product=list(range(500))))
    monkeypatch.setattr("graphquilt.runs.exporting.processes.NODES_PER_WRITER", 100)
    monkeypatch.setattr("graphquilt.runs.exporting.processes.usable_cores", lambda: 4)
    paused = []

    def start_and_pause(*arguments, start=children.start, **options):
        child, line = start(*arguments, **options)
        child.send_signal(signal.SIGSTOP)
        afterwards.callback(child.kill)
        paused.append(child)
        return child, line

    monkeypatch.setattr(children, "start", start_and_pause)
    with graphquilt.open(tmp_path / "home") as run, ThreadPoolExecutor() as pool, ExitStack() as afterwards:
        export = pool.submit(run.export, tmp_path / "out")
        eventually(lambda: len(paused) >= 4)
        assert export.result(HANG_SECONDS) == 500


def test_a_task_fetches_a_blob_at_which_another_command_was_paused(s3_url, monkeypatch):
    with closing(Home(s3_url).blobs()) as blobs:
        ref = blobs.put_sections("run-0", [b"vectors"])
    paused, resumed = threading.Event(), threading.Event()

    def pause_the_first(blobs, ref, read_whole=Blobs.read_whole):
        if not paused.is_set():
            paused.set()
            resumed.wait()
        return read_whole(blobs, ref)

    def read_as_a_task():
        with closing(Home(s3_url).blobs(here="local")) as blobs:
            return blobs.read_sections([(ref, 0)])

    monkeypatch.setattr(Blobs, "read_whole", pause_the_first)
    with ThreadPoolExecutor() as pool, ExitStack() as afterwards:
        afterwards.callback(resumed.set)
        pool.submit(read_as_a_task)
        eventually(paused.is_set)
        assert pool.submit(read_as_a_task).result(HANG_SECONDS) == [b"vectors"]


def test_a_call_ends_if_the_fork_server_dies_with_its_request_unread(processes, monkeypatch):
    busy, server = processes._take_idle(), processes._fork_server.process
    server.send_signal(signal.SIGSTOP)
    os.waitpid(server.pid, os.WUNTRACED)

    def send_and_kill(*arguments, send=socket.send_fds):
        send(*arguments)
        server.kill()

    monkeypatch.setattr(socket, "send_fds", send_and_kill)
    with ThreadPoolExecutor() as pool, busy.line:
        assert pool.submit(processes.perform, 7, "{}").result(HANG_SECONDS).call == 7


def test_a_stopped_task_process_is_killed_however_large_its_request(processes):
    with ThreadPoolExecutor() as pool, ExitStack() as afterwards:
        [idle] = processes._idle
        os.kill(idle.pid, signal.SIGSTOP)
        afterwards.callback(kill, idle.pid)
        eventually(lambda: psutil.Process(idle.pid).status() == psutil.STATUS_STOPPED)
        call = pool.submit(processes.perform, 0, " " * (64 << 20))
        assert "stopped by a signal" in call.result(HANG_SECONDS).text


FORK_SERVER = """
import sys
from graphquilt.cluster import fork_server
fork_server.usable_cores = lambda: 2
multiplexers = fork_server._Multiplexers(fork_server._Children())
multiplexers.way_in().send(b"!")
multiplexers.start_until_readable(sys.stdin)
"""


def test_a_multiplexer_ends_with_its_fork_server():
    command = [sys.executable, "-c", FORK_SERVER]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as server:
        eventually(psutil.Process(server.pid).children)
        [multiplexer] = psutil.Process(server.pid).children()
        server.kill()
        try:
            assert server.communicate(timeout=HANG_SECONDS) == (
                b"",
                None,
            )  # Both have ended.
        finally:
            kill(multiplexer.pid)


FIRST_PROCESS = """
import ctypes, pathlib, psutil, sys, time
from graphquilt.home import Home
from graphquilt.home.guest import WorkerStore, invite
PR_SET_CHILD_SUBREAPER = 36
assert ctypes.CDLL(None).prctl(PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0) == 0
folder = pathlib.Path(sys.argv[1])
store = WorkerStore(invite(Home(folder / "home")), name="a", host="127.0.0.1", default_folder=folder)
while len(psutil.Process().children(recursive=True)) < 2:
    time.sleep(0.1)
store.close(remove=True)
print(len(psutil.Process().children()))
"""
"""A worker that inherits orphans, as the first process of a container does."""


def test_a_run_leaves_no_zombie_in_a_workers_container(tmp_path):
    left = int(subprocess.check_output([sys.executable, "-c", FIRST_PROCESS, tmp_path]))
    assert left == 0


def test_a_child_that_is_stopped_is_not_waited_for():
    child = subprocess.Popen(["sleep", "600"])
    child.send_signal(signal.SIGSTOP)
    hangs.wait_or_kill(child)
    assert child.returncode == -signal.SIGKILL


def test_a_stopped_relay_is_replaced():
    relay = relayed_store._Relay()
    with relay.connect():
        first, _ = relay._running
    first.send_signal(signal.SIGSTOP)
    with pytest.raises(hangs.HungError), relay.connect() as line:
        line.recv()
    with relay.connect():
        second, entrance = relay._running
    entrance.close()
    assert (first.returncode, second.wait()) == (-signal.SIGKILL, 0)
