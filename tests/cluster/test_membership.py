"""A catalog member that returns with an empty, corrupt or old disk, with real etcd processes."""

import itertools
from contextlib import closing, suppress
from pathlib import Path

import httpx
import psutil
import pytest

from graphquilt.cluster import processes
from graphquilt.cluster.membership.admin import Admin, Identity
from graphquilt.cluster.membership.rules import Start, start_without_quorum
from graphquilt.errors import UnavailableError
from graphquilt.home import Port
from graphquilt.storage.etcd import EtcdCatalog
from tests.local_cluster import LocalCluster, eventually

MEMBERS = A, B, C = "catalog-0", "catalog-1", "catalog-2"
STEPS = "member-added", "member-caught-up", "member-removed", "member-sealed"


@pytest.fixture
def members(idle_cluster: LocalCluster) -> LocalCluster:
    idle_cluster.start(*MEMBERS)
    idle_cluster.wait_until_ready(*MEMBERS)
    return idle_cluster


def connect(cluster: LocalCluster, *names: str, patience: float = 60) -> closing[EtcdCatalog]:
    credentials = cluster.home.credentials
    urls = [cluster.description.node(name).url(Port.CATALOG) for name in names]
    return closing(EtcdCatalog(urls, credentials.client_context(), patience=patience))


def write(cluster: LocalCluster, key: str, through: str) -> None:
    def acknowledged() -> bool:
        with connect(cluster, through) as catalog, suppress(UnavailableError):
            return catalog.commit(expect={}, put={f"test/{key}": b"x"}) is not None
        return False

    eventually(acknowledged)


def keys(cluster: LocalCluster, through: str, patience: float = 60) -> set[str]:
    with connect(cluster, through, patience=patience) as catalog:
        return {key.removeprefix("test/") for key in catalog.scan("test/")}


def identities(cluster: LocalCluster, through: str) -> list[Identity]:
    with httpx.Client(verify=cluster.home.credentials.client_context(), trust_env=False, timeout=60) as http:
        admin = Admin(http, cluster.description.node(through))
        admin.confirm()
        return admin.identities()


def assert_whole(cluster: LocalCluster, written: set[str]) -> None:
    cluster.wait_until_ready(*MEMBERS)
    assert [keys(cluster, name) for name in MEMBERS] == [written] * 3
    listed = sorted((identity.node, identity.is_learner) for identity in identities(cluster, A))
    assert listed == [(name, False) for name in MEMBERS]


def crash_during_rejoin(cluster: LocalCluster, name: str, step: str, tmp_path: Path) -> None:
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("GRAPHQUILT_CRASH_AT", step)
        patch.setenv("GRAPHQUILT_CRASH_ONCE", str(tmp_path / step))
        cluster.start(name)
    eventually(lambda: (tmp_path / step).exists() and not processes.supervisor_pid(cluster.home, name))


def test_a_member_returns_under_a_new_identity_whatever_became_of_its_disk(members: LocalCluster) -> None:
    faults = {"intact": lambda name: None, "empty": members.wipe, "corrupt": members.corrupt}
    faults["old"] = members.restore
    members.back_up(A)
    written = set()
    for name, (label, fault) in zip(itertools.cycle(MEMBERS), faults.items()):
        write(members, label, through=name)
        written.add(label)
        (before,) = (identity for identity in identities(members, name) if identity.node == name)
        members.kill(name)
        fault(name)
        members.start(name)
        assert_whole(members, written)
        assert before.id not in {identity.id for identity in identities(members, name)}


@pytest.mark.parametrize("disk", ["old", "empty"])
def test_a_forgetful_member_forms_no_quorum_with_one_that_lags(members: LocalCluster, disk: str) -> None:
    members.back_up(A)
    members.kill(C)
    write(members, "known to A and B alone", through=B)
    members.pause(B)
    members.kill(A)
    members.restore(A) if disk == "old" else members.wipe(A)
    members.start(A, C)

    eventually(lambda: (report := members.report(C)) and report.waiting == {"catalog": "a quorum"})
    with pytest.raises(UnavailableError):
        keys(members, C, patience=6)

    members.resume(B)
    assert_whole(members, {"known to A and B alone"})


def test_killing_every_member_at_once_loses_nothing_even_if_one_disk_is_gone(members: LocalCluster) -> None:
    write(members, "first", through=A)
    members.kill(*MEMBERS)
    members.start(*MEMBERS)
    assert_whole(members, {"first"})

    write(members, "second", through=B)
    members.kill(*MEMBERS)
    members.wipe(A)  # The founder: it must not take this for the first day.
    members.start(*MEMBERS)
    assert_whole(members, {"first", "second"})


def test_a_crash_at_any_step_of_a_rejoin_is_recovered_from(members: LocalCluster, tmp_path: Path) -> None:
    write(members, "kept", through=A)
    members.kill(C)
    for step in STEPS:
        crash_during_rejoin(members, C, step, tmp_path)
    members.start(C)
    assert_whole(members, {"kept"})


def test_a_crash_while_founding_is_recovered_from(idle_cluster: LocalCluster, tmp_path: Path) -> None:
    idle_cluster.start(B, C)
    crash_during_rejoin(idle_cluster, A, "member-founded", tmp_path)
    idle_cluster.start(A)
    assert_whole(idle_cluster, set())


def test_losing_another_disk_during_a_rejoin_falls_back_on_the_old_identity(
    members: LocalCluster, tmp_path: Path
) -> None:
    write(members, "kept", through=C)
    members.kill(C)
    crash_during_rejoin(members, C, "member-caught-up", tmp_path)
    members.kill(B)
    members.wipe(B)
    members.start(B, C)
    assert_whole(members, {"kept"})


def test_a_disk_wiped_under_a_running_member_is_noticed(members: LocalCluster) -> None:
    write(members, "kept", through=B)
    (etcd,) = psutil.Process(members.pgid(B)).children()
    members.pause(B)
    members.wipe(B)
    members.resume(B)
    eventually(lambda: not etcd.is_running() and members.report(B).catalog_disk == "sound")
    assert_whole(members, {"kept"})


@pytest.mark.parametrize(
    ("disks", "expected"),
    [
        (("empty", "empty", "empty"), "FOUND WAIT WAIT"),
        (("empty", "empty", None), "WAIT WAIT"),
        (("empty", "empty", "sound"), "WAIT WAIT RESUME"),
        (("sound", None, None), "WAIT"),
        (("sound", "sound", None), "RESUME RESUME"),
        (("suspect", "sound", None), "WAIT RESUME"),
        (("suspect", "sound", "sound"), "WAIT RESUME RESUME"),
        (("suspect", "suspect", "sound"), "RESUME WAIT RESUME"),
        (("suspect", "suspect", "suspect"), "RESUME RESUME WAIT"),
    ],
)
def test_who_may_start_without_a_quorum(disks: tuple, expected: str) -> None:
    by_name = dict(zip(MEMBERS, disks, strict=True))
    starts = [start_without_quorum(name, by_name) for name, disk in by_name.items() if disk]
    assert starts == [Start[word] for word in expected.split()]
