"""A driver that lacks its scheduler, its bucket, its input or its workers."""

import signal
import subprocess
import sys
import threading
import time
from contextlib import closing
from itertools import islice
from unittest.mock import Mock

import pytest
from pydantic_core import to_json

import graphquilt
from graphquilt.driver import caller, election, turns
from graphquilt.driver.turns import Turns
from graphquilt.engines.dask import DaskEngine
from graphquilt.errors import UsageError
from graphquilt.runs import submission
from graphquilt.runs.ledger import Ledger
from graphquilt.storage.blobs import notice
from graphquilt.storage.formats import seal_sections
from graphquilt.storage.transport import filling, routes
from graphquilt.storage.transport.connections import Timing
from tests import namespaces
from tests.engines.stock_dask import StockDask
from tests.local_cluster import eventually
from tests.runs.commands import Commands, toy_environment

# Dask's client leaves sockets for the garbage collector to close.
pytestmark = pytest.mark.filterwarnings("ignore::pytest.PytestUnraisableExceptionWarning")


@pytest.fixture
def commands(tmp_path, monkeypatch):
    """A driver in this process never loses its turn by chance."""
    for name, value in toy_environment().items():
        monkeypatch.setenv(name, value)
    monkeypatch.setattr(caller, "LEASE_SECONDS", caller.LONGEST_LEASE_SECONDS)
    return Commands(tmp_path)


@pytest.fixture
def dask(tmp_path):
    """It has no workers."""
    with closing(StockDask(tmp_path / "dask", {})) as dask:
        dask.start_scheduler()
        yield dask


DRIVER = """
import signal, sys
import graphquilt
from graphquilt.driver import caller, guest
caller.LEASE_SECONDS = guest.CONNECT_SECONDS = caller.LONGEST_LEASE_SECONDS
guest.GATHER_SECONDS = 0

def drive(driver, *, drive=caller.Driver.drive, **options):
    def lose_the_turn(*_):
        guest.CONNECT_SECONDS = 1
        driver._fleet.is_leaving = True
    signal.signal(signal.SIGUSR1, lose_the_turn)
    print("driving", flush=True)
    return drive(driver, **options)

caller.Driver.drive = drive
graphquilt.embed(sys.argv[1], home=sys.argv[2], run_id="night", scheduler=sys.argv[3])
"""
"""It loses its turn on SIGUSR1, and never by chance."""


@pytest.fixture
def cut_off_driver(commands, dask, tmp_path):
    """It has lost its scheduler in mid-run."""
    command = [sys.executable, "-c", DRIVER, commands.graph, commands.home.location, dask.address]
    with (
        (tmp_path / "said").open("w") as said,
        subprocess.Popen(command, stdout=subprocess.PIPE, stderr=said) as driver,
    ):
        try:
            assert driver.stdout.readline() == b"driving\n", (tmp_path / "said").read_text()
            dask.kill("scheduler")
            yield driver
        finally:
            driver.kill()


FETCHED = seal_sections("run-0", [b"vectors"], None).ref
LISTING = to_json([FETCHED])


def test_a_store_whose_bucket_is_silent_does_not_keep_a_task_waiting():
    given_up = threading.Event()
    signs_of_life = routes._filling(lambda refs, deep: given_up.wait(120), LISTING, deep=False)
    try:
        with pytest.raises(routes.RefusalError, match="does not answer"):
            list(islice(signs_of_life, int(3 * Timing().late / filling.CHUNK_SECONDS)))
    finally:
        given_up.set()


def test_a_store_may_take_long_over_a_blob_while_its_bucket_answers(monkeypatch):
    monkeypatch.setattr(filling, "SILENT_SECONDS", 3)

    def fill(refs, deep):
        time.sleep(5 if refs == [FETCHED] else 0)

    assert list(routes._filling(fill, LISTING, deep=False))


def test_a_second_driver_takes_the_run_from_one_that_has_lost_its_scheduler(commands, cut_off_driver):
    commands.finish(commands.start_run("night"))
    assert commands.status()["state"] == "published"


def test_a_driver_that_has_lost_its_turn_waits_for_its_scheduler(cut_off_driver, tmp_path):
    cut_off_driver.send_signal(signal.SIGUSR1)
    assert cut_off_driver.stdout.readline() == b"driving\n", (tmp_path / "said").read_text()


def test_a_job_on_dask_leaves_the_turn_to_others_while_it_waits_for_its_input(commands, monkeypatch):
    def wait_for_the_input(*_, **__):
        with closing(commands.home.catalog()) as catalog:
            assert election.leader(catalog)
            Turns(Ledger(catalog), "another").announce()
            time.sleep(5)
            assert election.leader(catalog), "a name alone may be that of a dead command"
            another = turns.GivingWay(catalog)
            eventually(lambda: another.ask() or election.leader(catalog) is None)
            assert engine.close.called
        raise UsageError("enough")

    monkeypatch.setattr(turns, "IDLE_SECONDS", 1)
    engine = Mock(machines=dict)
    monkeypatch.setattr(caller, "join", lambda *given, **_: Mock(engine=engine, term=given[4]))
    monkeypatch.setattr(submission, "take_snapshot", wait_for_the_input)
    with pytest.raises(UsageError, match="enough"):
        graphquilt.embed(commands.graph, home=commands.home.location, scheduler="tcp://127.0.0.1:1")


@pytest.mark.parametrize("status", ["cancelled", "error"])
def test_an_adaptive_dask_is_asked_again_for_cores_after_a_restart(status):
    def submit(_, numbers, **options):
        futures = [Mock(status="pending", done=bool, cancelled=bool) for _ in numbers]
        scheduled.extend(futures)
        return futures

    engine, client, scheduled, demands = Mock(_most_calls=2), Mock(map=submit), [], []
    DaskEngine._demand_cores(engine, client, demands)
    assert len(scheduled) == 2
    while scheduled:  # This is what `Client.restart` does to them, or `no-workers-timeout`.
        scheduled.pop().configure_mock(
            status=status, done=lambda: True, cancelled=lambda: status == "cancelled"
        )
    DaskEngine._demand_cores(engine, client, demands)
    assert len(scheduled) == 2


def test_a_drained_worker_waits_for_a_driver_that_is_away_for_half_a_minute(tmp_path, monkeypatch):
    slept = []

    def sleep(seconds):
        if not slept:
            assert notice.Notice(tmp_path).renew()
        slept.append(seconds)
        if sum(slept) >= 30:
            notice.Notice(tmp_path).release()

    monkeypatch.setattr(notice, "time", Mock(monotonic=lambda: sum(slept), sleep=sleep))
    notice.Notice(tmp_path).give_and_wait()
    assert slept
    assert sum(slept) >= 30


SMALL_DISK = "mount -t tmpfs -o size=4k none"
RELEASE_ON_A_FULL_DISK = """
import pathlib, sys
from graphquilt.storage.blobs.notice import Notice
disk = pathlib.Path(sys.argv[1])
(disk / ".leaving").touch()
(disk / "filler").write_bytes(bytes(4096))
assert Notice(disk).renew()
Notice(disk).release()
print("stays" if Notice(disk).renew() else "leaves")
"""


def test_a_worker_whose_disk_is_full_leaves_once_it_is_released(tmp_path):
    if namespaces.what_is_missing([]) or not namespaces.is_allowed(f"{SMALL_DISK} {tmp_path}"):
        pytest.skip("needs the right to mount a small disk")
    on_a_small_disk = [*namespaces.UNSHARE, "sh", "-ec", f'{SMALL_DISK} "$0"; "$@"', tmp_path]
    said = subprocess.check_output([*on_a_small_disk, sys.executable, "-c", RELEASE_ON_A_FULL_DISK, tmp_path])
    assert said == b"leaves\n"


def test_a_table_asks_for_the_turn_that_another_command_has(commands, monkeypatch):
    monkeypatch.setattr(turns, "ASK_AFTER_SECONDS", 0)
    monkeypatch.setattr(turns, "IDLE_SECONDS", 0)
    monkeypatch.setattr(caller.Caller, "_campaign", Mock(side_effect=[None, None, UsageError("enough")]))
    with closing(commands.home.catalog()) as catalog:
        term = election.campaign(catalog, "idle", "", seconds=600, is_dead=lambda _: False)
        table = caller.Caller(commands.home, Ledger(catalog), Mock(), print, run_id="", scheduler=Mock())
        with pytest.raises(UsageError, match="enough"):
            table.with_fleet(Mock())
        turns.GivingWay(catalog).look(Mock(term=term), lambda: True)
        assert election.leader(catalog) is None


def test_a_table_without_workers_gives_way(commands, monkeypatch):
    def wait_for_workers(_):
        another = turns.GivingWay(catalog)
        eventually(lambda: another.ask() or election.leader(catalog) is None)

    monkeypatch.setattr(turns, "ASK_AFTER_SECONDS", 0)
    monkeypatch.setattr(turns, "IDLE_SECONDS", 0)
    monkeypatch.setattr(caller, "join", lambda *given, **_: Mock(engine=Mock(machines=dict), term=given[4]))
    monkeypatch.setattr(caller, "look_after", Mock())
    with closing(commands.home.catalog()) as catalog:
        table = caller.Caller(commands.home, Ledger(catalog), Mock(), print, run_id="", scheduler=Mock())
        table.with_fleet(wait_for_workers)
