"""A leader's duties, run in this process. No error in one of them may end its term or block the queue."""

import os
import subprocess
import sys
import threading
import time
from collections import Counter
from contextlib import closing, suppress
from unittest.mock import Mock

import pytest

from graphquilt.cluster import leader as leading
from graphquilt.cluster import upkeep, worker
from graphquilt.dataflow.tasks import Output, Result
from graphquilt.driver import driver
from graphquilt.driver.election import DeposedError, campaign
from graphquilt.driver.fleet import Fleet
from graphquilt.driver.health import Health
from graphquilt.driver.loop import Jobs
from graphquilt.driver.recorder import EndedError, Recorder
from graphquilt.driver.requests import TaskRequest
from graphquilt.driver.schedule import Schedule
from graphquilt.engines import Machine, Report
from graphquilt.errors import GraphquiltError
from graphquilt.inputs.stored import StoredGraphs
from graphquilt.runs import retention
from graphquilt.runs.ledger import Ledger, queue_key, run_key
from graphquilt.runs.pipeline_loader import PIPELINE_VARIABLE
from graphquilt.runs.records import Cost, HistoryEntry, Progress, Receipt, TaskId
from graphquilt.settings import RunSettings
from graphquilt.storage.blobs import BlobRef
from graphquilt.storage.blobs.disk import Copies
from graphquilt.storage.blobs.folder import FolderBlobs
from graphquilt.storage.catalog.folder_catalog import FolderCatalog
from graphquilt.storage.transport.surplus import WARRANT_SECONDS
from tests.driver.bench import step
from tests.driver.fakes import MemoryBlobs, toy_run
from tests.driver.simulation import Simulation
from tests.driver.test_late_commits import unanswered
from tests.local_cluster import eventually
from tests.runs.commands import toy_environment


@pytest.fixture
def ledger(tmp_path):
    with closing(FolderCatalog(tmp_path / "catalog")) as catalog:
        catalog.prepare()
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


def leader_duties(ledger, blobs, term, engine=None):
    fleet = Fleet(engine or Mock(machines=dict), ledger, blobs, Mock(), term, Health())
    home = Mock(config=Mock(keep_runs=1))
    home.require_cluster().having.return_value = []
    leader = leading.Leader(home, fleet)
    leader._upkeep._stores_taken_out = set
    return leader


def test_a_background_job_that_raises_is_tried_again():
    job = Mock(side_effect=UnicodeError, __name__="job")
    with closing(Jobs()) as jobs:
        jobs.repeat(job, 0.01)
        eventually(lambda: job.call_count > 2)


def test_runs_that_break_the_coordinator_hold_up_no_later_run(ledger, elect, tmp_path, monkeypatch):
    """The first cannot be read, the second cannot be marked as failed, and the third breaks its driver."""
    conclude = Recorder.conclude

    def conclude_unless_second(self, end):
        return conclude(self, end) if self._run.id != "r2" else 1 / 0

    def lead():
        with suppress(DeposedError):
            leader.lead()

    monkeypatch.setattr(Recorder, "conclude", conclude_unless_second)
    monkeypatch.setenv(PIPELINE_VARIABLE, "tests.runs.toy")
    monkeypatch.setattr(Jobs, "_repeat", Mock())
    for module in (driver, leading):
        monkeypatch.setattr(module, "log", Mock())
    ledger.catalog.commit(expect={}, put={run_key("r1"): b"{}", queue_key("r1"): b"1"})
    queue(ledger, 2)
    queue(ledger, 3)
    engine, term = Mock(machines=Mock(side_effect=RuntimeError("\udcff" * 10_000_000))), elect()
    leader = leader_duties(ledger, FolderBlobs(tmp_path / "blobs"), term, engine)
    (thread := threading.Thread(target=lead)).start()
    eventually(lambda: ledger.run("r3").state == "failed")
    term.lease.release()
    thread.join()
    assert ledger.run("r3").reason.startswith("the driver failed: RuntimeError")


def test_a_new_leader_continues_the_timeline_without_reading_the_history(ledger, elect, monkeypatch):
    run, term = queue(ledger, 1), elect()
    Recorder(ledger, run, term.fence).write([], [HistoryEntry(500.0, "worker lost", "a")], None)
    monkeypatch.setenv(PIPELINE_VARIABLE, "tests.runs.toy")
    with monkeypatch.context() as patch:
        patch.delattr(Ledger, "history")
        patch.setattr(Schedule, "advance", Mock(side_effect=DeposedError))
        with pytest.raises(DeposedError):
            driver.Driver(run, Fleet(Mock(), ledger, MemoryBlobs(), Mock(), term, Health())).drive()
    assert [(entry.kind, round(entry.time, -2)) for entry in ledger.history(run)] == [
        ("worker lost", 500),
        ("coordinator", 500),
    ]


def test_a_restart_that_is_interrupted_leaves_receipts_that_nobody_resumes_from(ledger, elect, monkeypatch):
    monkeypatch.setenv(PIPELINE_VARIABLE, "tests.runs.toy")
    run, simulation = queue(ledger, 1), Simulation(0, faults=0)
    simulation.run()
    first = Recorder(ledger, run, elect().fence)
    first.write([*simulation.catalog.values()], [], None)
    elect()
    with pytest.raises(DeposedError):
        first.restart(run.spec, "next", "for a test")
    assert ledger.run(run.id) == run
    assert len(ledger.receipts(run)) == len(simulation.catalog)

    second = Recorder(ledger, run, elect().fence)
    with monkeypatch.context() as patch, pytest.raises(InterruptedError):
        patch.setattr(ledger.catalog, "delete_prefix", Mock(side_effect=InterruptedError))
        second.restart(run.spec, "next", "for a test")
    second.write([*simulation.catalog.values()], [], None)  # As a commit that arrives late would.
    assert ledger.receipts(run)
    assert not ledger.receipts(ledger.run(run.id))

    restarted = second.restart(run.spec, "next", "for a test")
    assert (restarted.restarts, restarted.code_version) == (1, "next")
    assert restarted.restarted.endswith("for a test")
    assert not ledger.catalog.scan("receipts/") | ledger.catalog.scan("scratch-receipts/")


def test_a_leader_that_wakes_from_erasing_a_run_deletes_none_of_its_receipts(ledger, elect, monkeypatch):
    """A restore may have brought the run back, and it elects another leader."""
    monkeypatch.setenv(PIPELINE_VARIABLE, "tests.runs.toy")
    run, simulation = queue(ledger, 1), Simulation(0, faults=0)
    simulation.run()
    fence = elect().fence
    Recorder(ledger, run, fence).write([*simulation.catalog.values()], [], None)
    stored = ledger.find(run.id)
    elect()
    ledger.erase(stored, fence)
    assert len(ledger.receipts(run)) == len(simulation.catalog)


@pytest.mark.parametrize("deleter", ["restart", "clean_up", "erase", "cancel"])
def test_whoever_wakes_after_a_restore_deletes_no_receipt(ledger, elect, tmp_path, monkeypatch, deleter):
    """It pauses before its first deletion. A restore brings back the run's first start, which goes on."""
    monkeypatch.setenv(PIPELINE_VARIABLE, "tests.runs.toy")
    run, simulation, blobs = queue(ledger, 1), Simulation(0, faults=0), FolderBlobs(tmp_path / "blobs")
    simulation.run()
    fence = elect().fence
    delete_prefix = ledger.catalog.delete_prefix

    def pause_then_delete(*arguments):
        monkeypatch.setattr(ledger.catalog, "delete_prefix", delete_prefix)
        queue(ledger, 1)
        Recorder(ledger, run, elect().fence).write([*simulation.catalog.values()], [], None)
        delete_prefix(*arguments)

    monkeypatch.setattr(ledger.catalog, "delete_prefix", pause_then_delete)
    if deleter == "restart":
        Recorder(ledger, run, fence).restart(run.spec, "next", "for a test")
    else:
        ledger.change(ledger.find(run.id), expect={}, state="cancelled", restarts=1)
    if deleter == "clean_up":
        retention.clean_up(ledger, blobs, fence, keep_runs=1)
    elif deleter == "erase":
        ledger.erase(ledger.find(run.id), fence)
    elif deleter == "cancel":
        retention.free_cancelled(ledger, blobs, ledger.run(run.id))
    assert len(ledger.receipts(run)) == len(simulation.catalog)


def test_a_cluster_that_is_never_idle_is_still_scrubbed(ledger, elect, monkeypatch):
    """Even though no leader lasts as long as a scrub may be put off."""
    clock, blobs, scrubs = Mock(), Mock(repair=Mock(return_value=[])), []
    monkeypatch.setattr(upkeep, "time", clock)
    monkeypatch.setattr(upkeep, "Inventory", lambda *_: Mock(all_kept=list))
    queue(ledger, 1)
    for _ in range(8):
        clock.monotonic = lambda: 0.0
        leader = leader_duties(ledger, blobs, elect())
        clock.monotonic = lambda: 3600.0
        leader._upkeep._scrub()
        scrubs.append(blobs.repair.call_count)
    assert scrubs == [0, 0, 0, 1, 1, 1, 1, 2]


def test_a_partition_may_no_longer_be_started_by_the_time_that_its_receipt_is_written(
    ledger, elect, monkeypatch
):
    class Saving(Mock):
        """An engine that answers every call at once."""

        def submit(self, calls, listener):
            for call in calls:
                outcome = simulation._perform(TaskRequest.model_validate_json(call.request))
                listener(Report(call.id, "answered", "a", outcome.model_dump_json()))

    def write(self, receipts, history, progress):
        *_, unsaved = permits.post.call_args.args
        saved = [r.task.number for r in receipts if r.task.step == "train"]
        were_permitted.extend(number in unsaved for number in saved)
        if were_permitted:
            raise DeposedError

    run, simulation, permits, were_permitted = queue(ledger, 1), Simulation(0, faults=0), Mock(), []
    monkeypatch.setenv(PIPELINE_VARIABLE, "tests.runs.toy")
    monkeypatch.setattr(Recorder, "write", write)
    engine = Saving(machines=lambda: {"a": Machine(1, "toy")})
    with pytest.raises(DeposedError):
        driver.Driver(run, Fleet(engine, ledger, simulation.blobs, permits, elect(), Health())).drive()
    assert set(were_permitted) == {False}


def test_a_cancelled_runs_permits_are_not_posted_after_its_driver_has_gone_on(ledger, elect, monkeypatch):
    """They would replace those of the next run, which could then train nothing."""
    is_held_up, has_gone_on, has_posted = threading.Event(), threading.Event(), threading.Event()
    was_late, steps = [], []

    class Answering(Mock):
        """An engine that falls silent once it has trained."""

        def submit(self, calls, listener):
            for call in calls:
                if "train" not in steps:
                    request = TaskRequest.model_validate_json(call.request)
                    steps.append(request.task.step)
                    listener(Report(call.id, "answered", "a", simulation._perform(request).model_dump_json()))

    def post(*_):
        if permits.post.call_count > 1:
            is_held_up.set()
            was_late.append(has_gone_on.wait(5))
            has_posted.set()

    def check_term(_):
        if is_held_up.is_set():
            raise EndedError("cancelled")

    run, simulation, permits = queue(ledger, 1), Simulation(0, faults=0), Mock(post=Mock(side_effect=post))
    monkeypatch.setenv(PIPELINE_VARIABLE, "tests.runs.toy")
    monkeypatch.setattr(Fleet, "check_term", check_term)
    engine = Answering(machines=lambda: {"a": Machine(1, "toy")})
    fleet = Fleet(engine, ledger, simulation.blobs, permits, elect(), Health())
    assert driver.Driver(run, fleet).drive() == "cancelled"
    has_gone_on.set()
    has_posted.wait()
    assert was_late == [False]


def test_a_late_receipt_saves_no_partition_that_the_next_driver_is_to_train(ledger, elect, monkeypatch):
    """The run was failed and resumed under one leader, so the fence does not stop that commit."""
    run, term = queue(ledger, 1), elect()
    earlier = Recorder(ledger, run, term.fence)
    earlier.write([], [], Progress())
    cost = Cost(started=1, seconds=1, cpu_seconds=1)
    receipt = Receipt(task=TaskId("train", 0), result=Result(), worker="a", cost=cost)
    earlier.write([receipt], [], Progress())
    late = receipt.model_copy(update={"task": TaskId("train", 1)})
    deliver = unanswered(ledger, lambda: earlier.write([late], [], Progress()))
    known = []

    def resume(_, receipts, *rest):
        known.extend(receipts)
        deliver()
        raise EndedError("failed")

    monkeypatch.setenv(PIPELINE_VARIABLE, "tests.runs.toy")
    monkeypatch.setattr(Schedule, "resume", resume)
    driver.Driver(run, Fleet(Mock(machines=dict), ledger, MemoryBlobs(), Mock(), term, Health())).drive()
    assert ledger.receipts(run) == known == [receipt]


def test_a_fleet_waits_for_a_busy_new_leader_and_abandons_no_handshake():
    """Abandoned handshakes stay in its queue, and with hundreds of workers it never catches up."""
    command = [sys.executable, "-m", "tests.cluster.joining_fleet"]
    subprocess.run(command, check=True, env=os.environ | toy_environment())


def test_a_large_fleet_spreads_its_joins():
    seconds = Counter(int(worker.poll_seconds(workers=1000)) for _ in range(1000))
    assert max(seconds.values()) < 3 * worker.FLEET_POLLS_PER_SECOND


def test_a_clean_up_that_fails_is_tried_again_during_the_next_run(ledger, elect, tmp_path, monkeypatch):
    clean_up = Mock(side_effect=[OSError, None])
    monkeypatch.setattr(retention, "clean_up", clean_up)
    duties = leader_duties(ledger, FolderBlobs(tmp_path / "blobs"), elect())
    duties._driver = Mock()
    for _ in range(3):
        with suppress(OSError):
            duties._clean_up()
    assert clean_up.call_count == 2


def test_what_a_reader_lets_go_is_cleaned_up_during_the_next_run(ledger, elect, tmp_path, monkeypatch):
    monkeypatch.setattr(retention, "clean_up", clean_up := Mock())
    duties = leader_duties(ledger, FolderBlobs(tmp_path / "blobs"), elect())
    duties._driver, passes = Mock(), []
    for held in ({"run-old"}, {"run-old", "run-new"}, {"run-new"}, {"run-new"}):
        monkeypatch.setattr(type(ledger.holds), "kept", lambda _, now=held: now)
        duties._clean_up()
        passes.append(clean_up.call_count)
    assert passes == [1, 1, 2, 2]


def test_a_scrub_is_put_off_by_the_bytes_that_it_reads_and_not_by_its_waits(ledger, elect, monkeypatch):
    clock, repeat = Mock(monotonic=lambda: 0.0), Mock()
    blobs = Mock(repair=Mock(return_value=[]), copies=2, nodes="ab")
    large = BlobRef("run", "digest", 10**9, 0, 1, 0)
    monkeypatch.setattr(upkeep, "time", clock)
    monkeypatch.setattr(upkeep, "Inventory", lambda *_: Mock(all_kept=lambda: [large]))
    monkeypatch.setattr(Jobs, "repeat", repeat)
    leader, scrubs = leader_duties(ledger, blobs, elect()), []
    for seconds in (300, 400, 600):
        clock.monotonic = lambda now=seconds: now
        leader._upkeep._scrub()
        scrubs.append(blobs.repair.call_count)
    assert scrubs == [1, 1, 2]
    monkeypatch.setattr(leader, "_next_run", Mock(side_effect=DeposedError))
    with pytest.raises(DeposedError):
        leader.lead()
    [call] = [call for call in repeat.call_args_list if call.args[0] == leader._upkeep._scrub]
    assert "share" not in call.kwargs


def test_the_leader_says_how_many_blobs_it_cannot_give_a_second_copy(ledger, elect, monkeypatch):
    blobs = MemoryBlobs()
    refs = [blobs.put_sections("graph", [b"one copy"])]
    blobs.examine = lambda refs, **_: [Copies(blobs.copies_found, 0) for _ in refs]
    monkeypatch.setattr(upkeep, "Inventory", lambda *_: Mock(all_kept=lambda: refs))
    leader = leader_duties(ledger, blobs, elect())
    for blobs.copies_found, short in ((1, b"1"), (2, b"0")):
        leader._upkeep._repairer._full_check_due = 0
        leader._upkeep._repairer.repair()
        leader._upkeep._report()
        assert ledger.catalog.get("short").value == short


def test_a_leader_trims_only_once_its_predecessors_warrants_have_expired(ledger, elect, monkeypatch):
    clock, blobs = Mock(monotonic=lambda: 0.0), Mock(repair=Mock(return_value=[]))
    monkeypatch.setattr(upkeep, "time", clock)
    monkeypatch.setattr(upkeep, "Inventory", lambda *_: Mock(all_kept=list))
    leader_duties(ledger, blobs, elect())._upkeep._scrub()
    _, may_trim = blobs.trim.call_args.args
    clock.monotonic = lambda: WARRANT_SECONDS
    assert not may_trim()
    clock.monotonic = lambda: upkeep.SCRUB_SECONDS
    assert may_trim()
    elect()
    assert not may_trim()


def test_a_leader_trims_nothing_while_it_uses_a_store_that_was_taken_out(ledger, elect):
    leader = leader_duties(ledger, Mock(), elect())
    leader._upkeep._elected_at -= upkeep.SCRUB_SECONDS
    assert leader._upkeep._may_trim()
    leader._upkeep._stores_taken_out = lambda: {"store-2"}
    assert not leader._upkeep._may_trim()


def test_a_leader_confirms_a_stored_graph_whose_confirmation_it_does_not_find(ledger, elect, tmp_path):
    (edges := tmp_path / "edges.csv").write_text("src,dst\n1,2\n")
    blobs = FolderBlobs(tmp_path / "blobs")
    graphs = StoredGraphs(ledger.catalog, blobs)
    graphs.upload(str(edges), "store://g")
    blobs.delete(graphs.confirmations())
    assert not graphs.confirmations()
    term = elect()

    def lead():
        with suppress(DeposedError):
            leader_duties(ledger, blobs, term).lead()

    (thread := threading.Thread(target=lead)).start()
    try:
        eventually(graphs.confirmations)
    finally:
        term.lease.release()
        thread.join()


@pytest.mark.parametrize(
    "waiting_for", [None, "waiting for a worker", "waiting for 2 storage nodes: No space left on device"]
)
def test_a_run_that_waits_has_leftovers_and_surplus_copies_freed(ledger, elect, monkeypatch, waiting_for):
    monkeypatch.setattr(retention, "clean_up", clean_up := Mock())
    monkeypatch.setattr(upkeep, "Inventory", lambda *_: Mock(all_kept=list))
    run, term, blobs = queue(ledger, 1), elect(), Mock(is_cramped=lambda: False)
    Recorder(ledger, run, term.fence).write([], [], Progress(waiting_for=waiting_for))
    leader = leader_duties(ledger, blobs, term)
    leader._driver = Mock()
    leader._clean_up()
    leader._clean_up()
    leader._upkeep._scrub()
    assert clean_up.call_count == (2 if waiting_for else 1)
    assert blobs.trim.call_count == ("No space" in (waiting_for or ""))
    assert not blobs.repair.called


def test_a_driver_that_waits_for_room_frees_what_dead_writers_left(ledger, elect, monkeypatch):
    def advance(schedule):
        schedule.waiting_for = "waiting for 2 storage nodes; store-0: 507 No space left on device"
        if free.called or time.monotonic() > give_up:
            raise GraphquiltError("that will do")

    give_up = time.monotonic() + 60
    monkeypatch.setenv(PIPELINE_VARIABLE, "tests.runs.toy")
    monkeypatch.setattr(driver, "ROOM_SECONDS", 0.01)
    monkeypatch.setattr(driver, "free_abandoned", free := Mock())
    monkeypatch.setattr(Schedule, "advance", advance)
    run = queue(ledger, 1)
    driver.Driver(run, Fleet(Mock(machines=dict), ledger, MemoryBlobs(), Mock(), elect(), Health())).drive()
    assert free.called


@pytest.mark.parametrize("has_room", [True, False])
def test_under_low_disk_the_machines_keep_checkpoints_while_they_have_ample_room(
    ledger, elect, monkeypatch, has_room
):
    plan = [
        step("x", 1, checkpointed={"out": "z"}),
        step("y", 1, reads_all=(Output("x", "out"),)),
        step("z", 1, reads_all=(Output("y", "out"),)),
    ]
    run, blobs, repeated = queue(ledger, 1), MemoryBlobs(), []
    run = run.changed(spec=run.spec.model_copy(update={"settings": RunSettings(low_disk=True)}))
    assert ledger.change(ledger.find(run.id), expect={}, spec=run.spec)
    outputs = {name: blobs.put_sections(run.space_of(name), [name.encode()]) for name in "xy"}

    def advance(schedule):
        backlog = schedule.backlog
        if backlog.steps["x"].due:
            for name, ref in outputs.items():
                backlog.finish(TaskId(name, 0), Result(blobs={"out": ref}))
            blobs.free_bytes = Mock(return_value=driver.ROOM_IN_CACHES * outputs["x"].size - (not has_room))
        elif blobs.free_bytes.call_count > 1 or not backlog.stored_with(outputs["x"].digest):
            backlog.free(at_once=True)
            backlog.lose([outputs["y"]])
            repeated.append(bool(backlog.steps["x"].due))
            raise GraphquiltError("that will do")

    monkeypatch.setenv(PIPELINE_VARIABLE, "tests.runs.toy")
    monkeypatch.setattr("tests.runs.toy.plan", lambda _: plan)
    monkeypatch.setattr(driver, "ROOM_SECONDS", 0.01)
    monkeypatch.setattr(Schedule, "advance", advance)
    driver.Driver(run, Fleet(Mock(machines=dict), ledger, blobs, Mock(), elect(), Health())).drive()
    assert repeated == [not has_room]
