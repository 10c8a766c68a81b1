"""What a fleet costs the catalog's gateways, and how a client bears with a gateway that is busy."""

import _thread
import shutil
import subprocess
import sys
import threading
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing
from unittest.mock import Mock

import psutil
import pytest

from graphquilt.cluster import coordinator, local, role_process
from graphquilt.driver.election import campaign
from graphquilt.driver.permits import Permits
from graphquilt.errors import UnavailableError
from graphquilt.home import Home, Port
from graphquilt.runs.ledger import Ledger
from graphquilt.runs.patience import patiently
from graphquilt.storage.catalog import disk_list, etcd_members
from graphquilt.storage.catalog.etcd_members import Members
from graphquilt.storage.catalog.poster import LaterError, NotSentError, Poster
from tests.cluster.members import members
from tests.local_cluster import LocalCluster, eventually

__all__ = ["members"]
NODES = 40
ROUNDS = 12


def test_a_node_connects_to_each_gateway_about_twice_whatever_happens(members: LocalCluster, tmp_path):
    """Its store and its worker each do. On new connections, each round would cost every node three more."""
    home, names = Home(tmp_path / "fleet"), [f"m{number}" for number in range(NODES)]
    shutil.copytree(members.home.credentials.folder, home.credentials.folder)
    (port,) = local.take_base_ports(1)
    entry = (
        '\n[[nodes]]\nname = "m{0}"\nroles = ["store", "worker"]\nhost = "{1}"\nlisten = "{1}"\nport = {2}\n'
    )
    more = "".join(entry.format(number, f"127.0.1.{number + 1}", port) for number in range(NODES))
    home.description_file.write_text(members.home.description_file.read_text() + more)
    with ExitStack() as stack:
        command = [sys.executable, "-m", "tests.cluster.stand_ins", home.location, tmp_path, *names]
        stack.callback(stack.enter_context(subprocess.Popen(command)).kill)
        catalog = stack.enter_context(closing(home.clients.catalog(patience=60)))
        blobs = stack.enter_context(closing(home.blobs()))
        eventually(lambda: disk_list.known_stores(catalog) >= set(names))
        for address in "abc":
            term = patiently(lambda a=address: campaign(catalog, a, a, seconds=600, is_dead=bool), 120)
            stack.callback(term.lease.release)
            eventually(
                lambda a=address: [each.read_text() for each in tmp_path.glob("*.leader")] == [a] * NODES
            )
        for _ in range(ROUNDS):
            files = [home.data_dir(name) / "store" / "test" / ("0" * 64) for name in names]
            for file in files:  # Only a store that has something to delete asks the catalog.
                file.parent.mkdir(exist_ok=True)
                file.touch()
            patiently(lambda: blobs.sweep("test"), 120)
            assert sum(file.exists() for file in files) < NODES / 2
    connections = sum(file.stat().st_size for file in tmp_path.glob("*.calls")) / NODES
    assert 6 <= connections < 2 * ROUNDS


def test_a_machines_tasks_ask_its_supervisor_for_permits_and_no_gateway(members: LocalCluster, monkeypatch):
    tasks = [Permits(Home(members.home.path), "store-0") for _ in range(8)]
    with closing(members.home.clients.catalog(patience=60)) as catalog, ThreadPoolExecutor(8) as pool:
        term = patiently(lambda: campaign(catalog, "ours", "", seconds=600, is_dead=bool), 120)

        def permitted() -> set[bool]:
            return set(pool.map(lambda task: patiently(lambda: task.allow("run-0", 0), 120), tasks))

        for unsaved in ([0, 1], [1], [0]):
            Permits(members.home).post(Ledger(catalog), term.fence, "run-0", unsaved)
            with monkeypatch.context() as patch:
                patch.setattr(Home, "catalog", Mock(side_effect=AssertionError))
                assert permitted() == {0 in unsaved}
        members.kill("store-0")
        assert permitted() == {True}
        term.lease.release()
    for task in tasks:
        task._poster.close()
        task._catalog.close()


def test_cluster_toml_is_parsed_again_only_once_it_has_changed(idle_cluster: LocalCluster, monkeypatch):
    home = Home(idle_cluster.home.path)
    before = home.latest_cluster()
    monkeypatch.setattr("tomllib.loads", parse := Mock(wraps=tomllib.loads))
    assert all(home.latest_cluster() == before for _ in range(10))
    parse.assert_not_called()
    with home.description_file.open("a") as file:
        file.write('\n[[nodes]]\nname = "new"\nroles = ["worker"]\n')
    assert home.latest_cluster().nodes[-1].name == "new"


def test_a_stores_threads_that_come_during_a_call_share_the_next_and_not_that_one(monkeypatch) -> None:
    def call() -> int:
        calls.append(None)
        eventually(lambda: len(times) >= 22)  # The first took the time twice, and then twenty have come.
        return len(calls)

    def monotonic() -> int:
        times.append(None)
        return len(times)

    calls, times, shared = [], [], role_process.SharedCall(call)
    monkeypatch.setattr(role_process, "time", Mock(monotonic=monotonic))
    with ThreadPoolExecutor(21) as pool:
        first = pool.submit(shared)
        eventually(lambda: calls)
        later = [pool.submit(shared) for _ in range(20)]
    assert (first.result(), {each.result() for each in later}) == (1, {2})


def test_a_process_ends_if_one_of_its_threads_never_begins() -> None:
    program = """
import threading
from graphquilt.cluster import processes
processes._UNBORN_LOOK_SECONDS = 0.01
processes.end_with_any_thread()
thread = threading.Thread()
thread._bootstrap = int  # It ends before it has reported, as one does that finds no memory.
thread.start()
"""
    ended = subprocess.run(
        [sys.executable, "-c", program], capture_output=True, text=True, timeout=120, check=False
    )
    assert "has never begun" in ended.stderr


def client(patience: float) -> Members:
    return Members([f"https://{name}" for name in "abc"], Mock(), patience=patience, alike=3)


@pytest.mark.parametrize("ask", [Members.read, lambda members, request: members.call("kv/txn", request)])
def test_a_client_outwaits_a_crowd_and_asks_ever_more_rarely(monkeypatch, ask) -> None:
    def post(_: Poster, url: str, *__: object) -> tuple[int, bytes]:
        if time.monotonic() - began > 6:
            return 200, b'{"header": {"revision": 1}}'
        tries.append(url)
        raise LaterError

    tries, began = [], time.monotonic()
    monkeypatch.setattr(Poster, "post", post)
    assert ask(client(patience=3), {}) == {"header": {"revision": 1}}
    assert len(tries) <= 3 * 24, "five tries a second would make 30 at each"


def test_it_gives_up_on_a_crowd_that_never_ends_and_sooner_on_an_outage(monkeypatch) -> None:
    for error, words in ((LaterError("busy"), "busy"), (NotSentError("down"), "down")):
        monkeypatch.setattr(Poster, "post", Mock(side_effect=error))
        with pytest.raises(UnavailableError, match=words):
            client(patience=0.05).read({})


@pytest.mark.timeout(120)
@pytest.mark.parametrize("fault", ["stuck", "never begins"])
def test_no_thread_is_waited_for_without_end(monkeypatch, fault: str) -> None:
    ended = threading.Event()
    monkeypatch.setattr(etcd_members, "_STUCK_SECONDS", 1)
    monkeypatch.setattr(Poster, "post", lambda *_: ended.wait())
    if fault == "never begins":
        monkeypatch.setattr(_thread, "start_new_thread", Mock())
    with pytest.raises(UnavailableError, match="hung"):
        client(patience=0).read({})
    ended.set()


def test_a_standby_is_ready_for_workers_before_it_is_elected(cluster: LocalCluster) -> None:
    """Its client keeps two connections to its scheduler, and its probe has one at most."""
    eventually(cluster.leader)
    standby = next(name for name in cluster.names("coordinator") if name != cluster.leader())
    port = cluster.description.node(standby).port_of(Port.SCHEDULER)
    (process,) = (
        each for each in psutil.Process(cluster.pgid(standby)).children() if "coordinator" in each.cmdline()
    )
    eventually(lambda: sum(each.raddr[1:] == (port,) for each in process.net_connections()) > 1)


def test_a_scheduler_that_gains_workers_answers_though_our_own_call_waits(monkeypatch) -> None:
    monkeypatch.setattr(coordinator, "time", clock := Mock())
    scheduler, answers = coordinator.Scheduler(Mock(), Mock()), []
    for minute, workers in enumerate([0, 100, 200, 200, 150]):
        clock.monotonic.return_value = 60 * minute
        scheduler.note_workers(workers)
        answers.append(scheduler.answers)
    assert answers == [False, True, True, False, False]
