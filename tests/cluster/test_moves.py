"""Catalog members whose hosts change together, so that none is where etcd's list has it."""

import re
import shutil
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from http.client import HTTPSConnection
from pathlib import Path

import pytest

from graphquilt.cluster import reports
from graphquilt.cluster.membership import starting
from graphquilt.cluster.membership.etcd import Peer
from graphquilt.cluster.membership.member_disk import SLOTS
from graphquilt.errors import UnavailableError
from graphquilt.home import Home, Port
from tests.cluster.test_membership import (
    MEMBERS,
    A,
    B,
    C,
    KnownIssueError,
    assert_whole,
    disk_of,
    identities,
    keys,
    members,
    write,
)
from tests.local_cluster import LocalCluster, eventually

__all__ = ["members"]


@pytest.fixture
def catalog(members: LocalCluster) -> LocalCluster:
    write(members, "early", through=A)
    return members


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


def await_listed(cluster: LocalCluster, *names: str) -> None:
    def is_listed(name: str) -> bool:
        url = cluster.report(name).catalog_peer_url
        return (name, url) in {(each.node, each.peer_url) for each in identities(cluster, names[0])}

    cluster.wait_until_ready(*names)
    eventually(lambda: all(map(is_listed, names)))


def answers(etcd: Peer) -> bool:
    with suppress(UnavailableError):
        return bool(etcd.identities())
    return False


def has_followed_the_copy(cluster: LocalCluster) -> bool:
    return any(b"the copy's own" in log.read_bytes() for log in disk_of(cluster, C).folder.rglob("*.wal"))


def test_two_members_go_on_at_new_hosts_with_a_commit_that_only_one_of_them_has(
    catalog: LocalCluster,
) -> None:
    """It is the last commit, which no disk need have marked as committed."""
    catalog.kill(A)
    write(catalog, "late", through=B)
    catalog.kill(B, C)
    describe(catalog, {name: ("127.0.4.1", catalog.description.node(name).port) for name in MEMBERS})
    catalog.start(A, B)
    await_listed(catalog, A, B)
    assert keys(catalog, A) == {"early", "late"}
    catalog.start(C)
    assert_whole(catalog, {"early", "late"})


def test_a_member_that_needs_a_whole_copy_gets_it_at_its_new_host(catalog: LocalCluster) -> None:
    node, tls = catalog.description.node(A), catalog.home.credentials.client_context()

    def lengthen_the_log(_: int) -> None:
        with closing(HTTPSConnection(node.host, node.port_of(Port.CATALOG), context=tls)) as connection:
            for _ in range(50):
                connection.request("POST", "/v3/kv/deleterange", '{"key": "AA=="}')
                connection.getresponse().read()

    catalog.kill(C)
    write(catalog, "late", through=B)
    disks = [disk_of(catalog, name) for name in (A, B)]
    with ThreadPoolExecutor(64) as pool:
        while not all(disk.came_as_a_whole(disk.slot()) for disk in disks):  # Until etcd cuts its log.
            list(pool.map(lengthen_the_log, range(64)))
    catalog.kill(A, B)
    describe(catalog, {name: ("127.0.4.1", catalog.description.node(name).port) for name in MEMBERS})
    catalog.start(A, C)  # Were the others ready first, it would join them as a new member.
    url = catalog.description.node(C).url(SLOTS[disk_of(catalog, C).slot()])
    with reports.client(catalog.home, 2) as http:
        eventually(lambda: answers(Peer(http, url)))
    catalog.start(B)
    assert_whole(catalog, {"early", "late"})


def test_a_member_that_is_yet_to_move_is_not_taken_for_a_double(catalog: LocalCluster) -> None:
    last = catalog.pgid(C)
    catalog.kill(A, B)
    describe(catalog, {name: ("127.0.4.1", catalog.description.node(name).port) for name in MEMBERS})
    catalog.start(A, B)
    await_listed(catalog, A, B)
    assert catalog.pgid(C) == last
    catalog.restart(C)
    assert_whole(catalog, {"early"})


def test_members_may_take_each_others_addresses(catalog: LocalCluster) -> None:
    catalog.kill(*MEMBERS)
    places = [(node.host, node.port) for node in map(catalog.description.node, MEMBERS)]
    describe(catalog, dict(zip((B, C, A), places, strict=True)))
    catalog.start(*MEMBERS)
    await_listed(catalog, *MEMBERS)
    assert_whole(catalog, {"early"})


def test_a_copy_of_two_disks_stops_calling_the_third_member_of_an_original_that_is_down(
    catalog: LocalCluster, tmp_path: Path
) -> None:
    copy = LocalCluster(tmp_path / "copy")
    shutil.copytree(catalog.home.credentials.folder, copy.home.credentials.folder, dirs_exist_ok=True)
    originals = {each.peer_url for each in identities(catalog, A)}
    catalog.kill(*MEMBERS)
    for name in (A, B):
        shutil.copytree(catalog.home.data_dir(name), copy.home.data_dir(name))
    try:
        copy.start(A, B)
        eventually(lambda: copy.report(A) and copy.report(B))
        starting.resume(copy.home)
        await_listed(copy, A, B)
        assert originals.isdisjoint(each.peer_url for each in identities(copy, A))
        write(copy, "the copy's own", through=A)
        catalog.start(B, C)
        catalog.wait_until_ready(B, C)
        assert keys(catalog, C) == {"early"}
    finally:
        copy.down()


def test_a_copy_of_two_disks_that_went_on_while_the_original_was_down_leaves_it_alone(
    members: LocalCluster, tmp_path: Path
) -> None:
    copy = LocalCluster(tmp_path / "copy")
    shutil.copytree(members.home.credentials.folder, copy.home.credentials.folder, dirs_exist_ok=True)
    members.kill(*MEMBERS)
    for name in (A, B):
        shutil.copytree(members.home.data_dir(name), copy.home.data_dir(name))
    try:
        copy.start(A, B)
        eventually(lambda: copy.report(A) and copy.report(B))
        starting.resume(copy.home)
        write(copy, "the copy's own", through=A)
        members.start(B, C)
        eventually(lambda: members.report(B) and members.report(C))
        for _ in range(40):
            time.sleep(0.5)
            assert not has_followed_the_copy(members)
    finally:
        copy.down()


def test_a_copy_is_ready_only_once_it_has_stopped_calling_an_original_that_is_suspended(
    catalog: LocalCluster, tmp_path: Path
) -> None:
    copy = LocalCluster(tmp_path / "copy")
    shutil.copytree(catalog.home.credentials.folder, copy.home.credentials.folder, dirs_exist_ok=True)
    originals = {each.peer_url for each in identities(catalog, A)}
    for name in MEMBERS:
        catalog.pause(name)
    for name in (A, B):
        shutil.copytree(catalog.home.data_dir(name), copy.home.data_dir(name))
    try:
        copy.start(A, B)
        eventually(lambda: copy.report(A) and copy.report(B))
        starting.resume(copy.home)
        listed = {each.peer_url for each in identities(copy, A)}
        for name in MEMBERS:
            catalog.resume(name)
        assert originals.isdisjoint(listed)
        write(copy, "the copy's own", through=A)
        write(catalog, "late", through=C)
        assert_whole(catalog, {"early", "late"})
        assert not has_followed_the_copy(catalog)
    finally:
        copy.down()


def test_a_member_that_was_left_behind_makes_a_quorum_with_one_that_moved(catalog: LocalCluster) -> None:
    catalog.kill(*MEMBERS)
    describe(catalog, {name: ("127.0.4.1", catalog.description.node(name).port) for name in MEMBERS})
    catalog.start(A, B)
    await_listed(catalog, A, B)
    write(catalog, "late", through=A)
    catalog.kill(B)
    catalog.start(C)
    await_listed(catalog, A, C)
    assert keys(catalog, C) == {"early", "late"}


@pytest.mark.xfail(raises=KnownIssueError, strict=True, reason="a known issue in README.md")
def test_a_copy_of_two_disks_that_names_the_originals_third_member_leaves_it_alone(
    members: LocalCluster, tmp_path: Path
) -> None:
    copy = LocalCluster(tmp_path / "copy")
    shutil.copytree(members.home.credentials.folder, copy.home.credentials.folder, dirs_exist_ok=True)
    third = members.description.node(C)
    describe(copy, {C: (third.host, third.port)})
    members.kill(*MEMBERS)
    for name in (A, B):
        shutil.copytree(members.home.data_dir(name), copy.home.data_dir(name))
    try:
        copy.start(A, B)
        eventually(lambda: copy.report(A) and copy.report(B))
        starting.resume(copy.home)
        await_listed(copy, A, B)
        write(copy, "the copy's own", through=A)
        disk = disk_of(members, B)
        count = disk.count(disk.slot()).heartbeats
        members.start(C)
        eventually(lambda: (report := members.report(C)) and report.heartbeats.get(B, 0) > count)
        members.start(B)
        eventually(lambda: members.report(B))
        for _ in range(40):
            time.sleep(0.5)
            if has_followed_the_copy(members):
                raise KnownIssueError("the original's third member has followed the copy")
        try:
            keys(members, C, patience=10)
        except UnavailableError as error:
            raise KnownIssueError("the copy keeps the original from a quorum") from error
    finally:
        copy.down()
