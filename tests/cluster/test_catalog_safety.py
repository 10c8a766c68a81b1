"""The catalog's members, when a copy rots, a disk goes back in time, or a voter is missing."""

import socket
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing
from pathlib import Path
from unittest.mock import Mock

import pytest

from graphquilt.cluster import reports, restore
from graphquilt.cluster.chain import HEAD, Chain, Link
from graphquilt.cluster.health import cluster_status
from graphquilt.cluster.marks import HEAD_KEY, Head, highest_head
from graphquilt.cluster.membership import checkup
from graphquilt.cluster.membership.etcd import Admin
from graphquilt.errors import OutcomeUnknownError, RefusedError, UnavailableError
from graphquilt.home import Port
from graphquilt.runs.patience import patiently
from graphquilt.storage.catalog import etcd
from support.services import flip_in_place
from tests.cluster.members import (
    MEMBERS,
    THREE,
    A,
    B,
    C,
    D,
    admin,
    assert_whole,
    await_reason,
    connect,
    crash_during_rejoin,
    disk_of,
    etcd_of,
    four,
    identities,
    identity_of,
    keys,
    leader_of,
    members,
    roll_back,
    slot_of,
    take_snapshot,
    three,
    three_with_stores,
    write,
)
from tests.local_cluster import LocalCluster, eventually

__all__ = ["four", "members", "three", "three_with_stores"]


def rot(cluster: LocalCluster, name: str, key: str) -> None:
    """The member is paused meanwhile, or it might move the page that has the key."""
    database, text = slot_of(cluster, name) / "member/snap/db", f"test/{key}".encode()
    eventually(lambda: text in database.read_bytes())
    cluster.pause(name)
    flip_in_place(database, text)
    cluster.resume(name)


def test_a_member_whose_copy_has_rotted_replaces_it(three: LocalCluster) -> None:
    write(three, "kept", through=A)
    damaged = slot_of(three, B)
    rot(three, B, "kept")
    eventually(lambda: disk_of(three, B).slot() not in (None, damaged.name))
    assert_whole(three, {"kept"})


@pytest.mark.parametrize(("layout", "disk"), [("three", "intact"), ("four", "intact"), ("four", "empty")])
def test_the_leaders_rot_does_not_spread_to_a_member_that_rejoins(request, layout: str, disk: str) -> None:
    """A long log is dropped, so that a new member is sent the leader's database."""
    cluster = request.getfixturevalue(layout)
    write(cluster, "kept", through=A)
    leader = leader_of(cluster)
    follower = next(name for name in THREE if name != leader)
    shorten_the_log(cluster, leader)
    cluster.kill(follower)
    if disk == "empty":
        cluster.wipe(follower)
    rot(cluster, leader, "kept")
    cluster.start(follower)
    cluster.wait_until_ready(follower)
    assert keys(cluster, follower) == {"kept"}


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
    cluster.start(A, B, D, *cluster.names("store"))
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
    members.kill(B)
    write(members, "known to C alone", through=C)
    members.kill(A, C, D)
    members.wipe(D)
    members.restore(A)
    (disk_of(members, C).folder / "witness").chmod(0o400)
    members.start(*MEMBERS)
    await_reason(members, A, "cluster restore")
    eventually(lambda: all(map(members.report, MEMBERS)))
    restore.restore(members.home)
    assert_whole(members, {"known to C alone"})


def go_on_without_c_and_roll_a_back(four: LocalCluster) -> None:
    """To a snapshot from when all were stopped. Then all are stopped again."""
    four.kill(*MEMBERS)
    take_snapshot(four, A)
    four.start(*MEMBERS)
    four.wait_until_ready(*MEMBERS)
    four.kill(C)
    write(four, "not known to C", through=B)
    four.kill(A, B, D)
    roll_back(four, A)


def start_all_but_b(four: LocalCluster) -> None:
    four.start(A, C, D)
    for name in (A, C, D):
        await_reason(four, name, B)


def test_a_snapshot_of_a_stopped_machine_does_not_vote_and_no_last_copy_is_deleted(
    four: LocalCluster,
) -> None:
    go_on_without_c_and_roll_a_back(four)
    four.wipe(D)
    start_all_but_b(four)
    assert not etcd_of(four, A) + etcd_of(four, C)
    restore.restore(four.home, accept_loss=True)
    four.start(B)
    eventually(lambda: any(f"without {B}'s disk" in each for each in cluster_status(four.home).warnings))
    four.restart(B)
    kept = [path for folder in four.report(B).catalog_set_aside for path in Path(folder).rglob("*.wal")]
    assert any(b"not known to C" in path.read_bytes() for path in kept)


def test_a_snapshot_of_a_stopped_machine_loses_nothing_when_the_late_member_boots(
    four: LocalCluster,
) -> None:
    """Nobody steps in after the disk has gone back."""
    go_on_without_c_and_roll_a_back(four)
    start_all_but_b(four)
    with pytest.raises(UnavailableError):
        keys(four, A, patience=25)
    four.start(B)
    assert_whole(four, {"not known to C"})


def test_a_snapshot_from_the_moment_of_anothers_death_does_not_vote_with_that_one(
    four: LocalCluster,
) -> None:
    """Their disks are in step, just as after a power cut."""
    four.pause(A)
    four.kill(B)
    take_snapshot(four, A)
    four.resume(A)
    with closing(four.home.catalog()) as catalog:
        assert patiently(lambda: catalog.commit(expect={}, put={"runs/two": b"{}"}), 120)
    four.kill(A, C, D)
    roll_back(four, A)
    four.start(A, B, D)
    await_reason(four, A, f"{C}, since its own disk is an old copy")
    await_reason(four, B, f"a quorum: no answer from {C}")

    four.start(C)
    four.wait_until_ready(*MEMBERS)
    with closing(four.home.catalog()) as catalog:
        assert catalog.get("runs/two")


@pytest.mark.parametrize("absence", ["kill", "pause"])
def test_an_empty_machine_does_not_vouch_for_a_snapshot(four: LocalCluster, absence: str) -> None:
    four.pause(A)
    getattr(four, absence)(C)
    take_snapshot(four, A)
    four.resume(A)
    write(four, "not known to C", through=B)
    four.kill(A, B, D)
    take_snapshot(four, B)
    four.wipe(B)
    roll_back(four, A)
    four.start(A, B)
    (four.start if absence == "kill" else four.resume)(C)
    eventually(lambda: all(map(four.report, THREE)))

    with pytest.raises(UnavailableError):
        keys(four, A, patience=25)
    with pytest.raises(RefusedError):
        restore.restore(four.home)

    four.kill(B)
    roll_back(four, B)
    four.start(B, D)
    assert_whole(four, {"not known to C"})


def test_an_empty_member_and_one_that_was_paused_do_not_vouch_for_a_snapshot(members: LocalCluster) -> None:
    stores = members.names("store")
    write(members, "known to all", through=C)
    members.kill(A)
    take_snapshot(members, A)
    members.pause(C)
    members.kill(B, D)  # Or their later words would wait for C in an open connection.
    members.start(A, B, D)
    write(members, "not known to C", through=B)
    members.kill(A, B, D, *stores)
    take_snapshot(members, B)
    members.wipe(B)
    roll_back(members, A)
    members.start(A, B)
    members.resume(C)
    eventually(lambda: all(map(members.report, THREE)))

    with pytest.raises(UnavailableError):
        keys(members, A, patience=25)
    await_reason(members, A, f"a quorum: no answer from {D}")

    members.kill(B)
    roll_back(members, B)
    members.start(B, D, *stores)
    assert_whole(members, {"known to all", "not known to C"})


def test_a_machine_is_replaced_while_another_is_down(four: LocalCluster) -> None:
    write(four, "known to all", through=C)
    eventually(lambda: (report := four.report(A)) and report.has_heard(C, report.catalog_epoch))
    four.kill(C)
    write(four, "not known to C", through=B)
    four.kill(B)
    four.wipe(B)
    four.start(B, C)
    assert_whole(four, {"known to all", "not known to C"})


def test_stores_without_their_disks_do_not_vouch_for_a_snapshot(members: LocalCluster) -> None:
    stores = members.names("store")
    members.pause(A)
    members.kill(C)
    take_snapshot(members, A)
    members.resume(A)
    write(members, "not known to C", through=B)
    members.kill(A, B, *stores)
    roll_back(members, A)
    for store in stores:
        members.wipe(store)
    members.start(A, C, *stores)
    eventually(lambda: all(map(members.report, [A, C, *stores])))

    with pytest.raises(UnavailableError):
        keys(members, A, patience=25)

    members.start(B)
    assert_whole(members, {"not known to C"})


def test_a_snapshot_from_just_before_a_commit_is_known_to_be_old(members: LocalCluster) -> None:
    """Each of many commits leaves a later mark with the witnesses, which no timer could do."""
    members.kill(C)
    write(members, "a quorum", through=A)
    with closing(members.home.catalog()) as catalog:
        for _ in range(10):
            snapshot = disk_of(members, A).own_mark()
            assert catalog.commit(expect={}, put={"runs/one": b"{}"})
            answers = reports.ask(members.home, [members.description.node(name) for name in (B, D)]).values()
            marks = [mark for report in answers for mark in report.marks if mark.member == A]
            assert sum(not snapshot.follows(mark) for mark in marks) >= 2
            assert highest_head(marks) == Head.parse(catalog.get(HEAD_KEY).value)


def test_writers_that_race_through_every_gateway_each_commit_once(four: LocalCluster) -> None:
    def count(name: str) -> list[int]:
        won = []
        with connect(four, name) as catalog:
            while len(won) < 15:
                entry = catalog.get("test/count")
                value = int(entry.value) + 1
                put = {"test/count": b"%d" % value, f"won/{value}": name.encode()}
                try:
                    catalog.commit(expect={}, put={f"test/{name}": b""})
                    if catalog.commit(expect={"test/count": entry.revision}, put=put):
                        won.append(value)
                except OutcomeUnknownError:
                    if (winner := catalog.get(f"won/{value}")) and winner.value == name.encode():
                        won.append(value)
        return won

    with closing(four.home.catalog()) as catalog, ThreadPoolExecutor(4) as pool:
        catalog.commit(expect={}, put={"test/count": b"0"})
        won = [value for each in pool.map(count, (A, B, C, D)) for value in each]
        assert (sorted(won), catalog.get("test/count").value) == (list(range(1, 61)), b"60")


def test_a_member_whose_etcd_falls_behind_its_mark_answers_nothing_and_is_replaced(
    four: LocalCluster,
) -> None:
    """Its mark stays while its data goes back, as if a resumed leader had overwritten that."""
    write(four, "kept", through=A)
    before = identity_of(four, B)
    four.kill(B)
    disk = disk_of(four, B)
    own = disk.own_mark()
    disk.record(own._replace(head=Head(own.head.number + 3, "lost")))
    four.start(B)
    eventually(disk.folders_set_aside)
    assert_whole(four, {"kept"})
    assert identity_of(four, B).id != before.id


def test_a_member_with_a_rival_head_of_the_same_revision_takes_no_further_commit(four: LocalCluster) -> None:
    """Or its head would be the others' again, while its data is not."""
    write(four, "kept", through=A)
    with admin(four, A) as member:

        def read_rival(_: dict) -> dict:
            reply = member.call("kv/range", **HEAD)
            rival = Link.of(reply).head._replace(nonce="rival")
            reply["kvs"][0]["value"] = etcd.as_text(rival.encode())
            return reply | {"succeeded": True}

        chain = Chain(read_rival, lambda request: member.call("kv/txn", **request))
        with pytest.raises(UnavailableError):
            chain.commit({"compare": [], "success": [{"request_put": {"key": etcd.as_text(b"test/next")}}]})
    assert keys(four, A) == {"kept"}


def test_a_revision_of_an_earlier_epoch_meets_no_expectation(four: LocalCluster) -> None:
    with closing(four.home.catalog()) as catalog:
        before = catalog.commit(expect={}, put={"test/key": b""})
        restore.restore(four.home)
        after = patiently(lambda: catalog.commit(expect={}, put={"test/key": b""}), 120)
        assert after > before
        assert catalog.get("test/key").revision == after
        same_in_etcd = after - (1 << 40)
        assert catalog.commit(expect={"test/key": same_in_etcd}, put={"test/key": b"late"}) is None
        assert catalog.commit(expect={"test/missing": before}, put={"test/key": b"late"}) is None


def test_three_machines_of_four_outlive_restarts_without_an_operator(four: LocalCluster) -> None:
    write(four, "kept", through=A)
    (its_etcd,) = etcd_of(four, A)
    four.kill(C)
    its_etcd.kill()
    write(four, "after its etcd", through=A)

    four.restart(A)
    assert keys(four, A) == {"kept", "after its etcd"}


def test_members_that_outlived_the_stores_resume_without_one_of_them(members: LocalCluster) -> None:
    write(members, "kept", through=A)
    members.kill(*members.names("store"))
    write(members, "without the stores", through=A)
    members.kill(*MEMBERS)
    members.start(A, B, D, *members.names("store"))
    members.wait_until_ready(A, B)
    assert keys(members, B) == {"kept", "without the stores"}


@pytest.mark.parametrize("step", ["member-removed", "member-sealed"])
def test_losing_a_disk_while_there_are_two_voters_loses_nothing(
    three_with_stores: LocalCluster, tmp_path: Path, step: str
) -> None:
    """Two disks of three are gone, so this takes a restore."""
    write(three_with_stores, "the last", through=B)
    three_with_stores.kill(C)
    three_with_stores.wipe(C)
    crash_during_rejoin(three_with_stores, C, step, tmp_path)
    assert len([each for each in identities(three_with_stores, A) if not each.is_learner]) == 2
    three_with_stores.kill(A, B)
    three_with_stores.wipe(B)
    three_with_stores.start(*THREE)
    await_reason(three_with_stores, B, "cluster restore")
    eventually(lambda: all(map(three_with_stores.report, THREE)))
    restore.restore(three_with_stores.home, accept_loss=True)
    assert_whole(three_with_stores, {"the last"})


def test_a_leader_through_which_no_commit_passes_says_so_and_stands_down(
    three: LocalCluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    def lose_it(_: Admin) -> None:
        raise UnavailableError("its packets were too large")

    def check(name: str) -> checkup.Checkup:
        node, answers = three.description.node(name), Mock()
        fresh = checkup.Checkup(three.home, node, disk_of(three, name), http, answers)
        assert fresh.look() is None
        return fresh

    monkeypatch.setattr(checkup, "STAND_DOWN_SECONDS", 0)
    monkeypatch.setattr(checkup, "REPORT_SECONDS", 0)
    with reports.client(three.home, 60) as http:
        checkups = {name: check(name) for name in THREE}
        assert [each.look() for each in checkups.values() for _ in range(2)] == [None] * 6
        monkeypatch.setattr(Admin, "probe", lose_it)
        leader = checkups.pop(leader_of(three))
        assert leader.look() == checkup.COMMITS
        with pytest.raises(UnavailableError, match="no commit passes"):
            leader.look()
        assert [each.look() for each in checkups.values() for _ in range(2)] == [None] * 4


@pytest.mark.parametrize(("slow", "hands_over"), [("BCD", True), ("BC", False), ("ABCD", False)])
@pytest.mark.parametrize("round_trip", [0.6, 0.17])
def test_a_leader_hands_over_if_only_its_links_are_slow(
    idle_cluster, monkeypatch, slow, hands_over, round_trip
) -> None:
    names = dict(zip((A, B, C, D), "ABCD", strict=True))
    clock, hand_over = [1.0], Mock()

    def its_etcd(_, node) -> Mock:
        def status() -> Mock:
            clock[0] += round_trip * (names[node.name] in slow)
            return Mock(is_leader=node.name == A)

        voters = [Mock(node=name, is_learner=False) for name in names]
        return Mock(node=node, status=status, identities=lambda: voters, awaited=list, hand_over=hand_over)

    monkeypatch.setattr(checkup, "Admin", its_etcd)
    monkeypatch.setattr(checkup, "time", Mock(monotonic=lambda: clock[0]))
    node = idle_cluster.description.node(A)
    leader = checkup.Checkup(
        idle_cluster.home, node, Mock(slot=lambda: None, folder=idle_cluster.home.path), Mock(), Mock()
    )
    for _ in range(3):
        assert not hand_over.called
        leader.look()
        clock[0] += checkup.STAND_DOWN_SECONDS
    assert hand_over.called == hands_over


def test_a_member_through_which_no_read_passes_is_not_ready(members: LocalCluster) -> None:
    members.kill(B, C)
    await_reason(members, A, "a quorum")
