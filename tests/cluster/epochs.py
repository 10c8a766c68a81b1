"""Scenes for the tests of copies and restores. They use the catalog as a client does, whatever its size."""

import re
import shutil
from collections.abc import Iterator
from contextlib import closing, contextmanager, suppress
from pathlib import Path

import pytest

from graphquilt.cluster import restore
from graphquilt.cluster.backup import Backup
from graphquilt.errors import UnavailableError
from graphquilt.home import Home
from graphquilt.runs.patience import patiently
from graphquilt.storage.catalog.ownership import Epoch
from tests.local_cluster import LocalCluster, eventually


@pytest.fixture
def catalog(idle_cluster: LocalCluster) -> LocalCluster:
    """The members and the stores, with one commit."""
    idle_cluster.start(*idle_cluster.names("catalog"), *idle_cluster.names("store"))
    idle_cluster.wait_until_ready(*idle_cluster.names("catalog"), *idle_cluster.names("store"))
    commit(idle_cluster, "early")
    return idle_cluster


def commit(cluster: LocalCluster, name: str) -> None:
    with closing(cluster.home.catalog()) as client:
        assert patiently(lambda: client.commit(expect={}, put={f"runs/{name}": b"{}"}), 120)


def commits(cluster: LocalCluster, seconds: float = 120) -> set[str]:
    with closing(cluster.home.catalog()) as client:
        return {key.removeprefix("runs/") for key in patiently(lambda: client.scan("runs/"), seconds)}


def answers_nothing(cluster: LocalCluster) -> bool:
    with closing(cluster.home.catalog()) as client, suppress(UnavailableError):
        client.scan("runs/")
        return False
    return True


def assert_whole(cluster: LocalCluster, expected: set[str]) -> None:
    members = cluster.names("catalog")
    cluster.wait_until_ready(*members)
    assert commits(cluster) == expected
    eventually(
        lambda: all((each := cluster.report(name)) and each.catalog_voters == members for name in members)
    )


def start(cluster: LocalCluster, *names: str) -> None:
    """Until their supervisors answer, since a restore goes on without those that do not."""
    cluster.start(*names)
    eventually(lambda: all(map(cluster.report, names)))


def await_reason(cluster: LocalCluster, name: str, words: str) -> None:
    eventually(lambda: (report := cluster.report(name)) and words in report.waiting.get("catalog", ""))


def folder_of(cluster: LocalCluster, name: str) -> Path:
    return cluster.home.data_dir(name) / "catalog"


def put_back(cluster: LocalCluster, name: str, folder: Path) -> None:
    shutil.rmtree(folder_of(cluster, name), ignore_errors=True)
    folder.rename(folder_of(cluster, name))


def kept_by(cluster: LocalCluster, name: str) -> set[str]:
    """The commits in the folders that this member has set aside."""
    eventually(lambda: (report := cluster.report(name)) and report.catalog_set_aside)
    node = cluster.description.node(name)
    found = (
        Backup.of_folder(cluster.home, node, Path(each)) for each in cluster.report(name).catalog_set_aside
    )
    return {key.decode().removeprefix("runs/") for backup in found for key in backup.values("runs/")}


def go_on(cluster: LocalCluster, source: Path | None = None) -> Epoch:
    return restore.restore(cluster.home, source, accept_loss=True)


def describe(cluster: LocalCluster, addresses: dict[str, tuple[str, int]]) -> None:
    file = cluster.home.description_file
    entries = file.read_text().split("[[nodes]]")
    for name, (host, port) in addresses.items():
        (place,) = (place for place, entry in enumerate(entries) if f'name = "{name}"' in entry)
        entry = re.sub(r"(host|listen) = .*", rf'\1 = "{host}"', entries[place])
        entries[place] = re.sub(r"port = .*", f"port = {port}", entry)
    file.write_text("[[nodes]]".join(entries))
    cluster.home = Home(cluster.home.path)
    cluster.description = cluster.home.require_cluster()


def move(cluster: LocalCluster, *names: str) -> None:
    describe(cluster, {name: ("127.0.4.1", cluster.description.node(name).port) for name in names})


@contextmanager
def copy_of(cluster: LocalCluster, names: list[str], path: Path) -> Iterator[LocalCluster]:
    """With the same credentials and these members' disks, at other addresses. Only its stores are started."""
    copy = LocalCluster(path)
    copy.home.founding_token.unlink()
    shutil.copytree(cluster.home.credentials.folder, copy.home.credentials.folder, dirs_exist_ok=True)
    for name in names:
        shutil.copytree(cluster.home.data_dir(name), copy.home.data_dir(name))
    try:
        start(copy, *copy.names("store"))
        yield copy
    finally:
        copy.down()
        shutil.rmtree(path)
