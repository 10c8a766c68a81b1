"""A catalog machine that is resumed from a snapshot with its memory."""

import json
from base64 import b64encode
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

import pytest

from graphquilt.cluster import reports, restore
from graphquilt.cluster.marks import Head, Mark
from graphquilt.cluster.membership.etcd import Peer, running_etcd
from graphquilt.cluster.membership.member_disk import SLOTS
from graphquilt.cluster.membership.witnesses import MARK_PATH
from graphquilt.errors import UnavailableError
from graphquilt.home import Port
from tests.cluster.members import (
    MEMBERS,
    A,
    B,
    C,
    D,
    admin,
    answer,
    assert_whole,
    await_reason,
    disk_of,
    etcd_of,
    four,
    keys,
    leader_of,
    make_leader,
    members,
    roll_back,
    take_snapshot,
    write,
)
from tests.cluster.resuming import Relay, resumable
from tests.local_cluster import LocalCluster, eventually

__all__ = ["four", "members"]
KEY = "confirmed after the snapshot"


@pytest.fixture
def relay(tmp_path: Path) -> Iterator[Relay]:
    """To four members, with stores apart from them."""
    with resumable(tmp_path, 4, has_stores=True) as relay:
        yield relay


def wake_together_without_b(relay: Relay, lagging: str) -> None:
    """Only the copy of A, and those that neither lag nor are A, know of the commit."""
    cluster = relay.cluster
    make_leader(cluster, A)  # If B led, the commit would wait for the lagging one in its socket.
    cluster.pause(lagging)
    with relay.later_life():
        write(cluster, KEY, through=B)
    cluster.kill(B)
    cluster.resume(A)
    cluster.resume(lagging)


def test_a_member_of_four_that_wakes_together_with_one_that_lags_answers_nothing_stale(
    tmp_path: Path,
) -> None:
    with resumable(tmp_path, 4, has_stores=False) as relay:
        cluster = relay.cluster
        wake_together_without_b(relay, lagging=D)
        assert answer(cluster) in (None, {KEY})
        await_reason(cluster, A, "its own disk is an old copy")
        cluster.start(B)
        assert_whole(cluster, {KEY})


def test_an_empty_member_completes_no_quorum_with_a_resumed_one_and_one_that_lags(relay: Relay) -> None:
    cluster = relay.cluster
    make_leader(cluster, A)
    cluster.pause(C)
    with relay.later_life():
        write(cluster, KEY, through=B)
    cluster.kill(B, D, *cluster.names("store"))
    cluster.wipe(B)
    cluster.start(B)
    eventually(lambda: cluster.report(B))
    cluster.resume(A)
    cluster.resume(C)
    assert answer(cluster) is None


def test_a_member_that_is_resumed_from_before_a_restore_answers_nothing_with_one_that_slept(
    relay: Relay,
) -> None:
    cluster = relay.cluster
    make_leader(cluster, A)
    cluster.pause(C)
    with relay.later_life():
        eventually(lambda: cluster.report(A))
        restore.restore(cluster.home, accept_loss=True)
        write(cluster, KEY, through=B)
    cluster.kill(B)
    cluster.resume(A)
    cluster.resume(C)
    assert answer(cluster) is None
    cluster.start(B)
    eventually(lambda: cluster.report(B))
    restore.restore(cluster.home, accept_loss=True)
    assert_whole(cluster, {KEY})


@pytest.mark.parametrize("lagging", ["restarted", "woken"])
def test_a_member_that_is_resumed_with_its_memory_forms_no_quorum_with_one_that_lags(
    relay: Relay, lagging: str
) -> None:
    cluster = relay.cluster
    cluster.kill(C) if lagging == "restarted" else cluster.pause(C)
    with relay.later_life():
        write(cluster, KEY, through=B)
    cluster.kill(B)
    cluster.start(C) if lagging == "restarted" else cluster.resume(C)
    await_reason(cluster, C, f"no answer from {A}, {B}")
    assert not etcd_of(cluster, C)

    cluster.resume(A)
    await_reason(cluster, A, f"{B}, since its own disk is an old copy")
    await_reason(cluster, C, "a quorum")
    assert not etcd_of(cluster, A) + etcd_of(cluster, C)

    cluster.start(B)
    assert_whole(cluster, {KEY})


def test_a_member_that_is_resumed_with_its_memory_stops_its_etcd(relay: Relay) -> None:
    cluster = relay.cluster
    cluster.kill(C)
    with relay.later_life():
        write(cluster, KEY, through=B)
    cluster.kill(B)
    cluster.resume(A)
    await_reason(cluster, A, f"{B}, {C}, since its own disk is an old copy")
    assert not etcd_of(cluster, A)

    cluster.start(B, C)
    assert_whole(cluster, {KEY})


def split_two_against_two(four: LocalCluster) -> None:
    """A leads the same term twice, so Raft notices nothing. Two lives from one set of disks stand in for it.

    Its supervisor wakes late, as if its next mark were far off.
    """

    def term() -> int:
        with admin(four, A) as etcd:
            return int(etcd.call("maintenance/status")["raftTerm"])

    def lead_term(wanted: int) -> None:
        while term() < wanted - 1:
            make_leader(four, C if leader_of(four) == B else B)
        make_leader(four, A)
        assert term() == wanted

    def has_in_its_etcd(name: str, key: str) -> bool:
        with admin(four, name) as etcd, suppress(UnavailableError):
            return "kvs" in etcd.call("kv/range", key=b64encode(key.encode()).decode(), serializable=True)
        return False

    def hears_peers(name: str) -> bool:
        url = four.description.node(name).url(SLOTS[disk_of(four, name).slot()])
        with reports.client(four.home, 60) as http, suppress(UnavailableError):
            return bool(Peer(http, url).identities())
        return False

    shared_term = term() + 10
    four.kill(A, B, C, D)
    for name in (A, B, C, D):
        take_snapshot(four, name)
    four.start(A, B, C)
    four.wait_until_ready(A, B, C)
    lead_term(shared_term)
    write(four, KEY, through=A)
    with admin(four, A) as etcd:
        for _ in range(200):
            etcd.probe()
    four.kill(A, B, C)
    for name in (B, C):
        take_snapshot(four, name, "later")

    for name in (A, B, C, D):
        roll_back(four, name)
    four.start(A, B, C, D)
    four.wait_until_ready(A, B, C, D)
    lead_term(shared_term)
    (of_a,), (of_d,) = etcd_of(four, A), etcd_of(four, D)
    four.pause(A)
    of_d.suspend()
    four.kill(B, C)
    for name in (B, C):
        roll_back(four, name, "later")
    four.start(B, C)
    eventually(lambda: hears_peers(B) and hears_peers(C))
    for process in (of_d, *of_a.parent().children()):
        process.resume()
    with admin(four, A) as etcd:
        for _ in range(300):
            with suppress(UnavailableError):
                etcd.put("fork")
    eventually(lambda: has_in_its_etcd(D, "fork"))
    assert [has_in_its_etcd(name, f"test/{KEY}") for name in (A, B, C, D)] == [False, True, True, False]

    four.resume(A)


def test_a_resumed_leader_that_splits_the_members_two_against_two_loses_nothing(four: LocalCluster) -> None:
    split_two_against_two(four)
    answers = []
    eventually(lambda: answers.append(answer(four)) or answers[-1] is not None)
    assert answers[-1] == {KEY}
    assert_whole(four, {KEY})


def test_no_etcd_is_left_waiting_for_an_old_member_to_find(members: LocalCluster) -> None:
    """Its etcd is started from the snapshot, past its supervisor."""
    slot = disk_of(members, A).slot()
    members.pause(A)
    take_snapshot(members, A)
    members.resume(A)
    members.kill(C)
    write(members, KEY, through=B)
    members.kill(A, B)
    members.wipe(A)
    members.start(A, C)
    await_reason(members, A, f"no answer from {B}")
    await_reason(members, C, "a quorum")
    members.kill(A)
    snapshot = members.home.data_dir(f"snapshot-of-{A}") / "catalog"
    with running_etcd(members.home, members.description.node(A), snapshot, slot=slot, peers={}):
        with pytest.raises(UnavailableError):
            keys(members, C, patience=10)
        assert not etcd_of(members, C)

    members.start(A, B)
    assert_whole(members, {KEY})


def tell_the_stores_of_another_cluster(cluster: LocalCluster) -> None:
    with reports.client(cluster.home, 60) as http:
        for store in cluster.description.having("store"):
            for name in MEMBERS:
                mark = json.dumps(Mark(name, "another-1-ff", Head(10**6, "ff"), 10**6))
                url = f"{store.url(Port.SUPERVISOR)}{MARK_PATH}/{store.name}"
                http.post(url, content=mark).raise_for_status()


def test_a_second_cluster_with_the_same_keys_and_witnesses_stops_no_member(members: LocalCluster) -> None:
    running = [etcd_of(members, name) for name in MEMBERS]
    tell_the_stores_of_another_cluster(members)
    for name in MEMBERS:
        write(members, name, through=name)
    assert [etcd_of(members, name) for name in MEMBERS] == running


def test_a_second_cluster_with_the_same_witnesses_condemns_no_disk_at_a_start(members: LocalCluster) -> None:
    members.kill(A, B, C)
    tell_the_stores_of_another_cluster(members)
    members.start(A, B)
    members.wait_until_ready(A, B)
