"""Locks on folders."""

import fcntl

import pytest

from graphquilt import paths
from graphquilt.errors import UnavailableError


def test_whoever_may_only_read_a_folder_cannot_hold_up_its_writers(tmp_path, monkeypatch):
    monkeypatch.setattr(paths, "LOCK_SECONDS", 0.2)
    tmp_path.chmod(0o755)
    with paths.opened(tmp_path) as folder:
        fcntl.flock(folder, fcntl.LOCK_EX)
        with paths.locked(tmp_path):
            assert [file.stat().st_mode & 0o077 for file in tmp_path.iterdir()] == [0]
            with pytest.raises(UnavailableError, match="has locked"), paths.locked(tmp_path):
                pass
    assert not list(tmp_path.iterdir())
