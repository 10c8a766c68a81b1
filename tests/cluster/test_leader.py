"""A leader's duties, run in this process. No error in one of them may end its term or block the queue."""

import asyncio
import os
import subprocess
import sys
from collections import Counter
from contextlib import asynccontextmanager, closing, nullcontext, suppress
from unittest.mock import AsyncMock, Mock

import pytest

from graphquilt.cluster import coordinator, reachability, worker
from graphquilt.cluster.coordinator import handover as handovers
from graphquilt.cluster.coordinator.handover import Handover, UnfitError
from graphquilt.cluster.election import campaign
from graphquilt.runs.execution import driver
from graphquilt.runs.execution.catalog_writer import CatalogWriter, DeposedError, ProgressTracker
from graphquilt.runs.execution.read_ahead import ReadAhead
from graphquilt.runs.ledger import Ledger, queue_key, run_key
from graphquilt.runs.records import HistoryEntry
from graphquilt.runs.scheduling.blame import WorkerHealth
from graphquilt.storage.folder import FolderBlobs
from graphquilt.storage.sqlite import SqliteCatalog
from tests.runs import toy
from tests.runs.commands import toy_environment
from tests.runs.simulation import MemoryBlobs, Simulation, toy_run


@pytest.fixture
def ledger(tmp_path):
    with closing(SqliteCatalog(tmp_path / "catalog")) as catalog:
        yield Ledger(catalog)


@pytest.fixture
def elect(ledger):
    terms = []

    def elect():
        terms.append(campaign(ledger.catalog, "one", "", seconds=600, is_dead=lambda _: True))
        return terms[-1]

    yield elect
    for term in terms:
        term.lease.release()


def queue(ledger, order):
    run = toy_run(MemoryBlobs(), 1).model_copy(
        update={"id": f"r{order}", "order": order, "space": f"run-{order}"}
    )
    put = {run_key(run.id): run.model_dump_json().encode(), queue_key(run.id): b"1"}
    ledger.catalog.commit(expect={}, put=put)
    return run


def leader_duties(ledger, blobs, term, engine=None, name="one", standbys=()):
    handover = Handover(name, ledger, Mock(nodes=()), lambda: standbys)
    upgrades = AsyncMock(wait_for_our_turn=AsyncMock(return_value=None))
    parts = WorkerHealth(), upgrades, handover, ReadAhead(ledger)
    return coordinator._LeaderDuties(ledger, blobs, engine, term, 1, *parts)


async def until(condition, duty):
    task = asyncio.create_task(duty)
    while not condition():
        assert not task.done(), task.exception()
        await asyncio.sleep(0.01)
    task.cancel()
    with suppress(asyncio.CancelledError):
        await task


def test_a_background_job_that_raises_is_tried_again():
    job = Mock(side_effect=UnicodeError, __name__="job")
    asyncio.run(until(lambda: job.call_count > 2, coordinator._repeat(job, 0.01, share=1)))


def test_runs_that_break_the_coordinator_hold_up_no_later_run(ledger, elect, tmp_path, monkeypatch):
    """The first cannot be read, the second cannot be marked as failed, and the third breaks its driver."""
    conclude = CatalogWriter.conclude

    def conclude_unless_second(self, end):
        return conclude(self, end) if self._run.id != "r2" else 1 / 0

    @asynccontextmanager
    async def listening(work, listener):
        raise RuntimeError("\udcff" * 10_000_000)
        yield

    monkeypatch.setattr(CatalogWriter, "conclude", conclude_unless_second)
    monkeypatch.setattr(coordinator, "load_pipeline", lambda: toy)
    monkeypatch.setattr(driver, "RETRY_SECONDS", 0)
    for module in (driver, coordinator):
        monkeypatch.setattr(module, "log", Mock())
    ledger.catalog.commit(expect={}, put={run_key("r1"): b"{}", queue_key("r1"): b"1"})
    queue(ledger, 2)
    queue(ledger, 3)
    leader = leader_duties(ledger, FolderBlobs(tmp_path / "blobs"), elect(), Mock(listening=listening))
    asyncio.run(until(lambda: ledger.run("r3").state == "failed", leader._drive_runs()))
    assert ledger.run("r3").reason.startswith("the coordinator failed: RuntimeError")


@pytest.mark.parametrize("fault", ["error", "no workers"])
def test_a_fault_of_the_leader_is_blamed_on_the_run_only_if_a_standby_meets_it_too(
    ledger, elect, tmp_path, monkeypatch, fault
):
    monkeypatch.setattr(coordinator, "load_pipeline", lambda: toy)
    monkeypatch.setattr(driver, "RETRY_SECONDS", 0)
    if fault == "error":
        engine = Mock(listening=Mock(side_effect=MemoryError))
    else:
        engine = Mock(listening=lambda *_: nullcontext(), workers=0)
        monkeypatch.setattr(coordinator, "NO_WORKERS_SECONDS", 0)
    queue(ledger, 1)
    blobs = FolderBlobs(tmp_path / "blobs")

    first = leader_duties(ledger, blobs, elect(), engine, "first", standbys=[Mock()])
    with pytest.raises(ExceptionGroup) as raised:
        asyncio.run(first._drive_runs())
    assert raised.group_contains(UnfitError)
    assert ledger.run("r1").state == "running"
    assert list(ledger.handovers()) == ["first"]

    second = leader_duties(ledger, blobs, elect(), engine, "second", standbys=[Mock()])
    state = "failed" if fault == "error" else "running"
    asyncio.run(
        until(lambda: not ledger.handovers() and ledger.run("r1").state == state, second._drive_runs())
    )
    first._handover.withdraw_note()


@pytest.mark.parametrize(("theirs", "gives_way"), [([], True), (["a"], True), (["a", "c"], False)])
def test_a_leader_gives_way_only_to_a_standby_that_reaches_more_stores(
    ledger, monkeypatch, theirs, gives_way
):
    blobs = Mock(nodes=["a", "b", "c"], unreachable=lambda seconds: ["a", "b"])
    standbys = Mock(return_value=[Mock(unreachable={"coordinator": dict.fromkeys(theirs, 0.0)})])
    monkeypatch.setattr(reachability, "CUT_OFF_SECONDS", 0)
    monkeypatch.setattr(handovers, "PING_SECONDS", 0)
    watch = Handover("one", ledger, blobs, standbys).watch_stores()
    with pytest.raises(UnfitError) if gives_way else nullcontext():
        asyncio.run(watch if gives_way else until(lambda: standbys.call_count > 3, watch))


def test_a_new_leader_continues_the_timeline_without_reading_the_history(ledger, elect, monkeypatch):
    run, term = queue(ledger, 1), elect()
    CatalogWriter(ledger, run, term.fence).write([], [HistoryEntry(500.0, "worker lost", "a")], None)
    monkeypatch.delattr(Ledger, "history")
    assert driver.Driver(run, ledger, Mock(), Mock(), term, WorkerHealth())._timeline_so_far([]) == 500


def test_a_standby_reads_ahead_only_the_steps_that_are_complete(ledger, elect, monkeypatch):
    run, simulation = queue(ledger, 1), Simulation(0, faults=0)
    simulation.run()
    receipts, tracker = [*simulation.catalog.values()], ProgressTracker([*simulation.plan.values()])
    writer, standby = CatalogWriter(ledger, run, elect().fence), ReadAhead(ledger)
    tracker.add(receipts[:15])
    writer.write(receipts[:15], [], tracker.progress(None))
    standby.refresh()
    assert standby.take(run.model_copy(update={"restarts": 1})) == {}
    monkeypatch.delattr(Ledger, "receipts")
    [(progress, finished)] = standby.take(run).values()
    assert (progress.name, len(finished.segments)) == ("scatter", 10)


def test_a_restart_that_is_interrupted_leaves_receipts_that_nobody_resumes_from(ledger, elect, monkeypatch):
    run, simulation = queue(ledger, 1), Simulation(0, faults=0)
    simulation.run()
    first = CatalogWriter(ledger, run, elect().fence)
    first.write([*simulation.catalog.values()], [], None)
    elect()
    with pytest.raises(DeposedError):
        first.restart(run.spec, "next", 1, "for a test")
    assert ledger.run(run.id) == run
    assert len(ledger.receipts(run)) == len(simulation.catalog)

    second = CatalogWriter(ledger, run, elect().fence)
    with monkeypatch.context() as patch, pytest.raises(InterruptedError):
        patch.setattr(ledger.catalog, "delete_prefix", Mock(side_effect=InterruptedError))
        second.restart(run.spec, "next", 1, "for a test")
    second.write([*simulation.catalog.values()], [], None)  # As a commit that arrives late would.
    assert ledger.receipts(run)
    assert not ledger.receipts(ledger.run(run.id))

    restarted = second.restart(run.spec, "next", 1, "for a test")
    assert (restarted.restarts, restarted.code_version) == (1, "next")
    assert restarted.restarted.endswith("for a test")
    assert not ledger.catalog.scan("receipts/") | ledger.catalog.scan("scratch-receipts/")


def test_a_cluster_that_is_never_idle_is_still_scrubbed(ledger, elect, monkeypatch):
    """Even though no leader lasts as long as a scrub may be put off."""
    clock, blobs, scrubs = Mock(), Mock(repair=Mock(return_value=[])), []
    monkeypatch.setattr(coordinator, "time", clock)
    monkeypatch.setattr(coordinator, "Inventory", lambda *_: Mock(refs=list))
    queue(ledger, 1)
    for _ in range(8):
        clock.monotonic = lambda: 0.0
        leader = leader_duties(ledger, blobs, elect())
        clock.monotonic = lambda: 3600.0
        leader._scrub()
        scrubs.append(blobs.repair.call_count)
    assert scrubs == [0, 0, 0, 1, 1, 1, 1, 2]


def test_a_fleet_waits_for_a_busy_new_leader_and_abandons_no_handshake():
    """Abandoned handshakes stay in the leader's queue, and with hundreds of workers it never catches up."""
    subprocess.run(
        [sys.executable, "-m", "tests.cluster.joining_fleet"],
        check=True,
        env=os.environ | toy_environment(),
    )


def test_a_large_fleet_spreads_its_joins(monkeypatch):
    cluster = Mock(having=lambda role: [Mock()] * 1000)
    follower = worker._Follower(Mock(require_cluster=lambda: cluster), "w", Mock(), Mock())
    sleep = AsyncMock(side_effect=InterruptedError)
    monkeypatch.setattr(worker, "asyncio", Mock(sleep=sleep))

    async def join_all():
        for _ in range(1000):
            with suppress(InterruptedError):
                await follower._work_for(Mock())

    asyncio.run(join_all())
    seconds = Counter(int(call.args[0]) for call in sleep.call_args_list)
    assert max(seconds.values()) < 3 * worker.FLEET_JOINS_PER_SECOND


def test_a_clean_up_that_fails_is_tried_again_during_the_next_run(ledger, elect, tmp_path, monkeypatch):
    clean_up = Mock(side_effect=[OSError, None])
    monkeypatch.setattr(coordinator.retention, "clean_up", clean_up)
    duties = leader_duties(ledger, FolderBlobs(tmp_path / "blobs"), elect())
    duties._driver = Mock()
    for _ in range(3):
        with suppress(OSError):
            duties._clean_up()
    assert clean_up.call_count == 2
