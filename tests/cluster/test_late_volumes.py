"""A catalog member whose volume is mounted after its node has started."""

import subprocess
import sys
from contextlib import closing
from pathlib import Path

import pytest

from graphquilt.cli.cluster import write_off
from graphquilt.runs.patience import patiently
from tests import namespaces
from tests.cluster.members import A, B, assert_whole, await_reason, running, start_all, write
from tests.local_cluster import eventually


def mount(volume, point):
    subprocess.run(["mount", "--bind", volume, point], check=True)


def boots_without_its_volume(cluster, volume, point):
    mount(volume, point)
    write(start_all(cluster), "first", through=B)
    with closing(cluster.home.catalog()) as catalog:
        eventually(lambda: patiently(lambda: catalog.scan("mounts/")))
    cluster.kill(A)
    subprocess.run(["umount", "--lazy", point], check=True)
    cluster.start(A)
    await_reason(cluster, A, "its volume")
    assert not list(point.rglob("*.wal"))


def it_waits_for_the_volume_that_it_had(cluster, volume, point):
    boots_without_its_volume(cluster, volume, point)
    mount(volume, point)
    assert_whole(cluster, {"first"})


def it_does_without_one_that_is_written_off(cluster, volume, point):
    boots_without_its_volume(cluster, volume, point)
    patiently(lambda: write_off([A], cluster.home), 120)
    assert_whole(cluster, {"first"})


def it_leaves_a_folder_that_a_mount_hides(cluster, volume, point):
    boots_without_its_volume(cluster, volume, point)
    patiently(lambda: write_off([A], cluster.home), 120)
    cluster.wait_until_ready(A)
    mount(volume, point)
    write(cluster, "second", through=B)
    eventually(lambda: any(b"test/second" in log.read_bytes() for log in volume.rglob("wal/*.wal")))
    assert_whole(cluster, {"first", "second"})


@pytest.mark.parametrize(
    "scene",
    [
        it_waits_for_the_volume_that_it_had,
        it_does_without_one_that_is_written_off,
        it_leaves_a_folder_that_a_mount_hides,
    ],
)
def test_a_member_never_runs_beneath_its_volume(scene, tmp_path):
    if reason := namespaces.what_is_missing(["mount"]):
        pytest.skip(reason)
    on_loopback = ["sh", "-ec", 'ip link set lo up; "$@"', "sh"]
    command = [*namespaces.UNSHARE, *on_loopback, sys.executable, "-m", "tests.cluster.test_late_volumes"]

    played = subprocess.run([*command, scene.__name__, tmp_path], cwd=Path(__file__).parents[2])

    assert played.returncode == 0


if __name__ == "__main__":
    folder = Path(sys.argv[2])
    (own_disk := folder / "volume").mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "tmpfs", own_disk], check=True)
    with running(folder / "cluster", 4, has_stores=True) as four:
        four.home.data_dir(A).mkdir(parents=True)
        globals()[sys.argv[1]](four, own_disk, four.home.data_dir(A))
