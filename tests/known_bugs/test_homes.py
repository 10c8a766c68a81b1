"""Open bugs of homes that are put back or upgraded, and of erasure."""

import shutil
from contextlib import closing

import pytest

import graphquilt
from graphquilt.errors import GraphquiltError, UsageError
from graphquilt.home import Home
from graphquilt.runs import completion
from graphquilt.storage.bucket import Bucket
from graphquilt.storage.catalog.decisions import Decision
from tests import earlier_homes
from tests.earlier_releases import Release
from tests.known_bugs.expected import open_bug, where_it_shows
from tests.runs.test_unknown_runs import is_there, write


@open_bug("kn19")
def test_a_late_deletion_spares_a_bucket_that_was_copied_back_and_not_yet_verified(s3_url, monkeypatch):
    home, delayed = Home(s3_url), []
    home.catalog_identity()
    with closing(home.blobs()) as blobs:
        vectors = blobs.put_sections("run-0-publish", [b"vectors"])
        with monkeypatch.context() as patch:
            patch.setattr(Bucket, "delete", lambda *request: delayed.append(request))
            blobs.sweep(vectors.space, decided_by=Decision(home.catalog()))
        assert delayed and blobs.put_sections(vectors.space, [b"vectors"]) == vectors
        for request in delayed:
            Bucket.delete(*request)
        with where_it_shows():
            assert blobs.audit([vectors], deep=True) != [0]


@open_bug("uc7")
def test_a_copy_that_lacks_every_commit_since_a_restore_by_0_4_is_not_restored(tmp_path):
    """It has just the files of a backup by that release."""
    earlier, beside = earlier_homes.unpack(tmp_path)
    old, home = Release("0.4-late", tmp_path), tmp_path / "restored"
    assert old.command(home, "restore", earlier)[0] == 0
    copy = shutil.copytree(home, tmp_path / "copy")
    assert old.command(home, "upload", beside / "edges", "store://later")[0] == 0
    with where_it_shows(pytest.fail.Exception, "DID NOT RAISE"), pytest.raises(GraphquiltError):
        earlier_homes.command(tmp_path / "new", "restore", copy)


@open_bug("zc5")
def test_a_backup_by_0_4_is_restored_though_it_was_verified(tmp_path):
    home, _ = earlier_homes.unpack(tmp_path)
    old, backup = Release("0.4-late", tmp_path), tmp_path / "backup"
    assert old.command(home, "backup", backup)[0] == 0
    assert old.command(backup, "verify")[0] == 0
    with where_it_shows(UsageError, "--is-whole"):
        earlier_homes.command(tmp_path / "new", "restore", backup)


@open_bug("rb4")
def test_a_home_that_has_lost_only_the_note_of_its_end_is_backed_up(tmp_path):
    (graph := tmp_path / "edges.csv").write_text("src,dst\n1,2\n2,3\n")
    earlier_homes.command(home := tmp_path / "home", "upload", graph, "store://first")
    (home / "catalog/last-commit").unlink()
    with where_it_shows(UsageError, "lacks its last files"):
        earlier_homes.command(home, "backup", tmp_path / "backup")


@open_bug("rd2")
def test_a_cut_copy_that_a_reader_has_opened_can_be_finished(tmp_path):
    home, beside = earlier_homes.unpack(tmp_path)
    earlier_homes.command(home, "upload", beside / "edges", "store://first")
    copy = shutil.copytree(home, tmp_path / "copy")
    earlier_homes.command(home, "rollback")
    for _ in range(5):
        graphquilt.open(copy).close()
    shutil.copytree(home, copy, dirs_exist_ok=True)
    with where_it_shows(GraphquiltError, "does not follow"):
        earlier_homes.command(tmp_path / "new", "restore", copy)


@open_bug("rd4")
def test_a_copy_that_lacks_its_homes_restore_is_not_backed_up(tmp_path):
    (graph := tmp_path / "edges.csv").write_text("src,dst\n1,2\n2,3\n")
    earlier_homes.command(home := tmp_path / "home", "upload", graph, "store://first")
    earlier_homes.command(home, "backup", tmp_path / "first")
    copy = shutil.copytree(home, tmp_path / "copy")
    earlier_homes.command(home, "restore", tmp_path / "first")
    shutil.copy(home / "catalog/last-commit", copy / "catalog")
    with pytest.raises(UsageError, match="ended by a restore"):
        earlier_homes.command(tmp_path / "new", "restore", copy)
    with where_it_shows(pytest.fail.Exception, "DID NOT RAISE"), pytest.raises(GraphquiltError):
        earlier_homes.command(copy, "backup", tmp_path / "second")


@open_bug("wb2")
def test_a_cancelled_run_is_freed_while_two_stores_are_silent(nights, monkeypatch):
    work = write(nights, nights.submit("monday"))
    monkeypatch.setattr(type(nights.blobs), "disks", lambda _: {"up": "disk", "down": "", "off": ""})
    assert nights.command("cancel", "monday").exit_code == 0
    nights.clean_up(keep=1)
    with where_it_shows():
        assert not is_there(nights, work)


@open_bug("wb5")
def test_cancel_frees_a_run_whose_driver_died_as_it_published(nights):
    work = write(nights, run := nights.submit("monday"))
    completion.store(nights.blobs, run)
    assert nights.command("cancel", "monday").exit_code == 0
    with where_it_shows():
        assert not is_there(nights, work)
