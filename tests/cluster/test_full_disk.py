"""A catalog member whose etcd ends while its disk is full."""

import os
import shutil
import signal
import subprocess
import sys
from collections.abc import Callable
from pathlib import Path

import psutil
import pytest

from tests import namespaces
from tests.cluster.members import (
    A,
    B,
    assert_whole,
    disk_of,
    etcd_of,
    identity_of,
    make_leader,
    running,
    start_all,
    write,
)
from tests.local_cluster import LocalCluster, eventually


def crash_on_a_full_disk(cluster: LocalCluster, folder: Path) -> None:
    write(start_all(cluster), "first", through=B)
    make_leader(cluster, B)  # With no leader to join, it would just start again.
    identity = identity_of(cluster, A)
    with (filler := folder / "filler").open("wb") as file:
        os.posix_fallocate(file.fileno(), 0, shutil.disk_usage(folder).free - (8 << 20))
    (etcd,) = etcd_of(cluster, A)
    etcd.send_signal(signal.SIGQUIT)  # It exits with 2, as when it finds no room.
    eventually(lambda: set(etcd_of(cluster, A)) - {etcd} or disk_of(cluster, A).state() != "sound")
    assert disk_of(cluster, A).state() == "sound"
    filler.unlink()
    assert_whole(cluster, {"first"})
    assert identity_of(cluster, A) == identity


def find_room_just_after_the_crash(cluster: LocalCluster, folder: Path) -> None:
    write(start_all(cluster), "first", through=B)
    make_leader(cluster, B)
    slot, identity = disk_of(cluster, A).slot(), identity_of(cluster, A)
    with (filler := folder / "filler").open("wb") as file:
        os.posix_fallocate(file.fileno(), 0, shutil.disk_usage(folder).free - (8 << 20))
    (etcd,) = etcd_of(cluster, A)
    (member := etcd.parent()).suspend()
    etcd.send_signal(signal.SIGQUIT)
    eventually(lambda: etcd.status() == psutil.STATUS_ZOMBIE)
    filler.unlink()
    member.resume()
    eventually(lambda: set(etcd_of(cluster, A)) - {etcd})
    assert (disk_of(cluster, A).state(), disk_of(cluster, A).slot()) == ("sound", slot)
    assert_whole(cluster, {"first"})
    assert identity_of(cluster, A) == identity

    (etcd,) = etcd_of(cluster, A)
    etcd.send_signal(signal.SIGQUIT)  # Now it is taken for damage.
    eventually(lambda: disk_of(cluster, A).slot() not in (slot, None))


def play(scene: Callable[[LocalCluster, Path], None], tmp_path: Path) -> None:
    if reason := namespaces.what_is_missing(["mount"]):
        pytest.skip(reason)
    on_loopback = ["sh", "-ec", 'ip link set lo up; "$@"', "sh"]
    command = [*namespaces.UNSHARE, *on_loopback, sys.executable, "-m", "tests.cluster.test_full_disk"]
    assert subprocess.run([*command, tmp_path, scene.__name__], cwd=Path(__file__).parents[2]).returncode == 0


def test_a_member_keeps_its_vote_while_its_disk_has_no_room_for_a_new_copy(tmp_path: Path) -> None:
    play(crash_on_a_full_disk, tmp_path)


def test_a_member_keeps_its_vote_though_its_full_disk_has_room_for_a_moment(tmp_path: Path) -> None:
    play(find_room_just_after_the_crash, tmp_path)


if __name__ == "__main__":
    with running(Path(sys.argv[1], "cluster"), 4, has_stores=True) as four:
        (point := four.home.data_dir(A)).mkdir(parents=True)
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=300m", "tmpfs", point], check=True)
        globals()[sys.argv[2]](four, point)
