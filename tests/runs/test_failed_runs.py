"""What a failed run keeps, and what it gives up so that the nights after it have room."""

import shutil
from contextlib import closing
from types import SimpleNamespace
from unittest.mock import Mock

import pytest

import graphquilt
from graphquilt.dataflow.tasks import Result
from graphquilt.driver.recorder import End, EndedError
from graphquilt.driver.requests import ERRORS, TaskFailure
from graphquilt.embedding import raise_unless_usable
from graphquilt.errors import AccessDeniedError, BadInputError, UnavailableError, UsageError
from graphquilt.home import Home
from graphquilt.inputs.snapshot import snapshot_blobs
from graphquilt.runs.copies import Inventory, verify
from graphquilt.runs.ledger import Ledger
from graphquilt.runs.records import Cost, Receipt, TaskId
from graphquilt.runs.retention import make_room
from graphquilt.storage.blobs import SCRATCH
from graphquilt.storage.catalog.folder_catalog import FolderCatalog
from tests.published_runs import publish, random_nodes


@pytest.fixture
def failed(nights):
    """A run that failed with one saved partition, of which only the vectors outlast a complete run."""
    run = nights.submit("big")
    saved = {
        name: nights.blobs.put_sections(run.space_of("train"), [name.encode()])
        for name in ("vectors", "finished")
    }
    cost = Cost(started=1, seconds=1, cpu_seconds=1)
    result = Result(blobs=saved)
    receipt = Receipt(task=TaskId("train", 0), result=result, worker="w", cost=cost, keeps=("vectors",))
    nights.writer(run).write([receipt], [], None)
    nights.blobs.put_sections(run.space_of("pack") + SCRATCH, [b"scratch"])
    nights.writer(run).conclude(End("failed", "its deadline passed", 1))
    return SimpleNamespace(run=nights.ledger.run("big"), saved=saved)


def spaces_of(nights, run):
    return {space for space in nights.blobs.spaces() if run.owns(space)}


@pytest.mark.parametrize("snapshot_is_lost", [False, True])
def test_every_blob_of_a_saved_partition_is_repaired_and_verified(nights, failed, snapshot_is_lost):
    if snapshot_is_lost:
        nights.blobs.sweep(failed.run.space)
    assert set(failed.saved.values()) <= set(Inventory(nights.ledger, nights.blobs).refs())
    nights.blobs.delete([failed.saved["finished"]])
    assert verify(nights.ledger, nights.blobs, failed.run).problems


@pytest.mark.parametrize("place", [0, -1], ids=["listing", "rows"])
def test_verify_of_a_failed_run_covers_its_snapshot(nights, failed, place):
    assert nights.command("verify", "--run", "big").exit_code == 0
    lost = snapshot_blobs(nights.blobs, failed.run.spec.snapshot)[place]
    nights.blobs.delete([lost])
    verified = nights.command("verify", "--run", "big")
    assert verified.exit_code == 1
    assert lost.digest in verified.stdout


def write_shard(nights, run):
    shard = nights.blobs.put_sections(run.space_of("publish"), [b"shard"])
    cost = Cost(started=1, seconds=1, cpu_seconds=1)
    result = Result(blobs={"vectors": shard})
    receipt = Receipt(task=TaskId("publish", 0), result=result, worker="w", cost=cost, keeps=("vectors",))
    nights.writer(run).write([receipt], [], None)
    return shard


def test_a_late_sweep_takes_no_shard_from_a_failed_run_that_has_since_been_published(
    nights, failed, monkeypatch
):
    write_shard(nights, failed.run)
    delayed = []
    with monkeypatch.context() as patch:
        patch.setattr(nights.blobs, "sweep", lambda space, *_, **__: delayed.append(space))
        make_room(nights.ledger, nights.blobs)
    run = nights.submit("big")
    shard = write_shard(nights, run)
    assert nights.complete(run) == "published"
    for space in delayed:
        nights.blobs.sweep(space)
    assert all(nights.blobs.audit([shard], deep=True))


def test_a_backup_in_which_a_run_has_failed_takes_no_shard_that_was_published_later(nights, failed, tmp_path):
    shard = write_shard(nights, failed.run)
    shutil.copytree(tmp_path / "home" / "catalog", tmp_path / "backup" / "catalog")
    assert nights.complete(nights.submit("big")) == "published"
    with closing(Home(tmp_path / "backup").catalog()) as restored:
        make_room(Ledger(restored), nights.blobs)
        assert Ledger(restored).run("big").made_room
    assert all(nights.blobs.audit([shard], deep=True))


def test_what_a_failed_run_would_have_published_goes_and_never_has_that_name_again(nights, failed):
    """It may be resumed, and a late sweep must then not take published vectors."""
    shard = nights.blobs.put_sections(failed.run.space_of("publish"), [b"shard"])
    cost = Cost(started=1, seconds=1, cpu_seconds=1)
    result = Result(blobs={"vectors": shard})
    receipt = Receipt(task=TaskId("publish", 0), result=result, worker="w", cost=cost, keeps=("vectors",))
    nights.writer(failed.run).write([receipt], [], None)
    nights.submit("next")
    assert spaces_of(nights, failed.run) == {failed.run.space_of("train")}
    assert nights.ledger.run("big").space_of("publish") != shard.space
    assert not verify(nights.ledger, nights.blobs, nights.ledger.run("big")).problems
    assert nights.command("cancel", "big").exit_code == 0
    assert not spaces_of(nights, failed.run)


def test_a_snapshot_that_is_freed_while_it_is_verified_is_no_problem(nights, failed):
    make_room(nights.ledger, nights.blobs)
    assert not verify(nights.ledger, nights.blobs, failed.run).problems


@pytest.mark.parametrize("state", ["cancelled", "failed", "refused"])
def test_later_runs_that_came_to_nothing_do_not_push_out_saved_partitions(nights, failed, state):
    for run_id in "abc":
        nights.writer(nights.submit(run_id)).conclude(End(state))
    assert nights.clean_up(keep=2) == ["big", "b", "c"]
    assert all(nights.blobs.audit(list(failed.saved.values()), deep=True))
    nights.publish("d", "e")
    assert nights.clean_up(keep=2) == ["d", "e"]


def test_a_failed_run_keeps_its_scratch_until_another_is_submitted(nights, failed):
    inventory = Inventory(nights.ledger, nights.blobs)
    nights.clean_up(keep=3)
    assert len(spaces_of(nights, failed.run)) == 3
    assert failed.run.spec.snapshot.listing in inventory.refs()
    nights.submit("next")
    assert spaces_of(nights, failed.run) == {failed.run.space_of("train")}
    assert {ref for ref in inventory.refs() if failed.run.owns(ref.space)} == set(failed.saved.values())
    nights.submit("big")
    nights.clean_up(keep=3)
    assert nights.ledger.run("big").snapshot_space in spaces_of(nights, failed.run)


def test_a_run_that_fails_with_another_queued_behind_it_makes_room_too(nights):
    big = nights.submit("big")
    nights.submit("next")
    nights.writer(big).conclude(End("failed", "its deadline passed", 1))
    nights.clean_up(keep=3)
    assert not spaces_of(nights, big)


def test_blobs_leave_room_for_the_catalog(nights, monkeypatch):
    monkeypatch.setattr(shutil, "disk_usage", lambda _: SimpleNamespace(used=1 << 40, free=257 << 20))
    nights.blobs.put_sections("small", [bytes(1000)])
    with pytest.raises(UnavailableError, match="No space left"):
        nights.blobs.put_sections("large", [bytes(2 << 20)])
    assert nights.blobs.spaces() == {"small"}


def test_a_run_can_be_read_while_the_catalog_is_full(tmp_path, monkeypatch):
    def full(*_):
        raise UnavailableError("database or disk is full")

    publish(tmp_path, random_nodes(shopper=range(10)))
    monkeypatch.setattr(FolderCatalog, "grant", full)
    with graphquilt.open(tmp_path) as run:
        assert run.vectors("shopper", [3]).shape == (1, 128)


def test_the_embedded_catalog_gives_up_its_ballast_when_the_disk_is_full(tmp_path, monkeypatch):
    def bytes_after_opening():
        Home(tmp_path).catalog().close()
        return sum(file.stat().st_size for file in (tmp_path / "catalog").iterdir())

    usual = bytes_after_opening()
    monkeypatch.setattr(shutil, "disk_usage", lambda _: SimpleNamespace(used=1 << 40, free=0))
    assert bytes_after_opening() == usual - (1 << 20)


@pytest.mark.parametrize(
    ("error", "raised", "is_resumed"),
    [(AccessDeniedError, UsageError, True), (BadInputError, BadInputError, False)],
)
def test_only_bad_input_is_reported_as_such_and_makes_a_run_be_forgotten(nights, error, raised, is_resumed):
    run = nights.submit("mon")
    from_task = ERRORS[TaskFailure.of(error("no")).kind]("no")
    nights.writer(run).conclude(End.by(from_task))
    with pytest.raises(UsageError) as caught:
        raise_unless_usable(nights.ledger.run("mon"), Home(nights.folder / "home"))
    assert caught.type is raised
    assert (nights.submit("mon").space == run.space) == is_resumed


def test_partitions_that_a_run_saves_with_no_change_to_its_record_are_repaired(nights):
    inventory, run = Inventory(nights.ledger, nights.blobs), nights.submit("big")
    inventory.refs()
    saved = nights.blobs.put_sections(run.space_of("train"), [b"vectors"])
    cost = Cost(started=1, seconds=1, cpu_seconds=1)
    receipt = Receipt(task=TaskId("train", 0), result=Result(blobs={"vectors": saved}), worker="w", cost=cost)
    nights.writer(run).write([receipt], [], None)
    nights.writer(run).conclude(End("failed", "its deadline passed", 1))
    nights.submit("big")
    assert saved in inventory.refs()


def has_whole_snapshot(nights, run_id):
    refs = snapshot_blobs(nights.blobs, nights.ledger.run(run_id).spec.snapshot)
    return all(nights.blobs.audit(refs, deep=True))


def test_a_late_sweep_takes_nothing_from_a_run_that_has_been_resumed(nights, failed, monkeypatch):
    """Twice, since the second snapshot may be given up as the first was."""
    for _ in range(2):
        delayed = []
        with monkeypatch.context() as patch:
            patch.setattr(nights.blobs, "sweep", lambda space, *_, late=delayed, **__: late.append(space))
            make_room(nights.ledger, nights.blobs)
        run = nights.submit("big")
        assert delayed
        for space in delayed:
            nights.blobs.sweep(space)
        assert has_whole_snapshot(nights, "big")
        nights.writer(run).conclude(End("failed", "its deadline passed", 1))
    nights.submit("next")
    assert spaces_of(nights, failed.run) == {failed.run.space_of("train")}


def test_a_snapshot_that_was_taken_for_a_resume_that_failed_makes_room_too(nights, failed, monkeypatch):
    make_room(nights.ledger, nights.blobs)
    with monkeypatch.context() as patch, pytest.raises(InterruptedError):
        patch.setattr(nights.ledger, "reopen", Mock(side_effect=InterruptedError))
        nights.submit("big")
    nights.submit("next")
    assert spaces_of(nights, failed.run) == {failed.run.space_of("train")}
    nights.submit("big")
    assert has_whole_snapshot(nights, "big")


def test_a_driver_does_not_go_on_with_a_snapshot_that_was_given_up(nights, failed):
    make_room(nights.ledger, nights.blobs)
    nights.submit("big")
    with pytest.raises(EndedError):
        nights.writer(failed.run).running_on_our_snapshot()


def test_a_snapshot_that_lost_a_blob_while_it_was_taken_is_taken_again(nights, monkeypatch):
    put, written = nights.blobs.put, []

    def put_and_lose_the_first(blob):
        written.append(put(blob))
        if len(written) == 2:
            nights.blobs.delete(written[:1])
        return blob.ref

    monkeypatch.setattr(nights.blobs, "put", put_and_lose_the_first)
    nights.submit("mon")
    assert has_whole_snapshot(nights, "mon")
