"""What a member has shown outlasts a leader's overwriting its database."""

import os
import random
import shutil
from base64 import b64encode
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from pathlib import Path

import pytest

from graphquilt.cluster import restore
from graphquilt.cluster.etcd_database import read_database
from graphquilt.cluster.membership.etcd import etcd_alone, find_etcd, running_etcd
from graphquilt.cluster.membership.member_disk import KeptDatabase
from graphquilt.errors import UnavailableError
from graphquilt.home import Port
from graphquilt.storage.catalog.etcd import key_span
from graphquilt.storage.catalog.etcd_members import Members
from tests.cluster.members import (
    A,
    B,
    C,
    admin,
    assert_whole,
    disk_of,
    etcd_of,
    identity_of,
    keys,
    make_leader,
    members,
    roll_back,
    running,
    slot_of,
    take_snapshot,
    write,
)
from tests.cluster.resuming import resumable
from tests.local_cluster import LocalCluster, eventually

__all__ = ["members"]
KEY = "confirmed after the snapshot"


def text(data: bytes) -> str:
    return b64encode(data).decode()


@pytest.fixture
def short_logs(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    """A leader then sends its database to a member that is 5,500 entries behind, and not 25,000."""
    wrapper = tmp_path / "bin" / "etcd"
    wrapper.parent.mkdir()
    wrapper.write_text(f'#!/bin/sh\nexec {find_etcd()} "$@" --snapshot-count=500\n')
    wrapper.chmod(0o755)
    monkeypatch.setenv("PATH", str(wrapper.parent), prepend=os.pathsep)


def status_of(cluster: LocalCluster, name: str, field: str) -> int:
    with admin(cluster, name) as etcd:
        return int(etcd.call("maintenance/status")[field])


def go_on_without_b(cluster: LocalCluster, *, term: int, index: int) -> None:
    """The etcds of A and C do, until they are beyond this term and this entry."""
    while status_of(cluster, A, "raftTerm") <= term:
        for name, heir in (A, C), (C, A):
            with admin(cluster, name) as etcd, suppress(UnavailableError):
                etcd.hand_over(identity_of(cluster, heir))
    url = cluster.description.node(C).url(Port.CATALOG)
    with closing(Members([url], cluster.home.credentials.client_context(), patience=60)) as of_c:
        probes = [{"key": text(b"\0")}] * (index - status_of(cluster, C, "raftIndex"))
        with ThreadPoolExecutor(32) as pool:
            list(pool.map(lambda probe: of_c.call("kv/deleterange", probe), probes))


@pytest.mark.usefixtures("short_logs")
def test_a_commit_outlasts_a_resumed_leader_that_overwrites_its_last_copy(tmp_path: Path) -> None:
    def is_overwritten() -> bool:
        with admin(cluster, B) as etcd, suppress(UnavailableError):
            return "kvs" not in etcd.call("kv/range", key=text(f"test/{KEY}".encode()), serializable=True)
        return False

    def have_a_leader() -> bool:
        with admin(cluster, C) as etcd, suppress(UnavailableError):
            etcd.confirm()
            return True
        return False

    with resumable(tmp_path, 3, has_stores=True) as relay:
        cluster = relay.cluster
        make_leader(cluster, A)
        cluster.pause(A)
        cluster.pause(C)
        take_snapshot(cluster, C)
        cluster.resume(C)
        with relay.later_life():
            write(cluster, KEY, through=B)
            term, index = status_of(cluster, B, "raftTerm"), status_of(cluster, B, "raftIndex")
            cluster.pause(B)
        cluster.kill(C)
        roll_back(cluster, C)  # So B has the last copy.
        disk, node = disk_of(cluster, C), cluster.description.node(C)
        children = {name: etcd_of(cluster, name)[0].parent().children() for name in (A, B)}
        with running_etcd(cluster.home, node, disk.folder, slot=disk.slot(), peers={}):
            for process in children[A]:  # Their supervisors stall.
                process.resume()
            eventually(have_a_leader)
            go_on_without_b(cluster, term=term + 1, index=index + 5600)
            for process in children[B]:
                process.resume()
            eventually(is_overwritten)
        cluster.resume(B)
        eventually(lambda: not etcd_of(cluster, B))
        cluster.resume(A)
        cluster.start(C)
        eventually(lambda: cluster.report(A) and cluster.report(C))
        restore.restore(cluster.home)
        assert_whole(cluster, {KEY})


def test_a_member_lets_go_of_a_database_that_is_soundly_replaced(members: LocalCluster) -> None:
    write(members, "before", through=A)
    kept = KeptDatabase(slot_of(members, A))
    with kept.path.open("rb") as first:
        with admin(members, A) as etcd:
            etcd.call("maintenance/defragment")
        write(members, "after", through=A)
        assert keys(members, A) == {"before", "after"}
        members.kill(A)
        assert not os.path.samestat(os.fstat(first.fileno()), kept.path.stat())
    assert kept.is_etcds()
    assert disk_of(members, A).state() == "sound"
    assert text(b"test/after") in {pair["key"] for pair in read_database(kept.path)[1]}


def test_a_database_has_at_once_what_its_etcd_answers(tmp_path: Path) -> None:
    def plain(pairs: list[dict]) -> dict:
        return {
            pair["key"]: (pair.get("value", ""), int(pair["mod_revision"]), int(pair.get("lease", 0)))
            for pair in pairs
        }

    draw = random.Random(0)
    file = tmp_path / "a/member/snap/db"
    with (
        running(tmp_path / "cluster", 4, has_stores=False) as cluster,
        etcd_alone(cluster.home, cluster.description.node(A), tmp_path, slot="a", is_a_copy=False) as etcd,
    ):
        leases = [0, 7, (1 << 63) - 1]
        for lease in leases[1:]:
            etcd.call("lease/grant", ID=lease, TTL=3600)
        for step in range(400):
            key = text(b"key %d" % draw.randrange(100))
            value = text(draw.randbytes(draw.choice([0, 1, 200, 200, 9000])))
            reply = etcd.call("kv/put", key=key, value=value, lease=draw.choice(leases))
            if step % 7 == 6:
                etcd.call("kv/deleterange", key=key)
            if step == 200:
                etcd.call("kv/compaction", revision=reply["header"]["revision"], physical=True)
                etcd.call("maintenance/defragment")
            if step % 10 == 0:
                revision, pairs = read_database(file)
                answer = etcd.call("kv/range", **key_span(""))
                assert (revision, plain(pairs)) == (int(answer["header"]["revision"]), plain(answer["kvs"]))
    for size in (0, 100, 20_000):
        os.truncate(shutil.copy(file, tmp_path / "cut"), size)
        with pytest.raises(UnavailableError, match="no whole database"):
            read_database(tmp_path / "cut")


def install(slot: Path, content: str) -> None:
    """As etcd replaces its database."""
    (slot / "member/snap").mkdir(parents=True, exist_ok=True)
    (slot / "new").write_text(content)
    (slot / "new").replace(slot / "member/snap/db")


def test_a_database_that_arrives_during_the_check_of_another_is_checked_too(tmp_path: Path) -> None:
    def check() -> None:
        if (tmp_path / "member/snap/db").read_text() == "forked":
            raise UnavailableError("it lacks a commit")
        install(tmp_path, "forked")

    kept = KeptDatabase(tmp_path)
    install(tmp_path, "shown")
    first = kept.follow_etcd(lambda: None)
    assert kept.has_stayed(first)
    install(tmp_path, "sound")
    assert not kept.has_stayed(first)
    with pytest.raises(UnavailableError, match="lacks a commit"):
        kept.follow_etcd(check)
    assert kept.path.read_text() == "shown"
    install(tmp_path, "sound")
    assert kept.has_stayed(kept.follow_etcd(lambda: None))
    assert not kept.has_stayed(first)
