"""The catalog's members, when a copy rots, a disk goes back in time, or a voter is missing."""

import socket
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing
from pathlib import Path
from unittest.mock import Mock

import pytest

from graphquilt.cluster import reports, restore
from graphquilt.cluster.chain import HEAD, Chain, Link
from graphquilt.cluster.health import cluster_status
from graphquilt.cluster.marks import highest_head
from graphquilt.cluster.membership import checkup
from graphquilt.cluster.membership.etcd import Admin
from graphquilt.errors import OutcomeUnknownError, RefusedError, UnavailableError
from graphquilt.home import Port
from graphquilt.runs.patience import patiently
from graphquilt.storage.catalog import etcd
from graphquilt.storage.catalog.head import HEAD_KEY, Head
from support.services import flip_in_place
from tests.cluster.members import (
    MEMBERS,
    A,
    B,
    C,
    D,
    admin,
    answer,
    assert_whole,
    await_listeners,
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
    write,
)
from tests.local_cluster import LocalCluster, eventually

__all__ = ["four", "members", "three"]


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


@pytest.mark.parametrize(("layout", "disk"), [("members", "intact"), ("four", "intact"), ("four", "empty")])
def test_the_leaders_rot_does_not_spread_to_a_member_that_rejoins(request, layout: str, disk: str) -> None:
    """A long log is dropped, so that a new member is sent the leader's database."""
    cluster = request.getfixturevalue(layout)
    write(cluster, "kept", through=A)
    leader = leader_of(cluster)
    follower = next(name for name in MEMBERS if name != leader)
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
    write(members, "known to A and C alone", through=C)
    members.kill(A, C)
    members.restore(A)
    (disk_of(members, C).folder / "witness").chmod(0o400)
    members.start(*MEMBERS)
    await_reason(members, A, "cluster restore")
    eventually(lambda: all(map(members.report, MEMBERS)))
    restore.restore(members.home)
    assert_whole(members, {"known to A and C alone"})


def go_on_without_c_and_roll_a_back(three: LocalCluster) -> None:
    """To a snapshot from when all were stopped."""
    three.kill(*MEMBERS)
    take_snapshot(three, A)
    three.start(*MEMBERS)
    three.wait_until_ready(*MEMBERS)
    three.kill(C)
    write(three, "known to A and B alone", through=B)
    await_listeners(three, A, B)
    three.kill(A, B)
    roll_back(three, A)
    three.start(A, C)
    for name in (A, C):
        await_reason(three, name, B)


def test_a_snapshot_of_a_stopped_machine_does_not_vote_and_no_last_copy_is_deleted(
    three: LocalCluster,
) -> None:
    go_on_without_c_and_roll_a_back(three)
    assert not etcd_of(three, A) + etcd_of(three, C)
    restore.restore(three.home, accept_loss=True)
    three.start(B)
    eventually(lambda: any(f"without {B}'s disk" in each for each in cluster_status(three.home).warnings))
    three.restart(B)
    kept = [path for folder in three.report(B).catalog_set_aside for path in Path(folder).rglob("*.wal")]
    assert any(b"known to A and B alone" in path.read_bytes() for path in kept)


def test_two_machines_of_three_wait_after_a_power_cut_and_say_what_for(three: LocalCluster) -> None:
    """They cannot tell this from the scene in which one of them is a snapshot. See docs/limits.md."""
    write(three, "kept", through=A)
    await_listeners(three, *MEMBERS)
    three.kill(*MEMBERS)
    three.start(A, C)
    for name in (A, C):
        await_reason(three, name, f"may be an old copy; `graphquilt cluster restore` goes on without {B}")
    restore.restore(three.home, accept_loss=True)
    assert answer(three) == {"kept"}


@pytest.mark.parametrize("ending", ["it returns", "the operator resumes"])
def test_a_member_whose_only_listener_is_lost_confirms_nothing_with_one_that_returns(
    three: LocalCluster, ending: str
) -> None:
    """A and B could restart from a snapshot of A that is taken now, and neither would know better."""
    three.pause(C)
    await_listeners(three, A, B)
    three.kill(B)
    three.resume(C)
    with closing(three.home.catalog()) as catalog, pytest.raises(UnavailableError):
        catalog.commit(expect={}, put={"runs/one": b"{}"})
    await_reason(three, A, B)

    if ending == "it returns":
        three.start(B)
    else:
        restore.restore(three.home, accept_loss=True)
    three.wait_until_ready(A, C)
    with closing(three.home.catalog()) as catalog:
        assert catalog.get("runs/one") is None
        assert patiently(lambda: catalog.commit(expect={}, put={"runs/one": b"{}"}), 120)


def test_a_snapshot_of_a_stopped_machine_loses_nothing_when_the_late_member_boots(
    three: LocalCluster,
) -> None:
    """Nobody steps in after the disk has gone back."""
    go_on_without_c_and_roll_a_back(three)
    with pytest.raises(UnavailableError):
        keys(three, A, patience=25)
    three.start(B)
    assert_whole(three, {"known to A and B alone"})


def test_a_snapshot_from_the_moment_of_anothers_death_does_not_vote_with_that_one(
    three: LocalCluster,
) -> None:
    """Their disks are in step, just as after a power cut. That is why no pair may go on after one."""
    three.pause(A)
    three.kill(B)
    take_snapshot(three, A)
    three.resume(A)
    with closing(three.home.catalog()) as catalog:
        assert patiently(lambda: catalog.commit(expect={}, put={"runs/two": b"{}"}), 120)
    three.kill(A, C)
    roll_back(three, A)
    three.start(A, B)
    for name in (A, B):
        await_reason(three, name, f"{C}, since its own disk may be an old copy")

    three.start(C)
    three.wait_until_ready(*MEMBERS)
    with closing(three.home.catalog()) as catalog:
        assert catalog.get("runs/two")


def go_on_without_c_after_a_snapshot_of_a(three: LocalCluster, absence: str) -> bool:
    """Whether that went as planned, with a snapshot that names both listeners.

    On a busy machine A or B may hear C last and name it alone, and then rightly confirms nothing without it.
    """

    def named_by(name: str) -> tuple[frozenset[str], frozenset[str]] | None:
        own = disk_of(three, name).own_mark()
        return own and (own.listeners, own.former)

    await_listeners(three, *MEMBERS)
    three.pause(A)
    getattr(three, absence)(C)
    take_snapshot(three, A)
    names_both = named_by(A) == ({B, C}, set())
    three.resume(A)
    while names_both and (named := [named_by(A), named_by(B)]) != [({B}, set()), ({A}, set())]:
        if any({C} in each for each in named if each):
            return False
        time.sleep(0.1)
    return names_both


@pytest.mark.parametrize("absence", ["kill", "pause"])
def test_an_empty_machine_does_not_vouch_for_a_snapshot(three: LocalCluster, absence: str) -> None:
    while not go_on_without_c_after_a_snapshot_of_a(three, absence):
        (three.start if absence == "kill" else three.resume)(C)
    write(three, "known to A and B alone", through=B)
    three.kill(A, B)
    take_snapshot(three, B)
    three.wipe(B)
    roll_back(three, A)
    three.start(A, B)
    (three.start if absence == "kill" else three.resume)(C)
    eventually(lambda: all(map(three.report, MEMBERS)))

    with pytest.raises(UnavailableError):
        keys(three, A, patience=25)
    with pytest.raises(RefusedError):
        restore.restore(three.home)

    three.kill(B)
    roll_back(three, B)
    three.start(B)
    assert_whole(three, {"known to A and B alone"})


def test_an_empty_member_and_one_that_was_paused_do_not_vouch_for_a_snapshot(members: LocalCluster) -> None:
    stores = members.names("store")
    write(members, "known to all", through=C)
    members.kill(A)
    take_snapshot(members, A)
    members.pause(C)
    members.kill(B)  # Or its later words would wait for C in an open connection.
    members.start(A, B)
    write(members, "known to A and B alone", through=B)
    members.kill(A, B, *stores)
    take_snapshot(members, B)
    members.wipe(B)
    roll_back(members, A)
    members.start(A, B)
    members.resume(C)
    eventually(lambda: all(map(members.report, MEMBERS)))

    with pytest.raises(UnavailableError):
        keys(members, A, patience=25)
    await_reason(members, A, f"{', '.join(stores)}, since its own disk may be an old copy")

    members.kill(B)
    roll_back(members, B)
    members.start(B, *stores)
    assert_whole(members, {"known to all", "known to A and B alone"})


def test_one_of_three_machines_is_replaced_while_another_is_down(three: LocalCluster) -> None:
    write(three, "known to all", through=C)
    eventually(lambda: (report := three.report(A)) and report.has_heard(C, report.catalog_epoch))
    three.kill(C)
    write(three, "known to A and B alone", through=B)
    await_listeners(three, A, B)
    three.kill(B)
    three.wipe(B)
    three.start(B, C)
    assert_whole(three, {"known to all", "known to A and B alone"})


def test_stores_without_their_disks_do_not_vouch_for_a_snapshot(members: LocalCluster) -> None:
    stores = members.names("store")
    members.pause(A)
    members.kill(C)
    take_snapshot(members, A)
    members.resume(A)
    write(members, "known to A and B alone", through=B)
    members.kill(A, B, *stores)
    roll_back(members, A)
    for store in stores:
        members.wipe(store)
    members.start(A, C, *stores)
    eventually(lambda: all(map(members.report, [A, C, *stores])))

    with pytest.raises(UnavailableError):
        keys(members, A, patience=25)

    members.start(B)
    assert_whole(members, {"known to A and B alone"})


def test_a_snapshot_from_just_before_a_commit_is_known_to_be_old(members: LocalCluster) -> None:
    """Each of many commits leaves a later mark with the witnesses, which no timer could do."""
    members.kill(C)
    write(members, "a quorum", through=A)
    with closing(members.home.catalog()) as catalog:
        for _ in range(10):
            snapshot = disk_of(members, A).own_mark().mark
            assert catalog.commit(expect={}, put={"runs/one": b"{}"})
            answers = reports.ask(members.home, members.description.having("store")).values()
            marks = [mark for report in answers for mark in report.marks if mark.member == A]
            assert sum(not snapshot.follows(mark) for mark in marks) >= 2
            assert highest_head(marks) == Head.parse(catalog.get(HEAD_KEY).value)


def test_nothing_is_committed_that_too_few_witnesses_would_know_of(members: LocalCluster) -> None:
    members.kill(C, *members.names("store"))
    with closing(members.home.catalog()) as catalog:
        with pytest.raises(UnavailableError):
            catalog.commit(expect={}, put={"runs/one": b"{}"})
        await_reason(members, A, "may be an old copy")
        assert not etcd_of(members, A)
        members.start(*members.names("store"))
        assert patiently(lambda: catalog.get("runs/one"), 120) is None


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
    disk.record(own._replace(mark=own.mark._replace(head=Head(own.mark.head.number + 3, "lost"))))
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


def test_two_machines_of_three_outlive_restarts_without_an_operator(three: LocalCluster) -> None:
    write(three, "kept", through=A)
    (its_etcd,) = etcd_of(three, A)
    three.kill(C)
    its_etcd.kill()
    write(three, "after its etcd", through=A)

    await_listeners(three, A, B)
    three.restart(A)
    assert keys(three, A) == {"kept", "after its etcd"}


def test_members_that_outlived_the_stores_resume_without_one_of_them(members: LocalCluster) -> None:
    write(members, "kept", through=A)
    members.kill(*members.names("store"))
    write(members, "without the stores", through=A)
    members.kill(*MEMBERS)
    members.start(A, B, *members.names("store"))
    members.wait_until_ready(A, B)
    assert keys(members, B) == {"kept", "without the stores"}


@pytest.mark.parametrize("step", ["member-removed", "member-sealed"])
def test_losing_a_disk_while_there_are_two_voters_loses_nothing(
    members: LocalCluster, tmp_path: Path, step: str
) -> None:
    """Two disks of three are gone, so this takes a restore."""
    members.kill(C)
    members.wipe(C)
    crash_during_rejoin(members, C, step, tmp_path)
    assert len([each for each in identities(members, A) if not each.is_learner]) == 2
    write(members, "the last", through=B)
    members.kill(A, B)
    members.wipe(B)
    members.start(*MEMBERS)
    await_reason(members, B, "cluster restore")
    eventually(lambda: all(map(members.report, MEMBERS)))
    restore.restore(members.home, accept_loss=True)
    assert_whole(members, {"the last"})


def test_a_leader_through_which_no_commit_passes_says_so_and_stands_down(
    members: LocalCluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    def lose_it(_: Admin) -> None:
        raise UnavailableError("its packets were too large")

    def check(name: str) -> checkup.Checkup:
        node, answers = members.description.node(name), Mock()
        fresh = checkup.Checkup(members.home, node, disk_of(members, name), http, answers)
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


@pytest.mark.parametrize(("slow", "hands_over"), [("BCD", True), ("BC", False), ("ABCD", False)])
def test_a_leader_hands_over_if_only_its_links_are_slow(idle_cluster, monkeypatch, slow, hands_over) -> None:
    names = dict(zip((A, B, C, D), "ABCD", strict=True))
    clock, hand_over = [1.0], Mock()

    def its_etcd(_, node) -> Mock:
        def status() -> Mock:
            clock[0] += 0.6 * (names[node.name] in slow)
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
