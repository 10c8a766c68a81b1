"""No command confirms a change that a plain copy could lack unseen, and none makes a cut copy look whole."""

# ruff: noqa: F811

import shutil
from contextlib import contextmanager
from itertools import count
from unittest.mock import Mock

import pytest

import graphquilt
from graphquilt.errors import AccessDeniedError, GraphquiltError, UnavailableError, UsageError
from graphquilt.storage.bucket import Bucket
from graphquilt.storage.catalog import bucket_catalog, log_end
from graphquilt.storage.catalog.folder_files import FolderFiles
from tests.runs.test_backups import (  # noqa: F401
    command,
    contents,
    copy_of,
    graph,
    home,
    kind,
    ledger,
    old,
    places,
)


@contextmanager
def throttled(times=1_000_000):
    failures = count()

    def failing(replace):
        def perhaps(*request):
            if next(failures) < times:
                raise UnavailableError("503 Slow Down")
            return replace(*request)

        return perhaps

    with pytest.MonkeyPatch.context() as patch:
        for files in Bucket, FolderFiles:
            patch.setattr(files, "replace", failing(files.replace))
        yield


@pytest.fixture
def impatient(monkeypatch):
    monkeypatch.setattr("graphquilt.runs.noted_end.NOTE_SECONDS", 0)


@pytest.fixture
def cut_copy(home, graph, places):
    """Makes a copy of the home that has only the names which it has now."""
    command(home, "upload", graph, "store://first")
    earlier = contents(home)
    return lambda: copy_of(home, f"{places}/cut", earlier.__contains__)


def assert_is_refused(copy, tmp_path):
    with pytest.raises(UsageError, match="lacks its last files"):
        command(tmp_path / "new", "restore", copy)


def test_a_copy_that_lacks_a_commit_whose_note_was_throttled_is_not_restored(home, cut_copy, tmp_path):
    with throttled(times=2):
        command(home, "rollback")
    assert_is_refused(cut_copy(), tmp_path)


@pytest.mark.parametrize("remedy", [["verify"], ["rollback", "first"]])
def test_a_rollback_that_cannot_be_noted_fails_and_names_what_mends_it(
    home, cut_copy, tmp_path, impatient, remedy
):
    with throttled(), pytest.raises(GraphquiltError, match=r"last-commit.*`graphquilt rollback first`"):
        command(home, "rollback")
    with throttled(), pytest.raises(GraphquiltError, match="last-commit"):
        command(home, *remedy)
    command(home, *remedy)
    assert ledger(home).current().id == "first"
    assert_is_refused(cut_copy(), tmp_path)


@pytest.mark.parametrize("verb", ["upload", "graphs", "cancel", "run"])
def test_no_change_is_confirmed_without_its_note(home, cut_copy, graph, old, impatient, verb):
    words = {
        "upload": [graph, "store://second"],
        "graphs": ["--remove", "store://first"],
        "cancel": ["killed"],
        "run": [old / "later.csv", "--run-id=third", "--partitions=1", "--workers=1"],
    }
    with throttled():
        if verb == "run":
            ledger(home).cancel("killed")
        with pytest.raises(GraphquiltError, match=r"last-commit.*`graphquilt verify`"):
            command(home, verb, *words[verb])
        command(home, "runs")


def test_a_missed_note_is_known_after_a_checkpoint(home, cut_copy, monkeypatch):
    monkeypatch.setattr(bucket_catalog, "COMMITS_PER_CHECKPOINT", 4)
    catalog = ledger(home).catalog
    with throttled():
        last = catalog.commit(expect={}, delete=["anything"])
    for _ in range(8):
        catalog.revoke(catalog.grant(5))
        if catalog._compactor:
            catalog._compactor.join()
    command(home, "verify")
    assert log_end.End.parse(contents(home)[log_end.FILE]).revision >= last


def test_a_cut_copy_is_neither_verified_nor_backed_up(home, cut_copy, places, tmp_path):
    command(home, "rollback")
    copy = cut_copy()
    for words in ["verify"], ["backup", f"{places}/backup"]:
        with pytest.raises(GraphquiltError, match="lacks its last files"):
            command(copy, *words)
    assert_is_refused(copy, tmp_path)
    command(copy, "backup", f"{places}/backup", "--allow-missing")


def test_verify_gives_no_note_to_a_copy_that_lacks_it(home, cut_copy, tmp_path):
    Bucket(copy := cut_copy()).delete([log_end.FILE])
    with pytest.raises(GraphquiltError, match="lacks its last files"):
        command(copy, "verify")
    assert_is_refused(copy, tmp_path)


def test_a_cut_copy_is_not_restored_though_readers_have_opened_it(home, cut_copy, graph, tmp_path):
    command(home, "rollback")
    copy = cut_copy()
    for _ in range(2):
        before = ledger(copy).catalog.scan("holds/")
        with graphquilt.open(copy):
            assert ledger(copy).catalog.scan("holds/").keys() - before.keys()
    assert_is_refused(copy, tmp_path)
    command(copy, "upload", graph, "store://second")  # Whoever changes it has made it a home of its own.
    command(copy, "verify")


def test_a_reader_that_is_behind_a_writer_takes_the_home_for_no_cut_copy(home, cut_copy):
    def be_overtaken(end):
        patch.undo()
        command(home, "rollback")
        return end.read()

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(log_end.LogEnd, "read", be_overtaken)
        graphquilt.open(home).close()
    command(home, "verify")


def test_a_late_reader_of_a_cut_copy_leaves_a_writers_note(home, cut_copy, graph):
    def be_overtaken(end, cut):
        patch.undo()
        command(copy, "upload", graph, "store://second")
        end.put_out_of_reach(cut)

    command(home, "rollback")
    copy = cut_copy()
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(log_end.LogEnd, "put_out_of_reach", be_overtaken)
        graphquilt.open(copy).close()
    command(copy, "verify")


def test_verify_reads_the_blobs_of_a_copy_that_it_refuses(home, cut_copy, monkeypatch):
    """That makes the spares of a bucket that was put back by hand, but for its note."""
    command(home, "rollback")
    monkeypatch.setattr("graphquilt.runs.copies._problems", lambda _, refs, __: read.extend(refs) or [])
    read = []
    with pytest.raises(GraphquiltError, match="lacks its last files"):
        command(cut_copy(), "verify")
    assert read


def test_verify_commits_nothing_to_a_copy_that_it_refuses(home, cut_copy):
    command(home, "rollback")
    before = contents(copy := cut_copy())
    with pytest.raises(GraphquiltError, match="lacks its last files"):
        command(copy, "verify")
    assert {name: data for name, data in contents(copy).items() if name.startswith("catalog/")} == {
        name: data for name, data in before.items() if name.startswith("catalog/")
    }


@pytest.mark.parametrize("error", [AccessDeniedError, UnavailableError])
def test_a_note_that_cannot_be_read_stops_no_commit(home, cut_copy, monkeypatch, error):
    monkeypatch.setattr(log_end.LogEnd, "read", Mock(side_effect=error("a bad sector")))
    assert ledger(home).catalog.commit(expect={}, put={"new": b"1"})


def test_verify_needs_no_right_to_write_after_a_writer_was_killed(home, cut_copy, impatient, monkeypatch):
    def deny(*_):
        raise AccessDeniedError("these keys only read")

    with throttled():
        ledger(home).catalog.commit(expect={}, put={"new": b"1"})
    for files in Bucket, FolderFiles:
        monkeypatch.setattr(files, "replace", deny)
    assert "last-commit is behind" in command(home, "verify")


def test_a_note_that_comes_late_to_a_folder_that_was_put_back_does_not_make_it_look_cut(
    tmp_path, graph, monkeypatch
):
    def put_back_first(*request):
        monkeypatch.undo()
        shutil.rmtree(folder)
        copy.rename(folder)
        FolderFiles.replace(*request)

    command(folder := tmp_path / "home", "upload", graph, "store://first")
    copy = shutil.copytree(folder, tmp_path / "copy")
    monkeypatch.setattr(FolderFiles, "replace", put_back_first)
    ledger(folder).catalog.commit(expect={}, put={"late": b"1"})
    command(folder, "verify")
    command(folder, "backup", tmp_path / "backup")


def test_a_reader_that_may_not_write_waits_for_the_writers_own_note(home, cut_copy):
    def deny_and_be_overtaken(*_):
        patch.undo()
        writer.mend_its_end()
        raise AccessDeniedError("these keys only read")

    with throttled():
        (writer := ledger(home).catalog).commit(expect={}, put={"new": b"1"})
    with pytest.MonkeyPatch.context() as patch:
        for files in Bucket, FolderFiles:
            patch.setattr(files, "replace", deny_and_be_overtaken)
        command(home, "verify")
