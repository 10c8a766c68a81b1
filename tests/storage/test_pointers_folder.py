"""The folder of pointers may be made by any writer of a home that several users share."""

import os
import stat

import pytest

from graphquilt.storage.catalog import generations
from graphquilt.storage.catalog.commit_log import FOLDER, name_of
from graphquilt.storage.catalog.folder_files import FolderFiles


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
