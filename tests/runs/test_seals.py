"""`restore` takes a backup on its seal's word, and anything else only on the user's."""

# ruff: noqa: F811

import json
import re
import shutil
import threading
import time
from datetime import UTC, datetime

import pytest

import graphquilt
from graphquilt.errors import UsageError
from graphquilt.home import Home
from graphquilt.storage.bucket import Bucket
from graphquilt.storage.catalog import log_catalog
from tests.runs.test_backups import (  # noqa: F401
    be_killed,
    command,
    contents,
    copy_of,
    graph,
    home,
    kind,
    old,
    places,
)


@pytest.fixture
def small(places, graph):
    """A home with one stored graph, and settings."""
    command(small := f"{places}/small", "upload", graph, "store://first")
    Bucket(small).put("graphquilt.toml", b"keep_runs = 15\n")
    return small


@pytest.fixture
def backup(small, places):
    command(small, "backup", f"{places}/backup")
    return f"{places}/backup"


def assert_takes_the_users_word(copy, why, tmp_path):
    for flags in [], ["--allow-missing"]:
        with pytest.raises(UsageError, match=f"{why}.*--is-whole"):
            command(tmp_path / "new", "restore", copy, *flags)
    assert not Home(tmp_path / "new").exists()
    assert why in command(tmp_path / "new", "restore", copy, "--is-whole")


def test_a_backup_that_lacks_any_of_its_files_or_the_end_of_one_is_refused(backup, tmp_path):
    whole, copy = contents(backup), tmp_path / "copy"
    listed = json.loads(whole["seal.json"])["files"]
    unlisted = {name for name in whole.keys() - listed.keys() if not name.endswith("ballast")}
    assert unlisted <= {"seal.json", "catalog.sqlite/README"}
    copy_of(backup, str(copy))
    for name in [*listed, "seal.json"]:
        for content in (None, whole[name][:-1]) if whole[name] else (None,):
            (copy / name).unlink() if content is None else (copy / name).write_bytes(content)
            with pytest.raises(UsageError):
                command(tmp_path / "new", "restore", copy)
            (copy / name).write_bytes(whole[name])
    assert not Home(tmp_path / "new").exists()
    command(tmp_path / "new", "restore", copy)
    assert "store://first" in command(tmp_path / "new", "graphs")


def test_the_users_word_or_another_backup_does_not_make_up_for_a_listed_file(backup, tmp_path):
    Bucket(backup).delete(["graphquilt.toml"])
    with pytest.raises(UsageError, match=r"lacks 1 file.*graphquilt.toml"):
        command(tmp_path / "new", "restore", backup, "--is-whole")
    with pytest.raises(UsageError, match="lacks 1 file"):
        command(backup, "backup", tmp_path / "second")
    command(tmp_path / "new", "restore", backup, "--allow-missing")


def test_a_backup_keeps_its_seal_however_often_it_is_read(home, places, tmp_path, monkeypatch):
    monkeypatch.setattr(log_catalog, "COMMITS_PER_CHECKPOINT", 4)
    command(home, "backup", backup := f"{places}/backup")
    sealed = contents(backup)
    command(backup, "verify")
    command(backup, "graphs")
    for _ in range(100):
        graphquilt.open(backup).close()
        for thread in threading.enumerate():
            if thread.name == "checkpoint":
                thread.join()
        if any(name.endswith(".checkpoint") for name in sealed.keys() - contents(backup).keys()):
            break
    else:
        pytest.fail("the readers' holds never replaced the first checkpoint")
    with graphquilt.open(backup):
        assert "run second is current" in command(tmp_path / "new", "restore", backup)


@pytest.mark.parametrize("change", ["an upload", "a restore"])
def test_a_backup_that_was_written_to_has_no_seal_and_nor_has_a_cut_copy_of_it(
    small, backup, graph, places, tmp_path, change
):
    sealed = contents(backup)
    if change == "an upload":
        command(backup, "upload", graph, "store://second")
    else:
        command(backup, "restore", small, "--is-whole")
    with pytest.raises(UsageError, match="as a copy does that was cut short"):
        command(tmp_path / "new", "restore", copy_of(backup, f"{places}/cut", sealed.__contains__))
    assert_takes_the_users_word(backup, "has been changed since it was sealed", tmp_path)


def test_a_backup_whose_settings_were_edited_takes_the_users_word(backup, tmp_path):
    Bucket(backup).put("graphquilt.toml", b"keep_runs = 51\n")
    command(backup, "backup", tmp_path / "second")
    assert_takes_the_users_word(backup, "has another graphquilt.toml", tmp_path)


def test_a_backup_that_a_later_one_was_partly_copied_over_does_not_pass(
    small, backup, graph, places, tmp_path
):
    command(small, "upload", graph, "store://second")
    command(small, "backup", later := f"{places}/later")
    copy_of(later, backup, lambda name: name.startswith("pointers/"))
    assert_takes_the_users_word(backup, "has had another backup copied over it", tmp_path)


def test_no_backup_is_written_over_a_seal(small, backup):
    sealed = contents(backup)
    for left in sealed, {"seal.json": sealed["seal.json"]}:
        Bucket(backup).delete(list(sealed.keys() - left.keys()) or ["nothing"])
        with pytest.raises(UsageError, match="choose a new place"):
            command(small, "backup", backup)
        assert contents(backup) == left


def test_a_backup_that_was_killed_before_its_seal_takes_the_users_word(small, places, tmp_path):
    be_killed("before-the-seal", "backup", f"{places}/backup", "--home", small)
    assert_takes_the_users_word(f"{places}/backup", "has no seal", tmp_path)


def test_a_plain_copy_shows_its_run_and_when_it_was_last_changed_and_not_when_it_was_copied(
    old, tmp_path, monkeypatch
):
    command(old / "folder", "upgrade")
    then = time.time() - 86_400
    with monkeypatch.context() as patch:
        patch.setattr(time, "time", lambda: then)
        command(old / "folder", "rollback")
    copy = shutil.copytree(old / "folder", tmp_path / "copy", copy_function=shutil.copy)
    graphquilt.open(copy).close()
    shown = f"current run is first.* last commit was made at {datetime.fromtimestamp(then, UTC):%F %T} UTC"
    with pytest.raises(UsageError, match=shown):
        command(tmp_path / "new", "restore", copy)
    assert re.match(f".*{shown}.*\nRestored", command(tmp_path / "new", "restore", copy, "--is-whole"))
