"""A folder home that many machines mount, some of which may lose it or never have had it."""

import os
import stat
from contextlib import closing

import pytest

from graphquilt.errors import UnavailableError, UsageError
from graphquilt.home import Home


@pytest.fixture
def home(tmp_path):
    return Home(tmp_path / "new" / "home")


def task_blobs(home):
    """A task is told the catalog's identity, and opens no catalog."""
    identity = home.catalog_identity()
    return Home(home.path).storage.blobs(lambda: identity)


def unmount(home):
    home.path.rename(home.path.with_name("away"))
    home.path.mkdir()


def test_nothing_is_saved_or_lost_in_an_empty_mount_point(home):
    blobs, newcomer = task_blobs(home), task_blobs(home)
    ref = blobs.put_sections("run", [b"saved"])
    unmount(home)
    for each, error in ((blobs, UnavailableError), (newcomer, UsageError)):
        with pytest.raises(error, match="mount"):
            each.put_sections("run", [b"not saved"])
        with pytest.raises(error, match="mount"):
            each.read_sections([(ref, 0)])
        with pytest.raises(error, match="mount"):
            each.audit([ref], deep=True)
    assert not list(home.path.iterdir())


def test_a_put_is_not_confirmed_if_the_home_went_while_it_was_written(home, monkeypatch):
    blobs = task_blobs(home)
    blobs.put_sections("run", [b"saved"])
    write = blobs._disk.write
    monkeypatch.setattr(blobs._disk, "write", lambda *blob, **how: (unmount(home), write(*blob, **how)))
    with pytest.raises(UnavailableError):
        blobs.put_sections("run", [b"not saved"])


def test_a_mount_point_that_an_earlier_mishap_stamped_is_not_the_home(home):
    """Version 0.3 left that stamp whenever a worker lost its mount, and the mount then hid it."""
    blobs = task_blobs(home)
    ref = blobs.put_sections("run", [b"saved"])
    stamp = (home.path / "blobs/.owner").read_bytes()
    unmount(home)
    (home.path / "blobs").mkdir()
    (home.path / "blobs/.owner").write_bytes(stamp)
    with pytest.raises(UnavailableError, match="mount"):
        blobs.put_sections("run", [b"not saved"])
    with pytest.raises(UnavailableError, match="mount"):
        blobs.surely_lost([ref], overdue=True)


def test_whoever_may_use_the_folder_may_read_its_stamp(home):
    def mode(path):
        return stat.S_IMODE(path.stat().st_mode)

    stamp = home.path / "blobs/.owner"
    stamp.parent.mkdir(parents=True)
    stamp.parent.chmod(0o775)
    with closing(home.catalog()):
        for _ in range(2):
            task_blobs(home).put_sections("run", [b"a"])
            assert mode(stamp) == 0o664
            stamp.chmod(0o600)  # As version 0.3 left it.


def test_the_folders_above_a_new_home_are_synced(home, tmp_path, monkeypatch):
    synced = []
    monkeypatch.setattr(os, "fsync", lambda descriptor: synced.append(os.fstat(descriptor).st_ino))
    home.path.mkdir(parents=True)
    home.blobs().put_sections("run", [b"a"])
    assert {folder.stat().st_ino for folder in (home.path, home.path.parent, tmp_path)} <= set(synced)
