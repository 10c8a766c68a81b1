"""A folder home that several machines share, whose clocks differ, and whose processes may be paused."""

import errno
import os
import shutil
import signal
import subprocess
import sys
import time
from contextlib import closing
from pathlib import Path
from unittest.mock import Mock

import pytest

from graphquilt.errors import UnavailableError
from graphquilt.home import Home
from graphquilt.storage.catalog import folder_files, log_catalog
from graphquilt.storage.catalog.commit_log import Commit, path_of
from support.services import eventually

STOPS_IN_EVERY_CALL = """
import os, signal, sys
from graphquilt.home import Home

places = set()

def stop(frame, event, called):
    if event == "c_return" and type(getattr(called, "__self__", None)).__name__ in ("module", "Connection"):
        if called.__name__ in ("open", "fsync", "link", "unlink", "flock", "execute"):
            place = called.__name__, *((at.f_code, at.f_lineno) for at in (frame, frame.f_back))
            if place not in places:
                places.add(place)
                os.kill(os.getpid(), signal.SIGSTOP)

sys.setprofile(stop)
assert Home(sys.argv[1]).catalog().commit(expect={}, put={"paused": b"1"})
sys.setprofile(None)
assert {"fsync", "link"} <= {place[0] for place in places}
"""


@pytest.fixture
def leased(tmp_path):
    with closing(Home(tmp_path).catalog()) as catalog:
        lease = catalog.grant(600)
        catalog.commit(expect={}, put={"key": b"1"}, lease=lease)
        yield catalog, lease


def age_the_log(home, seconds):
    for file in (home / "catalog").iterdir():
        then = file.stat().st_mtime - seconds
        os.utime(file, (then, then))


@pytest.mark.parametrize("clock", ["time", "monotonic"])
@pytest.mark.parametrize("ahead", [-60, 86_400])
def test_a_machine_with_other_clocks_ends_no_lease(leased, tmp_path, monkeypatch, clock, ahead):
    catalog, lease = leased
    real = getattr(time, clock)
    with monkeypatch.context() as there:
        there.setattr(time, clock, lambda: real() + ahead)
        other = Home(tmp_path).catalog()
        assert other.commit(expect={}, put={"other": b"1"})
        assert other.get("key")
    assert catalog.renew(lease)


@pytest.mark.parametrize("step", [-7200, 7200])
def test_a_step_of_the_wall_clock_ends_no_lease(leased, tmp_path, monkeypatch, step):
    _, lease = leased
    age_the_log(tmp_path, step)
    now = time.time()
    monkeypatch.setattr(time, "time", lambda: now + step)
    catalog = Home(tmp_path).catalog()
    assert catalog.get("key")
    assert catalog.renew(lease)


def boot_another(monkeypatch, *, seconds_ago):
    """A kernel with our host name, which is this machine after a reboot, or else its namesake."""
    monkeypatch.setattr("graphquilt.storage.catalog.folder_catalog.boot_id", lambda: "another")
    monkeypatch.setattr(time, "clock_gettime", lambda _: seconds_ago)


def test_a_lease_does_not_outlive_a_reboot(leased, tmp_path, monkeypatch):
    _, lease = leased
    age_the_log(tmp_path, 3)
    boot_another(monkeypatch, seconds_ago=2)
    catalog = Home(tmp_path).catalog()
    assert catalog.get("key") is None
    assert not catalog.renew(lease)


def test_another_machine_with_our_host_name_ends_no_lease(leased, tmp_path, monkeypatch):
    _, lease = leased
    age_the_log(tmp_path, 120)
    boot_another(monkeypatch, seconds_ago=500)
    assert Home(tmp_path).catalog().renew(lease)


def test_a_lease_that_ran_out_during_a_reboot_is_not_waited_for(leased, tmp_path, monkeypatch):
    _, lease = leased
    age_the_log(tmp_path, 700)
    monkeypatch.setattr("graphquilt.storage.catalog.folder_catalog.boot_id", lambda: "another")
    catalog = Home(tmp_path).catalog()
    assert catalog.get("key") is None
    assert not catalog.renew(lease)


def test_where_each_machine_stamps_its_own_files_a_lease_is_timed_on_one_machine(
    leased, tmp_path, monkeypatch
):
    age_the_log(tmp_path, 86_400)
    monkeypatch.setattr("graphquilt.storage.catalog.folder_catalog.boot_id", lambda: "another")
    monkeypatch.setattr("socket.gethostname", lambda: "a day ahead")
    assert Home(tmp_path).catalog().commit(expect={}, put={"other": b"1"})
    assert Home(tmp_path).catalog().get("key")
    real = time.monotonic
    monkeypatch.setattr(time, "monotonic", lambda: real() + 601)
    assert Home(tmp_path).catalog().get("key") is None


def test_a_machine_whose_clock_is_ahead_leaves_a_blob_that_is_being_written(tmp_path, monkeypatch):
    blobs = Home(tmp_path).blobs()
    blobs.put_sections("run-1", [b"1"])
    (draft := tmp_path / "blobs/.incoming/draft").touch()
    now = time.time()
    monkeypatch.setattr(time, "time", lambda: now + 7 * 86_400)
    blobs.sweep("run-1")
    assert draft.exists()


def test_the_first_writer_of_a_blob_takes_no_lock_that_it_could_be_paused_with(tmp_path, monkeypatch):
    monkeypatch.setattr("fcntl.flock", Mock(side_effect=AssertionError))
    Home(tmp_path).blobs().put_sections("run-1", [b"1"])


def test_a_lease_of_a_machine_that_is_gone_ends_whatever_the_files_times(tmp_path):
    holder = Home(tmp_path).catalog()
    holder.commit(expect={}, put={"key": b"1"}, lease=holder.grant(1))
    age_the_log(tmp_path, -7200)
    catalog = Home(tmp_path).catalog()
    eventually(lambda: catalog.get("key") is None)


def test_a_process_that_is_paused_anywhere_in_a_commit_keeps_nobody_out(tmp_path):
    """It stops once at each place. Otherwise it would spend every pause on reading what the other wrote."""
    Home(tmp_path).catalog().close()
    writes = "import sys; from graphquilt.home import Home; Home(sys.argv[1]).catalog().grant(600)"
    with subprocess.Popen([sys.executable, "-c", STOPS_IN_EVERY_CALL, tmp_path]) as paused:
        try:
            pauses = 0
            while (
                os.waitid(os.P_PID, paused.pid, os.WEXITED | os.WSTOPPED | os.WNOWAIT).si_code
                == os.CLD_STOPPED
            ):
                pauses += 1
                subprocess.run([sys.executable, "-c", writes, tmp_path], check=True, timeout=50)
                paused.send_signal(signal.SIGCONT)
            assert paused.wait() == 0
        finally:
            paused.kill()
    assert pauses > 3 and Home(tmp_path).catalog().get("paused")


def test_a_home_whose_mount_has_gone_is_waited_for_and_not_begun_again(tmp_path):
    home = Home(tmp_path / "home")
    catalog = home.catalog()
    catalog.commit(expect={}, put={"key": b"1"})
    home.path.rename(tmp_path / "away")
    for call in (home.catalog, lambda: catalog.get("key"), lambda: catalog.grant(5)):
        with pytest.raises(UnavailableError):
            call()
    assert not home.path.exists()
    (tmp_path / "away").rename(home.path)
    assert catalog.get("key")


def test_a_file_system_without_links_can_hold_a_catalog(tmp_path, monkeypatch):
    def refuse(*_):
        raise OSError(errno.EPERM, "no links")

    monkeypatch.setattr(os, "link", refuse)
    one, other = Home(tmp_path).catalog(), Home(tmp_path).catalog()
    assert one.commit(expect={"key": 0}, put={"key": b"1"})
    assert other.commit(expect={"key": 0}, put={"key": b"2"}) is None


def test_a_commit_and_the_parent_of_a_new_home_are_synced(tmp_path, monkeypatch):
    synced = []
    monkeypatch.setattr(os, "fsync", lambda descriptor: synced.append(os.fstat(descriptor).st_ino))
    catalog = Home(tmp_path / "new" / "home").catalog()
    assert {path.stat().st_ino for path in (tmp_path, tmp_path / "new", tmp_path / "new/home")} <= set(synced)
    synced.clear()
    commit = tmp_path / f"new/home/catalog/{catalog.commit(expect={}, put={'key': b'1'}):012}"
    assert synced[:2] == [commit.stat().st_ino, commit.parent.stat().st_ino]


def test_a_home_that_was_copied_away_and_back_is_still_the_same(leased, tmp_path):
    catalog, lease = leased
    (tmp_path / "catalog").rename(tmp_path / "copy")
    shutil.copytree(tmp_path / "copy", tmp_path / "catalog")
    assert catalog.renew(lease)


def test_a_reader_paused_within_a_listing_does_not_believe_a_commit_made_again(tmp_path, monkeypatch):
    monkeypatch.setattr(log_catalog, "COMMITS_PER_CHECKPOINT", 4)
    writer = Home(tmp_path).catalog()
    writer.commit(expect={}, put={"key": b"1"})
    reader = Home(tmp_path).catalog()
    late = Commit(put={"key": b"never committed"}, parent=writer._state.nonce, log=writer._state.log)
    contested = tmp_path / path_of(writer.commit(expect={}, put={"key": b"2"}))
    stat = Path.stat

    def pause(path, **options):
        if path == contested:
            monkeypatch.setattr(Path, "stat", stat)
            for _ in range(12):
                writer.commit(expect={}, put={"key": b"3"})
                writer.close()
            assert not contested.exists()
            contested.write_bytes(late.encode())  # A writer that was paused too finds the name free.
        return stat(path, **options)

    names = folder_files._names
    monkeypatch.setattr(folder_files, "_names", lambda *given: dict.fromkeys(sorted(names(*given))).keys())
    monkeypatch.setattr(Path, "stat", pause)
    assert reader.get("key").value == b"3"


def test_a_write_to_a_full_disk_leaves_the_next_command_some_ballast_to_give_up(
    leased, tmp_path, monkeypatch
):
    def size():
        return sum(file.stat().st_size for file in (tmp_path / "catalog").iterdir())

    catalog, lease = leased
    monkeypatch.setattr(folder_files, "_write", Mock(side_effect=OSError(errno.ENOSPC, "full")))
    for _ in range(3):  # Whatever fills the disk takes all that is freed.
        with pytest.raises(UnavailableError):
            catalog.renew(lease)
    before = size()
    monkeypatch.setattr(shutil, "disk_usage", lambda _: Mock(free=0))
    Home(tmp_path).catalog()
    assert before - size() >= 1 << 19


@pytest.mark.parametrize(("home_mode", "umask"), [(0o1777, 0o022), (0o755, 0o077), (0o777, 0)])
def test_the_catalog_is_as_private_as_the_umask_says(tmp_path, home_mode, umask):
    tmp_path.chmod(home_mode)
    usual = os.umask(umask)
    try:
        revision = Home(tmp_path).catalog().grant(5)
    finally:
        os.umask(usual)
    assert (tmp_path / "catalog").stat().st_mode & 0o777 == 0o777 & ~umask
    assert (tmp_path / path_of(revision)).stat().st_mode & 0o777 == 0o666 & ~umask
