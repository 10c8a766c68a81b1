"""The catalog's members, when a copy rots, a disk goes back in time, or a voter is missing."""

import shutil
import socket
from contextlib import ExitStack, closing
from pathlib import Path

import psutil
import pytest

from graphquilt.cluster import local, reports, restore
from graphquilt.cluster.health import cluster_status
from graphquilt.cluster.membership import checkup
from graphquilt.cluster.membership.etcd import Admin
from graphquilt.errors import UnavailableError
from graphquilt.home import Home, Port
from graphquilt.home.setup import create_cluster
from graphquilt.runs.patience import patiently
from graphquilt.storage import etcd
from graphquilt.storage.durable import read_checked
from support.services import flip_in_place
from tests.cluster.test_membership import (
    MEMBERS,
    A,
    B,
    C,
    assert_whole,
    await_reason,
    connect,
    crash_during_rejoin,
    disk_of,
    identities,
    keys,
    write,
)
from tests.local_cluster import LocalCluster, eventually


@pytest.fixture
def members(idle_cluster: LocalCluster) -> LocalCluster:
    """With the stores, which are their witnesses."""
    idle_cluster.start(*MEMBERS, *idle_cluster.names("store"))
    idle_cluster.wait_until_ready(*MEMBERS)
    await_listeners(idle_cluster, *MEMBERS, *idle_cluster.names("store"))
    return idle_cluster


@pytest.fixture
def three(tmp_path: Path):
    """Three machines that have no witnesses but each other."""
    nodes = local._describe(workers=0, stores=0)
    for node in nodes:
        node["roles"] += ["store"] if node["name"] in MEMBERS else ["worker"]
    create_cluster(Home(tmp_path / "three"), nodes)
    cluster = LocalCluster(tmp_path / "three", workers=2, stores=3)
    try:
        cluster.start(*MEMBERS)
        cluster.wait_until_ready(*MEMBERS)
        await_listeners(cluster, *MEMBERS)
        yield cluster
    finally:
        cluster.down()
        shutil.rmtree(cluster.home.path / "nodes")


def await_listeners(cluster: LocalCluster, *names: str) -> None:
    """Until each member among these has recorded that the others, and only they, listen."""
    disks = {name: disk_of(cluster, name) for name in names if name in MEMBERS}
    eventually(
        lambda: all(disk.listeners(disk.slot()) == set(names) - {name} for name, disk in disks.items())
    )


def slot_of(cluster: LocalCluster, name: str) -> Path:
    disk = disk_of(cluster, name)
    return disk.folder / disk.slot()


def roll_back(slot: Path, snapshot: Path) -> None:
    """As on a block device, the seal keeps its change time."""
    shutil.rmtree(slot)
    shutil.copytree(snapshot, slot)


def admin(cluster: LocalCluster, name: str, http) -> Admin:
    return Admin(http, cluster.description.node(name))


def leader_of(cluster: LocalCluster) -> str:
    with reports.client(cluster.home, 60) as http:
        while True:
            for name in MEMBERS:
                if admin(cluster, name, http).status().is_leader:
                    return name


def rot(cluster: LocalCluster, name: str, key: str) -> None:
    """The member is paused meanwhile, or it might move the page that has the key."""
    database, text = slot_of(cluster, name) / "member/snap/db", f"test/{key}".encode()
    eventually(lambda: text in database.read_bytes())
    cluster.pause(name)
    flip_in_place(database, text)
    cluster.resume(name)


def test_a_member_whose_copy_has_rotted_replaces_it(members: LocalCluster) -> None:
    write(members, "kept", through=A)
    damaged = slot_of(members, B)
    rot(members, B, "kept")
    eventually(lambda: disk_of(members, B).slot() not in (None, damaged.name))
    assert_whole(members, {"kept"})


def test_the_leaders_rot_does_not_spread_to_a_member_that_rejoins(members: LocalCluster) -> None:
    """A long log is dropped, so that a new member is sent the leader's database."""
    write(members, "kept", through=A)
    leader = leader_of(members)
    follower = next(name for name in MEMBERS if name != leader)
    shorten_the_log(members, leader)
    members.kill(follower)
    rot(members, leader, "kept")
    members.start(follower)
    members.wait_until_ready(follower)
    assert keys(members, follower) == {"kept"}


def shorten_the_log(cluster: LocalCluster, name: str) -> None:
    """Pass 20,000 entries through it, with many requests in flight on each connection."""
    node = cluster.description.node(name)
    request = b'POST /v3/kv/deleterange HTTP/1.1\r\nHost: etcd\r\nContent-Length: 14\r\n\r\n{"key":"eA=="}'
    tls = cluster.home.credentials.client_context()
    with ExitStack() as stack:
        address = (node.host, node.port_of(Port.CATALOG))
        connections = [
            stack.enter_context(tls.wrap_socket(socket.create_connection(address))) for _ in range(100)
        ]
        while not any(slot_of(cluster, name).glob("member/snap/*.snap")):
            for connection in connections:
                connection.sendall(request)
            for connection in connections:
                connection.recv(1 << 16)


def test_a_new_catalog_commits_nothing_until_every_member_votes(
    idle_cluster: LocalCluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    cluster = idle_cluster
    cluster.start(A, B, *cluster.names("store"))
    crash_during_rejoin(cluster, C, "member-added", tmp_path)
    await_reason(cluster, A, f"{C} to join the new catalog")
    monkeypatch.setattr(etcd, "_FORMING_SECONDS", 0)
    with connect(cluster, A) as catalog, pytest.raises(UnavailableError, match="every member to join"):
        catalog.commit(expect={}, put={"test/early": b""})
    eventually(lambda: any(C in warning for warning in cluster_status(cluster.home).warnings))

    cluster.start(C)
    write(cluster, "late", through=A)
    assert_whole(cluster, {"late"})


def test_a_current_disk_that_lost_its_seal_votes_before_an_old_copy(members: LocalCluster) -> None:
    members.back_up(A)
    taken_at = disk_of(members, A).count(slot_of(members, A).name).heartbeats
    members.kill(B)
    write(members, "known to A and C alone", through=C)
    eventually(lambda: members.report(C).witnessed(A, disk_of(members, A).epoch()) > taken_at + 1)
    members.kill(A, C)
    members.restore(A)
    (disk_of(members, C).folder / "witness").chmod(0o400)
    members.start(*MEMBERS)
    await_reason(members, A, "cluster restore")
    eventually(lambda: all(map(members.report, MEMBERS)))
    restore.restore(members.home)
    assert_whole(members, {"known to A and C alone"})


def test_a_snapshot_of_a_stopped_machine_does_not_vote_and_no_last_copy_is_deleted(
    three: LocalCluster, tmp_path: Path
) -> None:
    three.kill(*MEMBERS)
    shutil.copytree(slot_of(three, A), tmp_path / "snapshot")
    three.start(A, B)
    await_reason(three, A, "may be an old copy")
    await_reason(three, B, "may be an old copy")
    restore.restore(three.home, accept_loss=True)
    write(three, "known to A and B alone", through=B)
    three.kill(A, B)
    roll_back(slot_of(three, A), tmp_path / "snapshot")
    three.start(A, C)
    for name in (A, C):
        await_reason(three, name, f"{B}, since its own disk may be an old copy")

    restore.restore(three.home, accept_loss=True)
    three.start(B)
    eventually(lambda: any(f"without {B}'s disk" in each for each in cluster_status(three.home).warnings))
    three.restart(B)
    kept = [path for folder in three.report(B).catalog_set_aside for path in Path(folder).rglob("*.wal")]
    assert any(b"known to A and B alone" in path.read_bytes() for path in kept)


@pytest.mark.parametrize("ending", ["it returns", "the operator resumes"])
def test_a_member_whose_only_listener_is_lost_confirms_nothing_with_one_that_returns(
    three: LocalCluster, ending: str
) -> None:
    """A and B could restart from a snapshot of A that is taken now, and neither would know better."""
    three.pause(C)
    await_listeners(three, A, B)
    three.kill(B)
    three.resume(C)
    write(three, "a quorum", through=A)
    with closing(three.home.catalog()) as catalog, pytest.raises(UnavailableError):
        catalog.commit(expect={}, put={"runs/one": b"{}"})
    await_reason(three, A, f"{B}, since")

    if ending == "it returns":
        three.start(B)
    else:
        restore.restore(three.home, accept_loss=True)
    three.wait_until_ready(A, C)
    with closing(three.home.catalog()) as catalog:
        assert catalog.get("runs/one") is None
        assert patiently(lambda: catalog.commit(expect={}, put={"runs/one": b"{}"}), 120)


def test_a_snapshot_of_a_stopped_machine_loses_nothing_when_the_late_member_boots(
    three: LocalCluster, tmp_path: Path
) -> None:
    """Nobody steps in after the disk has gone back."""
    three.kill(*MEMBERS)
    shutil.copytree(slot_of(three, A), tmp_path / "snapshot")
    three.start(A, B)
    eventually(lambda: three.report(A) and three.report(B))
    restore.restore(three.home, accept_loss=True)
    with closing(three.home.catalog()) as catalog:
        assert patiently(lambda: catalog.commit(expect={}, put={"runs/two": b"{}"}), 120)
    await_listeners(three, A, B)
    three.kill(A, B)
    roll_back(slot_of(three, A), tmp_path / "snapshot")
    three.start(A, C)
    eventually(lambda: three.report(A) and three.report(C))
    with pytest.raises(UnavailableError):
        keys(three, A, patience=25)

    three.start(B)
    three.wait_until_ready(*MEMBERS)
    for name in MEMBERS:
        with connect(three, name) as catalog:
            assert catalog.get("runs/two")


def test_a_snapshot_from_the_moment_of_anothers_death_does_not_vote_with_that_one(
    three: LocalCluster, tmp_path: Path
) -> None:
    """Their disks are in step, just as after a power cut. That is why no pair may go on after one."""
    three.pause(A)
    three.kill(B)
    shutil.copytree(slot_of(three, A), tmp_path / "snapshot")
    three.resume(A)
    with closing(three.home.catalog()) as catalog:
        assert patiently(lambda: catalog.commit(expect={}, put={"runs/two": b"{}"}), 120)
    three.kill(A, C)
    roll_back(slot_of(three, A), tmp_path / "snapshot")
    three.start(A, B)
    for name in (A, B):
        await_reason(three, name, f"{C}, since its own disk may be an old copy")

    three.start(C)
    three.wait_until_ready(*MEMBERS)
    with closing(three.home.catalog()) as catalog:
        assert catalog.get("runs/two")


def test_a_snapshot_from_just_before_a_commit_is_known_to_be_old(members: LocalCluster) -> None:
    """Each of many commits leaves a later count with the witnesses, which no timer could do."""
    members.kill(C)
    write(members, "a quorum", through=A)
    disk = disk_of(members, A)
    with closing(members.home.catalog()) as catalog:
        for _ in range(10):
            snapshot = disk.count(disk.slot()).heartbeats
            assert catalog.commit(expect={}, put={"runs/one": b"{}"})
            answers = reports.ask(members.home, members.description.having("store")).values()
            assert sum(report.witnessed(A, disk.epoch()) > snapshot for report in answers) >= 2


def test_nothing_lasting_is_committed_that_too_few_witnesses_would_know_of(members: LocalCluster) -> None:
    members.kill(C, *members.names("store"))
    write(members, "a quorum", through=A)
    with closing(members.home.catalog()) as catalog:
        with pytest.raises(UnavailableError):
            catalog.commit(expect={}, put={"runs/one": b"{}"})
        assert catalog.get("runs/one") is None


def test_a_client_that_reaches_only_the_catalogs_port_has_its_commits_witnessed_too(
    members: LocalCluster,
) -> None:
    members.kill(C)
    write(members, "a quorum", through=A)
    disk = disk_of(members, A)
    confirmed = slot_of(members, A) / "confirmed"
    urls = [members.description.node(name).url(Port.CATALOG) for name in MEMBERS]
    tls = members.home.credentials.client_context()
    with socket.socket() as closed:
        closed.bind(("127.0.0.1", 0))
        nowhere = [f"https://127.0.0.1:{closed.getsockname()[1]}/{name}" for name in MEMBERS]
        with closing(etcd.EtcdCatalog(urls, tls, patience=5, supervisors=nowhere)) as catalog:
            snapshot = disk.count(disk.slot()).heartbeats
            assert patiently(lambda: catalog.commit(expect={}, put={"runs/one": b"{}"}), 60)
            assert int(read_checked(confirmed)) > snapshot

            members.kill(*members.names("store"))
            with pytest.raises(UnavailableError):
                catalog.commit(expect={}, put={"runs/two": b"{}"})
            assert catalog.get("runs/two") is None


def test_two_machines_of_three_outlive_restarts_without_an_operator(three: LocalCluster) -> None:
    write(three, "kept", through=A)
    children = psutil.Process(three.pgid(A)).children()
    (its_etcd,) = (child for child in children if child.name() == "etcd")
    three.kill(C)
    its_etcd.kill()
    write(three, "after its etcd", through=A)

    await_listeners(three, A, B)
    three.restart(A)
    assert keys(three, A) == {"kept", "after its etcd"}


def test_members_that_outlived_the_stores_resume_without_one_of_them(members: LocalCluster) -> None:
    write(members, "kept", through=A)
    members.kill(*members.names("store"))
    await_listeners(members, *MEMBERS)
    members.kill(*MEMBERS)
    members.start(A, B, *members.names("store"))
    members.wait_until_ready(A, B)
    assert keys(members, B) == {"kept"}


@pytest.mark.parametrize("step", ["member-removed", "member-sealed"])
def test_losing_a_disk_while_there_are_two_voters_loses_nothing(
    members: LocalCluster, tmp_path: Path, step: str
) -> None:
    members.kill(C)
    crash_during_rejoin(members, C, step, tmp_path)
    assert len([each for each in identities(members, A) if not each.is_learner]) == 2
    write(members, "the last", through=B)
    members.kill(A, B)
    members.wipe(B)
    members.start(*MEMBERS)
    assert_whole(members, {"the last"})


def test_a_leader_through_which_no_commit_passes_says_so_and_stands_down(
    members: LocalCluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    def lose_it(_: Admin) -> None:
        raise UnavailableError("its packets were too large")

    def check(name: str) -> checkup.Checkup:
        fresh = checkup.Checkup(members.home, members.description.node(name), disk_of(members, name), http)
        assert fresh.look() is None
        return fresh

    monkeypatch.setattr(checkup, "STAND_DOWN_SECONDS", 0)
    monkeypatch.setattr(checkup, "REPORT_SECONDS", 0)
    with reports.client(members.home, 60) as http:
        checkups = {name: check(name) for name in MEMBERS}
        assert [each.look() for each in checkups.values() for _ in range(2)] == [None] * 6
        monkeypatch.setattr(Admin, "probe", lose_it)
        leader = checkups.pop(leader_of(members))
        assert leader.look() == checkup.COMMITS
        with pytest.raises(UnavailableError, match="no commit passes"):
            leader.look()
        assert [each.look() for each in checkups.values() for _ in range(2)] == [None] * 4


def test_a_member_through_which_no_read_passes_is_not_ready(members: LocalCluster) -> None:
    members.kill(B, C)
    await_reason(members, A, "a quorum")
