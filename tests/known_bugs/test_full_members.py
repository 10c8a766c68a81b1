"""Open bugs of a catalog member whose disk is full."""

import os
import shutil
import signal
import subprocess
import sys
from pathlib import Path

import psutil
import pytest

from tests import namespaces
from tests.cluster.members import A, B, disk_of, etcd_of, make_leader, running, start_all, write
from tests.known_bugs.expected import open_bug, where_it_shows
from tests.local_cluster import LocalCluster, eventually

GAVE_UP_ITS_DISK = 7


def keeps_its_disk_if_room_comes_just_after_the_crash(cluster: LocalCluster, folder: Path) -> bool:
    write(start_all(cluster), "first", through=B)
    make_leader(cluster, B)
    slot = disk_of(cluster, A).slot()
    with (filler := folder / "filler").open("wb") as file:
        os.posix_fallocate(file.fileno(), 0, shutil.disk_usage(folder).free - (8 << 20))
    (etcd,) = etcd_of(cluster, A)
    (member := etcd.parent()).suspend()
    etcd.send_signal(signal.SIGQUIT)  # It exits with 2, as when it finds no room.
    eventually(lambda: etcd.status() == psutil.STATUS_ZOMBIE)
    filler.unlink()
    member.resume()
    eventually(lambda: set(etcd_of(cluster, A)) - {etcd})
    return (disk_of(cluster, A).state(), disk_of(cluster, A).slot()) == ("sound", slot)


@open_bug("rc1")
def test_a_member_keeps_its_vote_though_its_full_disk_has_room_for_a_moment(tmp_path):
    if reason := namespaces.what_is_missing(["mount"]):
        pytest.skip(reason)
    on_loopback = ["sh", "-ec", 'ip link set lo up; "$@"', "sh"]
    command = [*namespaces.UNSHARE, *on_loopback, sys.executable, "-m", "tests.known_bugs.test_full_members"]
    code = subprocess.run([*command, tmp_path], cwd=Path(__file__).parents[2], check=False).returncode
    assert code in (0, GAVE_UP_ITS_DISK)
    with where_it_shows():
        assert code == 0


if __name__ == "__main__":
    with running(Path(sys.argv[1], "cluster"), 4, has_stores=True) as four:
        (point := four.home.data_dir(A)).mkdir(parents=True)
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=300m", "tmpfs", point], check=True)
        has_kept_it = keeps_its_disk_if_room_comes_just_after_the_crash(four, point)
    sys.exit(0 if has_kept_it else GAVE_UP_ITS_DISK)
