"""A cluster whose stores have real mounts. `test_volumes` runs this in namespaces of its own."""

import subprocess
import sys
from contextlib import closing
from pathlib import Path

import pytest

from graphquilt.errors import UnavailableError
from tests.local_cluster import LocalCluster, eventually


def main(path: Path) -> None:
    cluster = LocalCluster(path / "home", workers=1, stores=2)
    stores = cluster.names("store")

    def mount(disks: str) -> None:
        for name in stores:
            (disk := path / disks / name).mkdir(parents=True, exist_ok=True)
            cluster.home.data_dir(name).mkdir(parents=True, exist_ok=True)
            if not disk.is_mount():
                subprocess.run(["mount", "-t", "tmpfs", "tmpfs", disk], check=True)
            subprocess.run(["mount", "--bind", disk, cluster.home.data_dir(name)], check=True)

    def unmount() -> None:
        subprocess.run(["umount", "--lazy", *map(cluster.home.data_dir, stores)], check=True)

    def is_waiting(name: str) -> bool:
        report = cluster.report(name)
        return report is not None and "volume" in report.waiting.get("store", "")

    mount("first")
    cluster.up()
    with closing(cluster.home.blobs()) as blobs:
        ref = blobs.put_sections("run", [b"precious"])
        unmount()
        with pytest.raises(UnavailableError, match="its volume"):
            blobs.put_sections("run", [b"the volumes would hide this"])

    cluster.kill(*stores)
    for note in cluster.home.path.glob("locks/store-*"):  # As in a container that gets a new home.
        note.unlink()
    cluster.start(*stores)
    eventually(lambda: all(map(is_waiting, stores)))
    with closing(cluster.home.blobs()) as blobs:
        assert blobs.surely_lost([ref], overdue=True) == []
        with pytest.raises(UnavailableError, match="its volume"):
            blobs.put_sections("run", [b"the volumes would hide this"])
    mount("first")
    cluster.wait_until_ready(*stores)
    with closing(cluster.home.blobs()) as blobs:
        assert blobs.audit([ref], deep=True) == [2]

    cluster.kill(*stores)
    unmount()
    mount("replaced")
    cluster.start(*stores)
    cluster.wait_until_ready(*stores)
    with closing(cluster.home.blobs()) as blobs:
        eventually(lambda: blobs.gone([ref], overdue=False) == [ref])
        assert blobs.surely_lost([ref], overdue=True) == [], "disks that never had it prove nothing"
        blobs.put_sections("run", [b"the new disks take this"])


if __name__ == "__main__":
    main(Path(sys.argv[1]))
