"""The folders of pointers and of blobs may be made by any writer of a home that several users share."""

import os
import stat

import pytest

from graphquilt.errors import AccessDeniedError, GraphquiltError
from graphquilt.home import Home
from graphquilt.storage.catalog import generations
from graphquilt.storage.catalog.commit_log import FOLDER, name_of
from graphquilt.storage.catalog.folder_files import FolderFiles
from tests.earlier_homes import command


@pytest.mark.parametrize("mode", [0o700, 0o770, 0o775])
def test_the_pointers_are_for_the_catalogs_users_whatever_the_umask(tmp_path, mode):
    (log := tmp_path / FOLDER).mkdir()
    (log / name_of(1)).touch()
    log.chmod(mode)
    usual = os.umask(0o077)
    try:
        generations.keep_older_restores_out(FolderFiles(tmp_path), generations.FIRST)
    finally:
        os.umask(usual)
    assert stat.S_IMODE((tmp_path / "pointers").stat().st_mode) == mode


@pytest.mark.parametrize("denied", ["pointers/2", "catalog.sqlite/README"])
def test_a_restore_that_is_denied_a_step_after_its_switch_says_that_it_has_switched(
    tmp_path, monkeypatch, denied
):
    def deny(files, name, data, create=FolderFiles.create, **options):
        if name.startswith(denied):
            raise AccessDeniedError("access is denied")
        return create(files, name, data, **options)

    (graph := tmp_path / "edges.csv").write_text("src,dst\n1,2\n2,3\n")
    command(home := tmp_path / "home", "upload", graph, "store://first")
    command(home, "backup", tmp_path / "backup")
    with monkeypatch.context() as patch, pytest.raises(GraphquiltError, match="is restored") as raised:
        patch.setattr(FolderFiles, "create", deny)
        patch.setattr("graphquilt.storage.catalog.barrier.stands", lambda _: False)
        command(home, "restore", tmp_path / "backup")
    assert raised.value.exit_code == 1 and Home(home).generation != generations.FIRST


@pytest.mark.parametrize("mode", [0o700, 0o2775])
def test_whoever_may_delete_a_homes_other_blobs_may_delete_ours_whatever_the_umask(tmp_path, mode):
    home = Home(tmp_path)
    home.blobs().put_sections("run-first", [b"theirs"])
    (tmp_path / "blobs").chmod(mode)
    usual = os.umask(0o022)
    try:
        home.blobs().put_sections("run-second", [b"ours"])
    finally:
        os.umask(usual)
    assert stat.S_IMODE((tmp_path / "blobs/run-second").stat().st_mode) == mode
