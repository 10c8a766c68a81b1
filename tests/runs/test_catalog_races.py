"""Fencing, unknown outcomes and retention, when another process acts at the worst possible moment."""

from contextlib import closing

import pytest

from graphquilt.driver.election import DeposedError, campaign, leader
from graphquilt.driver.recorder import Recorder
from graphquilt.errors import OutcomeUnknownError, UsageError
from graphquilt.inputs.stored import Part, StoredGraphs
from graphquilt.runs.ledger import Ledger, run_key
from graphquilt.runs.records import Progress, RunOptions
from graphquilt.runs.retention import clean_up
from graphquilt.storage.blobs.folder import FolderBlobs
from graphquilt.storage.catalog.folder_catalog import FolderCatalog
from graphquilt.storage.catalog.ownership import catalog_identity
from tests.driver.fakes import MemoryBlobs, toy_run
from tests.driver.simulation import Simulation

PUBLISHED = Simulation(0, faults=0, partitions=1).run()


@pytest.fixture
def ledger(tmp_path):
    with closing(FolderCatalog(tmp_path / "catalog")) as catalog:
        catalog.prepare()
        yield Ledger(catalog)


@pytest.fixture
def blobs(tmp_path, ledger):
    identity = catalog_identity(ledger.catalog)
    return FolderBlobs(tmp_path / "blobs", lambda: identity)


@pytest.fixture
def elect(ledger):
    terms = []

    def elect(name="one"):
        terms.append(campaign(ledger.catalog, name, "", seconds=600, is_dead=lambda _: True))
        return terms[-1].fence

    yield elect
    for term in terms:
        term.lease.release()


def add_run(ledger, order, **fields):
    fields = {
        "id": f"r{order}",
        "order": order,
        "space": f"run-{order}",
        "terms": RunOptions(fresh=True),
        **fields,
    }
    run = toy_run(MemoryBlobs(), 1).model_copy(update=fields)
    ledger.catalog.commit(expect={}, put={run_key(run.id): run.model_dump_json().encode()})
    return run


def before_next_commit(monkeypatch, ledger, move):
    def commit(**request):
        monkeypatch.undo()
        move(request)
        return ledger.catalog.commit(**request)

    monkeypatch.setattr(ledger.catalog, "commit", commit)


def test_a_living_leader_is_not_replaced(ledger, elect):
    elect()
    assert campaign(ledger.catalog, "two", "", seconds=600, is_dead=lambda _: False) is None
    assert leader(ledger.catalog).name == "one"


def test_a_deposed_coordinator_commits_nothing(ledger, elect):
    run = add_run(ledger, 1)
    writer = Recorder(ledger, run, elect())
    elect("two")
    with pytest.raises(DeposedError):
        writer.write([], [], Progress(waiting_for="nothing"))
    with pytest.raises(DeposedError):
        writer.conclude(PUBLISHED)
    assert (ledger.progress(run), ledger.run("r1"), ledger.current()) == (Progress(), run, None)


def test_a_publication_whose_answer_was_lost_is_read_back_and_not_repeated(ledger, elect, monkeypatch):
    fence = elect()
    Recorder(ledger, add_run(ledger, 1), fence).conclude(PUBLISHED)
    writer = Recorder(ledger, add_run(ledger, 2), fence)

    def lose_the_answer(request):
        ledger.catalog.commit(**request)
        raise OutcomeUnknownError

    before_next_commit(monkeypatch, ledger, lose_the_answer)
    with pytest.raises(OutcomeUnknownError):
        writer.conclude(PUBLISHED)
    ledger.roll_back("r1")
    writer.conclude(PUBLISHED)
    assert (ledger.run("r2").state, ledger.current().id) == ("published", "r1")


def test_the_newer_of_two_racing_publications_stays_current(ledger, elect, monkeypatch):
    fence = elect()
    older, newer = (Recorder(ledger, add_run(ledger, order), fence) for order in (1, 2))
    before_next_commit(monkeypatch, ledger, lambda _: newer.conclude(PUBLISHED))
    older.conclude(PUBLISHED)
    assert ledger.current().id == "r2"
    assert "newer" in ledger.run("r1").reason


@pytest.fixture
def two_runs(ledger, blobs, elect):
    """Each has a blob that it keeps. Returns the fence, and the older run's blob."""
    fence, simulation = elect(), Simulation(0, faults=0, partitions=1)
    simulation.run()
    saved = next(receipt for receipt in simulation.catalog.values() if receipt.task.step == "train")
    refs = []
    for order in (1, 2):
        run = add_run(ledger, order)
        refs.append(blobs.put_sections(run.space_of("train"), [b"vectors"]))
        result = saved.result.model_copy(update={"blobs": {"out": refs[-1]}})
        writer = Recorder(ledger, run, fence)
        writer.write([saved.model_copy(update={"result": result})], [], None)
        writer.conclude(PUBLISHED)
    return fence, refs[0]


def test_a_reader_that_slips_in_before_retirement_keeps_its_blobs(ledger, blobs, two_runs, monkeypatch):
    (fence, ref), holds = two_runs, []
    before_next_commit(monkeypatch, ledger, lambda _: holds.append(ledger.hold("r1")))
    clean_up(ledger, blobs, fence, keep_runs=1)
    assert blobs.audit([ref], deep=True) == [1]
    with pytest.raises(UsageError):
        ledger.hold("r1")
    holds[0].release()
    clean_up(ledger, blobs, fence, keep_runs=1)
    assert blobs.spaces() == {"run-2-train"}
    left = [key for key in ledger.catalog.scan("") if "run-1" in key or key.endswith("r1")]
    assert left == ["nights/r1", "past/r1", "spaces/run-1"]

    blobs.put_sections("run-1-train", [b"a copy on a store that was down during the purge"])
    clean_up(ledger, blobs, fence, keep_runs=1)
    assert blobs.spaces() == {"run-2-train"}


def test_a_rollback_that_slips_in_before_retirement_wins(ledger, blobs, two_runs, monkeypatch):
    fence, ref = two_runs
    before_next_commit(monkeypatch, ledger, lambda _: ledger.roll_back("r1"))
    clean_up(ledger, blobs, fence, keep_runs=1)
    assert (ledger.current().id, blobs.audit([ref], deep=True)) == ("r1", [1])


def test_a_run_that_another_continues_is_spared(ledger, blobs, two_runs):
    add_run(ledger, 3, continues="r1")
    clean_up(ledger, blobs, two_runs[0], keep_runs=1)
    assert [run.id for run in ledger.runs()] == ["r1", "r2", "r3"]


def test_only_a_snapshot_whose_client_has_gone_is_swept(ledger, blobs, elect):
    StoredGraphs(ledger.catalog, blobs).add_part("store://g", Part(), lambda _: [])
    [stored] = blobs.spaces()
    for space in ("run-abandoned", "run-uploading", stored):
        ledger.holds.note_begun(space)
        blobs.put_sections(space, [b"edges"])
    hold = ledger.holds.take("run-uploading", {})
    clean_up(ledger, blobs, elect(), keep_runs=1)
    hold.release()
    assert blobs.spaces() == {"run-uploading", stored}


@pytest.mark.parametrize("applied", [False, True])
def test_a_reader_whose_hold_got_no_answer_is_not_turned_away(ledger, monkeypatch, applied):
    run = add_run(ledger, 1, state="published")

    def lose_the_answer(request):
        if applied:
            ledger.catalog.commit(**request)
        raise OutcomeUnknownError

    before_next_commit(monkeypatch, ledger, lose_the_answer)
    hold = ledger.hold(run.id)
    assert ledger.holds.spaces() == {run.space}
    hold.release()
    assert ledger.holds.spaces() == set()
