"""A catalog machine that is resumed from a snapshot with its memory.

A paused node is such a snapshot. What the machine did after it was taken is done by a copy, on other ports.
"""

import shutil
from pathlib import Path

import psutil
import pytest

from graphquilt.cluster import reports
from graphquilt.cluster.membership.etcd import Admin, running_etcd
from graphquilt.cluster.membership.member_disk import MemberDisk
from graphquilt.cluster.membership.witnesses import HEARTBEAT_PATH, Heartbeat, Heartbeats
from graphquilt.errors import UnavailableError
from graphquilt.home import Port
from tests.cluster.test_catalog_safety import leader_of, members, three
from tests.cluster.test_membership import (
    A,
    B,
    C,
    KnownIssueError,
    assert_whole,
    await_reason,
    disk_of,
    identities,
    keys,
    write,
)
from tests.local_cluster import LocalCluster, eventually

__all__ = ["members", "three"]
FIRST = "a quorum"
KEY = "known to A and B alone"


def etcd_of(cluster: LocalCluster, name: str) -> list[psutil.Process]:
    return [child for child in psutil.Process(cluster.pgid(name)).children() if child.name() == "etcd"]


def make_leader(cluster: LocalCluster, name: str) -> None:
    (its,) = (identity for identity in identities(cluster, name) if identity.node == name)
    with reports.client(cluster.home, 60) as http:
        while (leader := leader_of(cluster)) != name:
            url = cluster.description.node(leader).url(Port.CATALOG)
            http.post(f"{url}/v3/maintenance/transfer-leadership", json={"targetID": its.id})


def commit_after_the_snapshot(cluster: LocalCluster, folder: Path) -> None:
    """B's etcd cannot call the copy of A, but the copy calls B, which is enough."""
    shutil.copytree(disk_of(cluster, A).folder, folder)
    disk = MemberDisk(folder, cluster.description.node(A).address)
    slot = disk.slot()
    copy = cluster.description.node(A).model_copy(
        update={"port": cluster.description.node("coordinator-0").port}
    )
    its_etcd = running_etcd(cluster.home, copy, folder, slot=slot, peers={})
    with its_etcd, reports.client(cluster.home, 2) as http:
        node = cluster.description.node(A)
        heartbeats = Heartbeats(cluster.description, node, disk, slot, http, went_back=bool)
        with heartbeats.beating(Admin(http, copy)):
            # Until the copy has taken part in a commit, B may be writing to the paused A's socket.
            write(cluster, FIRST, through=B)
            write(cluster, KEY, through=B)
            eventually(lambda: C not in disk.listeners(slot) | disk.former_listeners(slot))
            heartbeats.confirm()
            counted = disk.count(slot).heartbeats
            eventually(
                lambda: (report := cluster.report(B)) and report.witnessed(A, disk.epoch()) > counted + 1
            )


@pytest.mark.parametrize("lagging", ["restarted", "woken"])
def test_a_member_that_is_resumed_with_its_memory_forms_no_quorum_with_one_that_lags(
    members: LocalCluster, tmp_path: Path, lagging: str
) -> None:
    members.kill(C) if lagging == "restarted" else members.pause(C)
    members.pause(A)
    commit_after_the_snapshot(members, tmp_path / "later")
    members.kill(B)
    members.start(C) if lagging == "restarted" else members.resume(C)
    await_reason(members, C, f"no answer from {A}, {B}")
    assert not etcd_of(members, C)

    members.resume(A)
    await_reason(members, A, f"{B}, since its own disk is an old copy")
    await_reason(members, C, "a quorum")
    assert not etcd_of(members, A) + etcd_of(members, C)

    members.start(B)
    assert_whole(members, {FIRST, KEY})


def test_a_member_that_is_resumed_with_its_memory_stops_its_etcd(
    members: LocalCluster, tmp_path: Path
) -> None:
    """Nor does it take on the count that its witnesses tell it, which would make its old disk look new."""
    members.kill(C)
    members.pause(A)
    commit_after_the_snapshot(members, tmp_path / "later")
    members.kill(B)
    members.resume(A)
    eventually(lambda: (report := members.report(A)) and report.catalog_disk_is_old, 60)
    await_reason(members, A, f"{B}, {C}, since its own disk is an old copy")
    assert not etcd_of(members, A)

    members.start(B, C)
    assert_whole(members, {FIRST, KEY})


def test_no_etcd_is_left_waiting_for_an_old_member_to_find(members: LocalCluster, tmp_path: Path) -> None:
    """Its etcd is started from the snapshot, past its supervisor."""
    disk = disk_of(members, A)
    slot = disk.slot()
    members.pause(A)
    shutil.copytree(disk.folder, tmp_path / "snapshot")
    members.resume(A)
    members.kill(C)
    write(members, KEY, through=B)
    members.kill(A, B)
    members.wipe(A)
    members.start(A, C)
    await_reason(members, A, f"no answer from {B}")
    eventually(lambda: (report := members.report(C)) and report.waiting == {"catalog": "a quorum"})
    node = members.description.node(A)
    members.kill(A)
    with (
        running_etcd(members.home, node, tmp_path / "snapshot", slot=slot, peers={}),
        pytest.raises(UnavailableError),
    ):
        keys(members, C, patience=10)

    members.start(A, B)
    assert_whole(members, {KEY})


def test_a_second_cluster_with_the_same_keys_and_witnesses_stops_no_member(members: LocalCluster) -> None:
    running = [etcd_of(members, name) for name in (A, B, C)]
    url = f"{members.description.node('store-0').url(Port.SUPERVISOR)}{HEARTBEAT_PATH}/store-0"
    with reports.client(members.home, 60) as http:
        for name in (A, B, C):
            heartbeat = Heartbeat(member=name, count=10**6, epoch="another")
            http.post(url, content=heartbeat.model_dump_json()).raise_for_status()
    epoch = disk_of(members, A).epoch()
    heard = members.report("store-0").witnessed(A, epoch)
    eventually(lambda: members.report("store-0").witnessed(A, epoch) > heard + 1)
    assert [etcd_of(members, name) for name in (A, B, C)] == running


def test_a_second_cluster_with_the_same_witnesses_condemns_no_disk_at_a_start(members: LocalCluster) -> None:
    members.kill(A, B, C)
    with reports.client(members.home, 60) as http:
        for store in members.description.having("store"):
            url = f"{store.url(Port.SUPERVISOR)}{HEARTBEAT_PATH}/{store.name}"
            for name in (A, B, C):
                heartbeat = Heartbeat(member=name, count=10**6, epoch="another")
                http.post(url, content=heartbeat.model_dump_json()).raise_for_status()
    members.start(A, B)
    members.wait_until_ready(A, B)


@pytest.mark.xfail(raises=KnownIssueError, strict=True, reason="a known issue in README.md")
def test_a_member_that_wakes_together_with_one_that_lags_is_found_out_by_no_witness(
    three: LocalCluster, tmp_path: Path
) -> None:
    """Only B knows. To the others, it is as if B had just died."""
    make_leader(three, A)  # If B led, the commit would wait for C in its socket.
    three.pause(C)
    three.pause(A)
    commit_after_the_snapshot(three, tmp_path / "later")
    three.kill(B)
    three.resume(A)
    three.resume(C)
    if KEY not in keys(three, C):
        raise KnownIssueError("a confirmed commit is gone")
