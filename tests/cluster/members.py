"""Layouts of the catalog's members, and ways to ask a single one. The first three are A, B and C in each."""

import shutil
from collections.abc import Callable, Iterator
from contextlib import closing, contextmanager, suppress
from pathlib import Path

import psutil
import pytest

from graphquilt.cluster import local, processes, reports
from graphquilt.cluster.membership.etcd import Admin, Identity
from graphquilt.cluster.membership.member_disk import MemberDisk
from graphquilt.errors import UnavailableError
from graphquilt.home import Home, Port
from graphquilt.home.setup import create_cluster
from graphquilt.storage.catalog.etcd import EtcdCatalog
from tests.local_cluster import LocalCluster, eventually

A, B, C, D = (f"catalog-{number}" for number in range(4))
MEMBERS = A, B, C, D
THREE = A, B, C


class _OfMembers(LocalCluster):
    def wait_until_ready(self, *names: str) -> None:
        """A member's coordinator and worker are there only because a cluster must have them."""

        def is_ready(name: str) -> bool:
            idle = {"coordinator", "worker"} if name in MEMBERS else set()
            return bool(report := self.report(name)) and report.waiting.keys() <= idle

        eventually(lambda: all(map(is_ready, names)))


@contextmanager
def running(
    path: Path, size: int, *, has_stores: bool, host_of_a: str = local.LOOPBACK
) -> Iterator[LocalCluster]:
    """The members, and any stores that are apart from them. Without those, they are their only witnesses.

    Three of them are then the whole cluster.
    """
    roles = {
        f"catalog-{number}": ["catalog"] if has_stores else ["catalog", "store"] for number in range(size)
    }
    roles |= {f"store-{number}": ["store"] for number in range(3 * has_stores)}
    if size == 3 and not has_stores:
        roles[C] += ["coordinator", "worker"]
    else:
        roles |= {"coordinator-0": ["coordinator", "worker"]}
    nodes = [
        {"name": name, "roles": its, "host": local.LOOPBACK, "listen": local.LOOPBACK, "port": port}
        for (name, its), port in zip(roles.items(), local.take_base_ports(len(roles)), strict=True)
    ]
    nodes[0]["host"] = host_of_a
    create_cluster(Home(path), nodes)
    cluster = _OfMembers(path, workers=0, stores=0)
    try:
        yield cluster
    finally:
        cluster.down()
        shutil.rmtree(path / "nodes", ignore_errors=True)


def start_all(cluster: LocalCluster) -> LocalCluster:
    cluster.start(*machines(cluster))
    cluster.wait_until_ready(*cluster.names("catalog"))
    eventually(lambda: all(map(cluster.report, machines(cluster))))
    return cluster


def layout(size: int, *, has_stores: bool) -> Callable:
    def started(tmp_path: Path) -> Iterator[LocalCluster]:
        with running(tmp_path / "cluster", size, has_stores=has_stores) as cluster:
            yield start_all(cluster)

    return pytest.fixture(started)


members = layout(4, has_stores=True)
three_with_stores = layout(3, has_stores=True)
three = layout(3, has_stores=False)
four = layout(4, has_stores=False)


def machines(cluster: LocalCluster) -> list[str]:
    return list(dict.fromkeys(cluster.names("catalog") + cluster.names("store")))


def disk_of(cluster: LocalCluster, name: str) -> MemberDisk:
    return MemberDisk(cluster.home.data_dir(name) / "catalog", cluster.description.node(name).address)


def slot_of(cluster: LocalCluster, name: str) -> Path:
    disk = disk_of(cluster, name)
    return disk.folder / disk.slot()


def copy_volume(source: Path, target: Path, address: str) -> None:
    """A node's whole folder. As on a block device, its seal stays sound."""
    shutil.rmtree(target, ignore_errors=True)
    shutil.copytree(source, target)
    disk = MemberDisk(target / "catalog", address)
    if own := disk.own_mark():
        disk.seal(disk.slot(), own)


def take_snapshot(cluster: LocalCluster, name: str, label: str = "snapshot") -> None:
    """Of a machine that is paused or stopped."""
    address = cluster.description.node(name).address
    copy_volume(cluster.home.data_dir(name), cluster.home.path / "nodes" / f"{label}-of-{name}", address)


def roll_back(cluster: LocalCluster, name: str, label: str = "snapshot") -> None:
    address = cluster.description.node(name).address
    copy_volume(cluster.home.path / "nodes" / f"{label}-of-{name}", cluster.home.data_dir(name), address)


def etcd_of(cluster: LocalCluster, name: str) -> list[psutil.Process]:
    return [child for child in psutil.Process(cluster.pgid(name)).children() if child.name() == "etcd"]


def await_reason(cluster: LocalCluster, name: str, words: str) -> None:
    eventually(lambda: (report := cluster.report(name)) and words in report.waiting.get("catalog", ""))


def connect(cluster: LocalCluster, name: str, patience: float = 60) -> closing[EtcdCatalog]:
    """It believes whatever this one member answers."""
    url = cluster.description.node(name).url(Port.SUPERVISOR)
    tls = cluster.home.credentials.client_context()
    return closing(EtcdCatalog([url], tls, patience=patience, confirms=True))


def write(cluster: LocalCluster, key: str, through: str) -> None:
    def acknowledged() -> bool:
        with connect(cluster, through) as catalog, suppress(UnavailableError):
            return catalog.commit(expect={}, put={f"test/{key}": b"x"}) is not None
        return False

    eventually(acknowledged)


def keys(cluster: LocalCluster, through: str, patience: float = 60) -> set[str]:
    with connect(cluster, through, patience=patience) as catalog:
        return {key.removeprefix("test/") for key in catalog.scan("test/")}


def answer(cluster: LocalCluster) -> set[str] | None:
    """The keys that a real client is given, if it gets an answer."""
    with closing(cluster.home.catalog()) as catalog, suppress(UnavailableError):
        return {key.removeprefix("test/") for key in catalog.scan("test/")}
    return None


@contextmanager
def admin(cluster: LocalCluster, name: str) -> Iterator[Admin]:
    with reports.client(cluster.home, 60) as http:
        yield Admin(http, cluster.description.node(name))


def identities(cluster: LocalCluster, through: str) -> list[Identity]:
    with admin(cluster, through) as etcd:
        etcd.confirm()
        return etcd.identities()


def identity_of(cluster: LocalCluster, name: str) -> Identity:
    (its,) = (identity for identity in identities(cluster, name) if identity.node == name)
    return its


def leader_of(cluster: LocalCluster) -> str:
    while True:
        for name in cluster.names("catalog"):
            with admin(cluster, name) as etcd, suppress(UnavailableError):
                if etcd.status().is_leader:
                    return name


def make_leader(cluster: LocalCluster, name: str) -> None:
    while (leader := leader_of(cluster)) != name:
        with admin(cluster, leader) as etcd, suppress(UnavailableError):
            etcd.hand_over(identity_of(cluster, name))


def lengthen_log(cluster: LocalCluster, through: str, entries: int) -> None:
    with admin(cluster, through) as etcd:
        for _ in range(entries):
            etcd.probe()


def assert_whole(cluster: LocalCluster, written: set[str]) -> None:
    names = cluster.names("catalog")
    cluster.wait_until_ready(*names)
    assert [keys(cluster, name) for name in names] == [written] * len(names)
    listed = sorted((identity.node, identity.is_learner) for identity in identities(cluster, A))
    assert listed == [(name, False) for name in names]


def crash_during_rejoin(cluster: LocalCluster, name: str, step: str, tmp_path: Path) -> None:
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("GRAPHQUILT_CRASH_AT", step)
        patch.setenv("GRAPHQUILT_CRASH_ONCE", str(tmp_path / step))
        cluster.start(name)
    eventually(lambda: (tmp_path / step).exists() and not processes.supervisor_pid(cluster.home, name))
