"""A store whose volume is not mounted, and one whose disk was replaced."""

import json
import subprocess
import sys
from pathlib import Path

import pytest

from graphquilt.errors import UnavailableError
from graphquilt.storage import volume
from graphquilt.storage.blobs.disk import Disk
from graphquilt.storage.catalog import disk_list
from graphquilt.storage.catalog.disk_list import OwnDisk
from graphquilt.storage.catalog.folder_catalog import FolderCatalog
from graphquilt.storage.durable import write_checked
from graphquilt.storage.volume import Volume
from tests import namespaces

DIGEST = "0" * 64


class Machine:
    """Its data folder lies below a mount point that has a space in its name."""

    def __init__(self, path: Path) -> None:
        self.point = path / "big disk"
        self.escaped = str(self.point).replace(" ", "\\040")
        self.folder = self.point / "data" / "store"
        self.volume = Volume(self.folder, path / "note")
        self.catalog = FolderCatalog(path)
        self.catalog.prepare()
        self.unmount()

    def start(self, folder: Path | None = None) -> str | None:
        """Start its store, and return what that waits for."""
        volume = Volume(folder) if folder else self.volume
        volume.folder.mkdir(parents=True, exist_ok=True)
        try:
            OwnDisk("store", volume, self.catalog).require_listed()
        except UnavailableError as error:
            return str(error)
        return None

    def unmount(self) -> None:
        volume.MOUNTS.write_text("1 0 8:1 / / rw - ext4 /dev/sda1 rw\n2 1 0:5 / /proc rw - proc proc rw\n")

    def mount(self, device: str = "8:16", source: str = "/") -> None:
        self.unmount()
        with volume.MOUNTS.open("a") as mounts:
            mounts.write(f"3 1 {device} {source} {self.escaped} rw - xfs /dev/sdb rw\n")


@pytest.fixture
def machine(tmp_path, monkeypatch) -> Machine:
    for name in ("MOUNTS", "FSTAB", "MACHINE_ID"):
        monkeypatch.setattr(volume, name, tmp_path / name)
    return Machine(tmp_path)


def test_the_volume_that_a_store_was_on_is_awaited_until_any_disk_is_mounted_there(machine):
    machine.mount()
    machine.start()
    machine.unmount()
    assert str(machine.point) in machine.start()
    machine.mount(device="8:32")
    assert machine.start() is None


@pytest.mark.parametrize("change", ["another machine", "another folder", "written off"])
def test_a_store_that_has_moved_awaits_nothing(machine, tmp_path, change):
    machine.mount()
    machine.start()
    machine.unmount()
    if change == "another machine":
        volume.MACHINE_ID.write_text("new")
    elif change == "written off":
        disk_list.write_off(machine.catalog, "store")
    folder = tmp_path / "elsewhere" if change == "another folder" else machine.folder
    assert machine.start(folder) is None


def test_the_volume_that_version_0_4_noted_is_awaited_at_the_first_start(machine, tmp_path):
    write_checked(tmp_path / "note", json.dumps(["", str(machine.point), "/"]))
    assert str(machine.point) in machine.start()
    machine.mount()
    assert machine.start() is None


def test_a_folder_that_systemd_binds_onto_itself_is_no_volume(machine):
    machine.mount(device="8:1", source=machine.escaped)
    machine.start()
    machine.unmount()
    assert machine.start() is None


@pytest.mark.parametrize(
    ("before", "now", "is_awaited"),
    [
        ("/", "/mnt/disk", True),
        ("/gq", "/mnt/disk/gq", True),
        ("/volumes/a/_data", "/volumes/b/_data", False),
    ],
)
def test_a_container_that_is_given_a_bare_mount_point_waits(machine, before, now, is_awaited):
    machine.mount(source=before)
    machine.start()
    machine.mount(device="9:1", source=now)
    assert bool(machine.start()) == is_awaited


@pytest.mark.parametrize(
    ("line", "is_awaited"),
    [
        ("/dev/sdb {} xfs defaults,nofail 0 2", True),
        ("/dev/sdb {}/ xfs defaults", True),
        (" # /dev/sdb {} xfs defaults 0 2", False),
        ("/dev/sdb {} xfs noauto 0 0", False),
        ("/dev/sdb {}2 xfs defaults 0 2", False),
    ],
)
def test_a_volume_that_fstab_names_is_awaited_with_no_note(machine, line, is_awaited):
    volume.FSTAB.write_text(f"/dev/sda2 none swap sw 0 0\n\n{line.format(machine.escaped)}\n")
    assert bool(machine.start()) == is_awaited
    machine.mount()
    assert machine.start() is None


def test_a_store_that_has_always_done_without_a_volume_of_fstabs_goes_on(machine):
    """A cloud image may name a disk that this kind of machine never has."""
    disk = Disk(machine.folder, volume=machine.volume)
    Disk(machine.folder).write("run", DIGEST, [memoryview(b"from before the upgrade")])
    volume.FSTAB.write_text(f"/dev/sdb {machine.escaped} auto defaults,nofail,comment=cloudconfig 0 2\n")
    assert machine.start() is None
    disk.write("next", DIGEST, [memoryview(b"a")])


def test_neither_scratch_nor_a_stamp_nor_a_refused_copy_makes_a_bare_mount_point_pass(machine):
    volume.FSTAB.write_text(f"/dev/sdb {machine.escaped} xfs defaults,nofail 0 2\n")
    disk = Disk(machine.folder, volume=machine.volume)
    disk.stamp.claim("catalog")
    disk.write("run.scratch", DIGEST, [memoryview(b"a")])
    with disk.locked(DIGEST), pytest.raises(OSError, match="does not list"):
        disk.write("run", DIGEST, [memoryview(b"a")])
    assert machine.start()


def test_old_copies_under_a_mount_point_do_not_pass_for_the_volume_that_was_noted(machine):
    machine.start()
    Disk(machine.folder).write("run", DIGEST, [memoryview(b"from before the volume was added")])
    machine.mount()
    machine.start()
    machine.unmount()
    assert machine.start()


@pytest.mark.parametrize("name", ["FSTAB", "MACHINE_ID", "note"])
def test_evidence_that_cannot_be_read_keeps_no_store_out(machine, tmp_path, name):
    """Docker makes a folder where a file that it is told to bind is missing."""
    machine.mount()
    machine.start()
    (tmp_path / name).unlink(missing_ok=True)
    (tmp_path / name).mkdir()
    assert machine.start() is None
    Disk(machine.folder, volume=machine.volume).write("run", DIGEST, [memoryview(b"a")])


def test_only_scratch_is_written_to_a_bare_mount_point(machine):
    machine.mount()
    machine.start()
    disk = Disk(machine.folder, volume=machine.volume)
    machine.unmount()
    disk.write("run.scratch", DIGEST, [memoryview(b"a")])
    with pytest.raises(OSError, match="does not list"):
        disk.write("run", DIGEST, [memoryview(b"a")])
    assert not list(machine.folder.glob("run/*"))


def test_stores_that_start_before_their_volumes_are_mounted_have_lost_nothing(tmp_path):
    if reason := namespaces.what_is_missing(["mount"]):
        pytest.skip(reason)
    if not namespaces.is_allowed("mount -t tmpfs tmpfs /mnt"):
        pytest.skip("needs the right to mount")
    script = 'ip link set lo up && exec "$0" -m tests.storage.late_volumes "$1"'
    command = [*namespaces.UNSHARE, "sh", "-c", script, sys.executable, tmp_path]
    done = subprocess.run(
        command,
        env=namespaces.environment(tmp_path),
        cwd=Path(__file__).parents[2],
        capture_output=True,
        text=True,
    )
    assert done.returncode == 0, done.stderr[-3000:]
