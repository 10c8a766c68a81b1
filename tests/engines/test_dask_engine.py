"""The Dask engine alone, on a stock cluster, with tasks that echo their requests."""

import asyncio
import logging
import os
import signal
import time
from contextlib import ExitStack, closing
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import distributed
import pytest
from distributed.batched import BatchedSend
from distributed.comm import CommClosedError

from graphquilt.engines import STARTING, Call, Machine, Report, dask_plugins
from graphquilt.engines import dask as adapter
from graphquilt.engines.dask import DaskEngine
from tests.engines.stock_dask import StockDask
from tests.local_cluster import eventually
from tests.runs.commands import toy_environment

# Dask's client leaves sockets for the garbage collector to close.
pytestmark = pytest.mark.filterwarnings("ignore::pytest.PytestUnraisableExceptionWarning")


class Echo:
    """Stands in for a worker's task processes, and keeps a diary in place of scratch."""

    lag = SimpleNamespace(seconds=0.25)

    def __init__(self, *, name, host, folder):
        if (obstacle := os.environ.get("ECHO_FAILS_WHILE")) and Path(obstacle).exists():
            raise OSError("its port is taken")
        self.name = name
        self._diary = folder.parent.parent / "diary"
        self._cancelled = set()
        self._note("started")

    def warm(self, tell):
        if not os.environ.get("ECHO_KEEPS_LOADING"):
            tell(Machine(code_version="toy"))

    def cancel(self, call):
        self._cancelled.add(call)

    def perform(self, call, request):
        if request == "endless":
            eventually(lambda: call in self._cancelled)
            self._note(f"killed-{call}")
        return Report(call, "answered", self.name, request)

    def close(self, *, remove_scratch=False):
        self._note("removed" if remove_scratch else "closed")

    def _note(self, word):
        with self._diary.open("a") as file:
            print(word, file=file)


class Driver:
    def __init__(self, dask):
        self.term = SimpleNamespace(alive=True)
        self.engine = DaskEngine(dask.address, Echo, name="ours", term=self.term)
        self.reports = []
        eventually(lambda: self.sees("a").code_version)

    def sees(self, name):
        return self.engine.machines().get(name, Machine(0))

    def ask(self, request):
        self.engine.submit([Call(0, "echo", "", request, "a", False)], self.reports.append)

    def answer(self):
        eventually(lambda: self.reports and self.reports[-1].kind != "started")
        return self.reports[-1].text


@pytest.fixture
def dask(tmp_path):
    with closing(StockDask(tmp_path, toy_environment())) as dask:
        dask.start_scheduler()
        dask.start_worker("a")
        dask.wait_for_workers(1)
        yield dask


@pytest.fixture
def elect(dask):
    with ExitStack() as stack:

        def elect():
            driver = Driver(dask)
            stack.callback(driver.engine.close)
            return driver

        yield elect


def diary(dask):
    [path] = dask.folder.rglob("diary")
    return path.read_text().split()


def test_a_driver_never_gets_the_answer_to_a_call_of_the_one_that_it_replaced(dask, elect):
    """Both number their calls from zero, and the old call is queued behind someone else's work."""

    def wait(folder):
        (folder / "waiting").touch()
        while not (folder / "go").exists():
            time.sleep(0.05)

    with dask.client() as client:
        old = elect()
        theirs = client.submit(wait, dask.folder)
        eventually((dask.folder / "waiting").exists)
        old.ask("old")
        old.term.alive = False
        new = elect()
        new.ask("new")
        eventually(lambda: sum(map(len, client.processing().values())) == 3)
        (dask.folder / "go").touch()
        theirs.result()
        assert new.answer() == "new"


def test_the_driver_hears_how_late_a_workers_timers_are(elect):
    driver = elect()
    eventually(lambda: driver.sees("a").lag == Echo.lag.seconds)


def test_a_share_is_one_task_of_dasks_and_each_of_its_calls_can_be_cancelled(dask, elect):
    driver = elect()
    tails = ["less", "s never", "s", "less"]
    calls = [Call(number, "echo", "end", tail, "a", False) for number, tail in enumerate(tails)]
    driver.engine.submit(calls, driver.reports.append)
    eventually(lambda: driver.reports)
    with dask.client() as client:
        assert sum(map(len, client.processing().values())) == 1
        eventually(
            lambda: client.run_on_scheduler(lambda dask_scheduler: dask_scheduler.adaptive_target()) >= 4
        )
    for call in (0, 1):
        driver.engine.cancel(call)
    driver.engine.submit([], driver.reports.append)
    eventually(lambda: len(driver.reports) == 4)
    assert [(report.call, report.text) for report in driver.reports] == [
        (0, ""),
        (2, ""),
        (2, "ends"),
        (3, ""),
    ]
    driver.engine.cancel(3)
    eventually(lambda: diary(dask) == ["started", "killed-0", "killed-3"])


def test_a_deposed_driver_leaves_the_workers_to_its_successor(dask, elect):
    old = elect()
    old.term.alive = False
    new = elect()
    old.engine.close()
    new.ask("new")
    assert new.answer() == "new"
    assert diary(dask) == ["started", "closed", "started"]
    new.engine.close()
    assert diary(dask)[-1] == "removed"


def test_a_driver_takes_back_its_workers_if_a_deposed_one_was_late_with_its_plugin(dask, elect):
    new = elect()
    with dask.client() as client:
        client.register_plugin(adapter.Plugin("ours", "old", Echo), name="ours")
    eventually(lambda: diary(dask).count("started") == 3)
    new.ask("new")
    assert new.answer() == "new"


@pytest.mark.parametrize("is_missed", [True, False])
def test_a_worker_that_is_paused_as_the_engine_closes_removes_its_scratch_when_it_wakes(
    dask, elect, monkeypatch, is_missed
):
    def plugins(dask_scheduler):
        return [*dask_scheduler.plugins, *dask_scheduler.worker_plugins]

    def forbid_clients():
        """With TLS, a scheduler has no certificate for a client of its own."""
        distributed.Client = None

    with dask.client() as client:
        client.run_on_scheduler(forbid_clients)
    driver = elect()
    driver.sees("a")
    dask.signal("a", signal.SIGSTOP)
    eventually(lambda: not (is_missed and driver.engine.machines()))
    monkeypatch.setattr(adapter, "CLOSE_SECONDS", 12)
    driver.engine.close()
    dask.signal("a", signal.SIGCONT)
    eventually(lambda: diary(dask)[-1] != "started")
    assert "removed" in diary(dask)
    with dask.client() as client:
        eventually(lambda: "ours" not in client.run_on_scheduler(plugins))


def test_what_a_killed_driver_left_is_cleared_up_in_time_unless_another_has_taken_over(
    dask, elect, monkeypatch
):
    def kill(driver):
        driver.term.alive = False
        driver.engine.close()

    def plugins():
        with dask.client() as client:
            [on_worker] = client.run(lambda dask_worker: list(dask_worker.plugins)).values()
            return on_worker + client.run_on_scheduler(lambda dask_scheduler: list(dask_scheduler.plugins))

    monkeypatch.setattr(adapter, "ABANDONED_SECONDS", 0)
    old = elect()
    old.term.alive = False
    new = elect()
    kill(old)
    new.ask("new")
    assert new.answer() == "new"
    assert "removed" not in diary(dask)
    kill(new)
    eventually(lambda: "ours" not in plugins())
    assert "removed" in diary(dask)


def test_a_worker_without_graphquilt_may_join_and_is_named(dask, elect):
    driver = elect()
    (shadow := dask.folder / "shadow").mkdir()
    (shadow / "graphquilt.py").write_text("raise ImportError('it is not installed')")
    dask.start_worker("theirs", PYTHONPATH=str(shadow))
    eventually(lambda: "not installed" in driver.sees("theirs").problem or dask.processes["theirs"].poll())
    assert dask.processes["theirs"].poll() is None
    with dask.client() as client:
        assert client.submit(abs, -1, workers=["theirs"]).result() == 1


def test_a_worker_that_restarts_at_the_same_address_does_not_inherit_its_greeting(dask, elect):
    driver = elect()
    address = driver.sees("a").address
    dask.kill("a")
    eventually(lambda: not driver.engine.machines())
    dask.start_worker("a", port=int(address.rpartition(":")[2]), ECHO_KEEPS_LOADING="1")
    eventually(lambda: driver.sees("a").problem == STARTING)
    assert driver.sees("a").address == address


def test_a_worker_whose_start_failed_is_named_and_tries_again(dask, elect):
    driver = elect()
    (obstacle := dask.folder / "obstacle").touch()
    dask.start_worker("b", ECHO_FAILS_WHILE=str(obstacle))
    eventually(lambda: "its port is taken" in driver.sees("b").problem)
    obstacle.unlink()
    eventually(lambda: driver.sees("b").code_version)


def test_a_scheduler_that_hangs_is_named_and_waited_for(dask, elect, monkeypatch):
    driver = elect()
    monkeypatch.setattr(adapter, "SILENT_SCHEDULER_SECONDS", 2)
    dask.signal("scheduler", signal.SIGSTOP)
    eventually(lambda: driver.sees("the scheduler").problem)
    dask.signal("scheduler", signal.SIGCONT)
    eventually(lambda: driver.sees("a").code_version)


def test_dask_prints_no_traceback_if_it_sends_just_as_the_scheduler_goes(tmp_path, monkeypatch, caplog):
    async def send():
        (stream := BatchedSend(interval="1ms")).start(Mock(closed=bool, write=write))
        stream.send({"op": "heartbeat-client"})
        await stream.stopped.wait()

    write, logger = AsyncMock(side_effect=CommClosedError), logging.getLogger("distributed.batched")
    for name, value in {"filters": [], "handlers": [caplog.handler], "propagate": False}.items():
        monkeypatch.setattr(logger, name, value)
    caplog.set_level(logging.INFO, logger.name)

    def tracebacks():
        asyncio.run(send())
        return sum(bool(each.exc_info) for each in caplog.records if each.name == logger.name)

    assert tracebacks() == 1
    with closing(DaskEngine(StockDask(tmp_path, {}).address, Echo, name="ours", term=Mock())):
        assert tracebacks() == 1


def test_a_worker_stays_gone_while_it_is_silent_even_if_it_was_the_last(dask, elect):
    driver = elect()
    dask.signal("a", signal.SIGSTOP)
    eventually(lambda: not driver.engine.machines())
    for _ in range(30):
        time.sleep(adapter.LOOK_SECONDS / 10)
        assert not driver.engine.machines()
    dask.signal("a", signal.SIGCONT)
    eventually(lambda: driver.sees("a").code_version)


def test_a_driver_that_stood_still_or_was_given_a_short_list_takes_no_worker_for_gone(elect, monkeypatch):
    driver = elect()
    scheduler_info = distributed.Client.scheduler_info
    seen = []

    def unreliable(client, n_workers):
        seen.append(driver.sees("a").code_version)
        answer = scheduler_info(client, n_workers)
        if len(seen) == 1:
            time.sleep(adapter.SILENT_LOOKS * adapter.LOOK_SECONDS + 1)
        return answer | {"workers": {}} if len(seen) == 2 else answer

    monkeypatch.setattr(distributed.Client, "scheduler_info", unreliable)
    eventually(lambda: len(seen) > 3)
    assert set(seen) == {"toy"}


def test_a_worker_that_never_got_the_plugin_is_given_it(dask, elect, monkeypatch):
    def refuse(*_, **__):
        raise OSError("the worker cannot be reached")

    monkeypatch.setattr(distributed.Client, "register_plugin", refuse)
    driver = elect()
    driver.ask("late")
    assert driver.answer() == "late"


def test_a_worker_whose_heartbeats_have_stopped_is_kept_while_it_answers(dask, elect):
    """They stop for as long as its clock has stepped back."""
    driver = elect()
    with dask.client() as client:
        client.run(lambda dask_worker: dask_worker.periodic_callbacks["heartbeat"].stop())
    looks = []
    note_workers = driver.engine._note_workers
    driver.engine._note_workers = lambda workers: looks.append(note_workers(workers))
    eventually(lambda: len(looks) > 2 * adapter.SILENT_LOOKS)
    eventually(lambda: driver.sees("a").code_version)


def test_a_driver_connects_anew_if_events_no_longer_reach_it(dask, elect, monkeypatch):
    monkeypatch.setattr(adapter, "UNHEARD_LOOKS", 10)
    driver = elect()
    deaf = driver.engine._client
    deaf.unsubscribe_topic("ours")
    eventually(lambda: driver.engine._client not in (None, deaf) and driver.sees("a").code_version)


def test_a_driver_outlasts_the_client_that_it_was_given(dask):
    client = dask.client()
    with closing(DaskEngine(client, Echo, name="ours", term=SimpleNamespace(alive=True))) as engine:
        eventually(lambda: engine.machines().get("a", Machine()).code_version)
        client.close()  # Dask does this itself when the scheduler has been away for 30 s.
        eventually(lambda: diary(dask).count("started") == 2)
        eventually(lambda: engine.machines().get("a", Machine()).code_version)


@pytest.mark.parametrize("where", ["worker", "scheduler", "client"])
def test_a_stream_that_a_stepped_clock_stalled_is_woken(dask, elect, where):
    def stall_worker(dask_worker):
        dask_worker.periodic_callbacks["heartbeat"].stop()
        if where == "worker":
            dask_worker.batched_stream.next_deadline = time.time() + 3600

    def stall_scheduler(dask_scheduler):
        for stream in dask_scheduler.stream_comms.values():
            stream.next_deadline = time.time() + 3600

    driver = elect()
    first = driver.engine._client
    with dask.client() as client:
        if where == "scheduler":
            client.run_on_scheduler(stall_scheduler)
        client.run(stall_worker)
    if where == "client":
        first.scheduler_comm.next_deadline = time.time() + 3600
    driver.ask("awake")
    assert driver.answer() == "awake"
    assert driver.engine._client is first


def test_a_rivals_greeting_after_closing_starts_nothing(dask, elect, monkeypatch):
    engine = elect().engine
    engine.close()
    with monkeypatch.context() as patch:
        patch.setattr(adapter, "threading", None)
        engine._receive((0.0, {"token": "rival", "machine": {}, "worker": "a"}))


def test_an_adaptive_cluster_is_asked_for_a_worker_and_to_keep_it(dask, elect):
    driver = elect()
    dask.processes["a"].kill()
    with dask.client() as client:

        def wanted():
            return client.run_on_scheduler(lambda dask_scheduler: dask_scheduler.adaptive_target())

        eventually(lambda: not client.nthreads())
        eventually(wanted)
        dask.start_worker("b")
        eventually(lambda: driver.sees("b").code_version and not any(client.processing().values()))
        assert wanted() == 1
        driver.engine.close()
        eventually(lambda: not wanted())


def test_a_worker_that_has_the_plugin_but_missed_its_renewal_greets_again(dask, elect, monkeypatch):
    """After a broken connection or a rival's plugin, the driver forgets all greetings."""
    driver = elect()
    monkeypatch.setattr(distributed.Client, "register_plugin", Mock(side_effect=OSError("no route")))
    driver.engine._install()
    eventually(lambda: driver.engine._greetings)
    eventually(lambda: driver.sees("a").code_version)
    driver.ask("again")
    assert driver.answer() == "again"
    assert diary(dask) == ["started"]


def test_a_worker_that_could_not_load_graphquilt_at_first_tries_again(dask, elect, monkeypatch):
    monkeypatch.setattr(adapter, "UNGREETED_LOOKS", 4)
    driver = elect()
    (shadow := dask.folder / "shadow").mkdir()
    (shadow / "graphquilt.py").write_text("raise ImportError('stale file handle')")
    dask.start_worker("b", PYTHONPATH=os.pathsep.join([str(shadow), toy_environment()["PYTHONPATH"]]))
    eventually(lambda: "stale file handle" in driver.sees("b").problem)
    (shadow / "graphquilt.py").unlink()
    eventually(lambda: driver.sees("b").code_version)


def test_a_dask_whose_streams_are_not_as_we_know_them_is_left_alone():
    class Changed:
        def __getattr__(self, name):
            raise RuntimeError(f"{name} has gone")

    for unknown in (
        Changed(),
        object(),
        SimpleNamespace(stream_comms=[], batched_stream=Changed(), loop=None),
    ):
        for where in ("dask_scheduler", "dask_worker", "client"):
            dask_plugins._waker()(**{where: unknown})
        dask_plugins.wake_through(unknown)


def test_a_call_that_has_just_ended_is_released_when_the_engine_closes(dask):
    """The user's own client stays open, and would keep its task, and with it a worker."""
    engine = DaskEngine(dask.address, Echo, name="ours", term=SimpleNamespace(alive=True))
    future = Mock(**{"done.return_value": False})
    engine._shares.add(adapter._Share("echo", "a", Mock(), open_calls=set(), futures=[future]))
    engine.close()
    future.release.assert_called_once()
