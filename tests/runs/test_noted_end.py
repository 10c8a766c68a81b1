"""No command confirms a change that a plain copy could lack unseen, and none makes a cut copy look whole."""

# ruff: noqa: F811

import re
import shutil
import threading
from contextlib import contextmanager
from itertools import count

import pytest

import graphquilt
from graphquilt.errors import AccessDeniedError, GraphquiltError, UnavailableError, UsageError
from graphquilt.home import Home
from graphquilt.storage.bucket import Bucket
from graphquilt.storage.catalog import log_catalog, log_end
from graphquilt.storage.catalog.folder_files import FolderFiles
from tests.local_cluster import eventually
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

CUT = "as a copy does that was cut short"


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
    with pytest.raises(UsageError, match=CUT):
        command(tmp_path / "new", "restore", copy, "--is-whole")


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
    monkeypatch.setattr(log_catalog, "COMMITS_PER_CHECKPOINT", 4)
    catalog = ledger(home).catalog
    with throttled():
        last = catalog.commit(expect={}, delete=["anything"])
    for _ in range(8):
        catalog.revoke(catalog.grant(5))
        if catalog._compactor:
            catalog._compactor.join()
    command(home, "verify")
    assert log_end.End.parse(contents(home)[log_end.FILE]).revision >= last


@pytest.fixture(params=["its last commits", "the note too", "the end of the note"])
def without_a_rollback(request, home, cut_copy):
    command(home, "rollback")
    note = bytes(Bucket(copy := cut_copy()).get(log_end.FILE))
    if request.param == "the note too":
        Bucket(copy).delete([log_end.FILE])
    if request.param == "the end of the note":
        Bucket(copy).put(log_end.FILE, note[:-5])
    return copy


def test_nothing_opens_a_cut_copy_or_writes_to_it_and_so_it_can_be_finished(
    home, without_a_rollback, graph, old, places, tmp_path
):
    copy = without_a_rollback
    Bucket(copy).delete([max(name for name in contents(copy) if re.fullmatch(r"catalog/0\d+", name))])
    before = contents(copy)  # Whoever read that log would mend it.
    for words in (
        ["verify"],
        ["status"],
        ["adopt"],
        ["rollback"],
        ["export", tmp_path / "out"],
        ["upload", graph, "store://second"],
        ["run", old / "later.csv", "--partitions=1"],
        ["backup", f"{places}/backup"],
        ["backup", f"{places}/backup", "--allow-missing"],
    ):
        with pytest.raises(UsageError, match=CUT):
            command(copy, *words)
    with pytest.raises(UsageError, match=CUT):
        graphquilt.open(copy)
    assert_is_refused(copy, tmp_path)
    assert {name: data for name, data in contents(copy).items() if name != "log.jsonl"} == before

    copy_of(home, copy, lambda name: name not in before or name == log_end.FILE)
    with graphquilt.open(copy) as run:
        assert run.id == "first"
    assert "run first is current" in command(tmp_path / "new", "restore", copy, "--is-whole")


def test_a_cut_copy_is_taken_as_far_as_it_goes_on_request(without_a_rollback, graph, places, tmp_path):
    """So is a home that has lost only its note, which has the same bytes as one of these."""
    copy = without_a_rollback
    said = command(tmp_path / "new", "restore", copy, "--is-whole", "--allow-missing")
    assert "run second is current" in said
    assert "run second (published) is sound" in command(copy, "verify", "--accept-cut")
    command(copy, "upload", graph, "store://second")
    command(copy, "backup", f"{places}/backup")


@pytest.mark.parametrize("error", [AccessDeniedError, UnavailableError])
def test_a_failed_read_of_the_note_hides_no_cut(home, cut_copy, tmp_path, error):
    def failing(get):
        def perhaps(files, name, *rest):
            if name == log_end.FILE:
                raise error("a bad sector")
            return get(files, name, *rest)

        return perhaps

    command(home, "rollback")
    copy, writer = cut_copy(), ledger(home).catalog
    with pytest.MonkeyPatch.context() as patch:
        for files in Bucket, FolderFiles:
            patch.setattr(files, "get", failing(files.get))
        with pytest.raises(error, match="bad sector"):
            graphquilt.open(copy)
        assert writer.commit(expect={}, put={"new": b"1"})  # It found its home whole when it opened it.
    assert_is_refused(copy, tmp_path)


@pytest.mark.parametrize("has_a_note", [False, True])
def test_a_reader_that_is_behind_a_writer_takes_the_home_for_no_cut_copy(home, graph, has_a_note):
    def be_overtaken(noted):
        patch.undo()
        command(home, "rollback")
        return log_end.End.parse(noted)

    if has_a_note:
        command(home, "upload", graph, "store://first")
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(log_end.End, "parse", be_overtaken)
        with graphquilt.open(home) as run:
            assert run.id == "first"
    command(home, "verify")


def test_a_client_that_looked_before_a_cut_copy_arrived_refuses_it_too(home, cut_copy, places):
    early = Home(f"{places}/cut", is_reader=True)
    assert not early.exists()
    command(home, "rollback")
    cut_copy()
    with pytest.raises(UsageError, match=CUT):
        early.existing_catalog()


def test_the_holds_of_a_copys_readers_do_not_stand_in_for_commits_that_it_lacks(home, cut_copy):
    copy = cut_copy()
    for _ in range(5):
        graphquilt.open(copy).close()
    command(home, "rollback")
    copy_of(home, copy, lambda name: name == log_end.FILE)
    with pytest.raises(UsageError, match=CUT):
        graphquilt.open(copy)


def test_an_opening_fetches_each_commit_once(places, graph, monkeypatch):
    def counted(get):
        return lambda files, name, *rest, **named: fetched.append(name) or get(files, name, *rest, **named)

    command(home := f"{places}/new", "upload", graph, "store://first")
    fetched = []
    for files in Bucket, FolderFiles:
        monkeypatch.setattr(files, "get", counted(files.get))
    Home(home, is_reader=True).existing_catalog()
    commits = [name for name in fetched if name.startswith("catalog/0")]
    assert commits and len(commits) == len(set(commits))


def test_a_home_may_be_moved_or_copied(home, cut_copy, graph, places):
    command(home, "rollback")
    command(copy := copy_of(home, f"{places}/elsewhere"), "upload", graph, "store://second")
    with graphquilt.open(copy) as run:
        assert run.id == "first"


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


def test_commits_do_not_wait_for_a_store_that_takes_one_write_a_second_to_a_name(bucket_proxy, s3_url):
    """The store refuses one note, and then holds the next until all the commits have returned."""
    catalog = (bucket_home := Home(s3_url)).catalog()
    catalog.commit(expect={}, put={"first": b""})
    notes, have_returned = count(), threading.Event()

    def is_too_often(method, path):
        if method != "PUT" or not path.endswith(log_end.FILE):
            return False
        if (note := next(notes)) > 1:
            have_returned.wait()
        return note == 0

    bucket_proxy.is_too_often = is_too_often
    try:
        *_, last = [catalog.commit(expect={}, put={f"key-{number}": b""}) for number in range(30)]
    finally:
        have_returned.set()
    eventually(lambda: contents(s3_url)[log_end.FILE].startswith(b"%d " % last))
    bucket_home.storage.mend_the_logs_end()
    assert next(notes) < 15
