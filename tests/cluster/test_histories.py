"""A member that a restored catalog went on without, and that is back when all start after a power cut."""

import pytest

from graphquilt.cluster import processes, reports
from graphquilt.cluster.membership import starting
from graphquilt.cluster.membership.etcd import Admin
from graphquilt.cluster.reports import Position
from graphquilt.errors import UnavailableError
from tests.cluster.test_membership import (
    MEMBERS,
    A,
    B,
    C,
    assert_whole,
    await_reason,
    connect,
    disk_of,
    is_witnessed,
    members,
    write,
)
from tests.local_cluster import LocalCluster, eventually

__all__ = ["members"]


def commit(cluster: LocalCluster, key: str, *, times: int, noted_by: tuple[str, ...]) -> None:
    write(cluster, key, through=A)
    with connect(cluster, A) as catalog:
        revision = max(catalog.commit(expect={}, put={f"test/{key}": b"x"}) for _ in range(times))
    disks = [disk_of(cluster, name) for name in noted_by]
    eventually(lambda: all(disk.position(disk.slot()).revision >= revision for disk in disks))


def restore_two_and_cut_the_power(cluster: LocalCluster) -> None:
    cluster.kill(*MEMBERS)
    for name in (A, B):
        cluster.restore(name)
    cluster.start(A, B)
    eventually(lambda: cluster.report(A) and cluster.report(B))
    starting.resume(cluster.home)
    commit(cluster, "after the restore", times=1, noted_by=(A, B))
    cluster.kill(A, B)


def assert_that_it_gives_way(cluster: LocalCluster) -> None:
    cluster.start(C, A)
    await_reason(cluster, C, "a restore has parted")
    cluster.start(B)
    assert_whole(cluster, {"after the restore"})
    eventually(disk_of(cluster, C).folders_set_aside)


def test_a_later_disk_gives_way_though_it_was_restarted_further_on_than_the_restored_ones_are(
    members: LocalCluster,
) -> None:
    for name in (A, B):
        members.back_up(name)
    commit(members, "later", times=40, noted_by=())
    members.kill(*MEMBERS)
    members.start(*MEMBERS)
    disk = disk_of(members, C)
    eventually(lambda: (slot := disk.slot()) and disk.position(slot).restart)
    restore_two_and_cut_the_power(members)
    restored = disk_of(members, A)
    assert restored.position(restored.slot()).contradicts(disk.position(disk.slot()))
    assert_that_it_gives_way(members)


def test_a_disk_that_was_passed_over_gives_way_though_it_seems_only_to_lag(members: LocalCluster) -> None:
    """Its log goes on without any commit, and Raft may prefer that to the restored catalog's."""
    for name in (A, B):
        members.back_up(name)
    restore_two_and_cut_the_power(members)
    assert_that_it_gives_way(members)


def restore_one_and_cut_the_power(cluster: LocalCluster) -> None:
    cluster.kill(C)
    write(cluster, "while it was away", through=A)
    cluster.back_up(A)
    cluster.kill(A)
    cluster.restore(A)
    cluster.start(A)
    await_reason(cluster, A, "cluster resume")
    starting.resume(cluster.home)
    commit(cluster, "after the restore", times=1, noted_by=(A, B))
    disks = [disk_of(cluster, name) for name in (A, B)]
    eventually(lambda: all(disk.passed_over(disk.slot()) == [C] for disk in disks))
    cluster.kill(A, B)


def test_a_disk_that_was_passed_over_gives_way_to_the_sound_one_beside_a_restored_one(
    members: LocalCluster,
) -> None:
    restore_one_and_cut_the_power(members)
    members.start(B, C)
    await_reason(members, C, "a restore has parted")
    members.start(A)
    assert_whole(members, {"while it was away", "after the restore"})


def test_an_operator_may_let_a_disk_that_was_passed_over_make_a_quorum(members: LocalCluster) -> None:
    restore_one_and_cut_the_power(members)
    members.start(A, C)
    for name in (A, C):
        await_reason(members, name, "a restore has parted")
    starting.resume(members.home)
    members.start(B)
    assert_whole(members, {"while it was away", "after the restore"})


def restore_one_though_another_went_on(cluster: LocalCluster) -> None:
    """C's last commit is in its database, but it is too late to be in C's note."""
    write(cluster, "early", through=B)
    cluster.back_up(A)
    cluster.kill(B)
    write(cluster, "given up", through=C)
    disk = disk_of(cluster, C)
    slot = disk.folder / disk.slot()
    eventually(lambda: b"given up" in (slot / "member/snap/db").read_bytes())
    cluster.kill(A, C)
    (slot / "position").unlink(missing_ok=True)
    cluster.restore(A)
    cluster.start(A, B)
    eventually(lambda: cluster.report(A) and cluster.report(B))
    starting.resume(cluster.home)
    commit(cluster, "after the restore", times=1, noted_by=(A, B))
    cluster.kill(A, B)


def test_a_disk_whose_log_went_on_gives_way_before_it_is_noted_as_passed_over(members: LocalCluster) -> None:
    restore_one_though_another_went_on(members)
    disk = disk_of(members, B)
    for note in ("passed-over", "position", "restarts"):
        (disk.folder / disk.slot() / note).unlink(missing_ok=True)
    members.start(B, C)
    await_reason(members, C, "a restore has parted")
    members.start(A)
    assert_whole(members, {"early", "after the restore"})


def test_an_operator_cannot_let_a_disk_whose_log_went_on_make_a_quorum(
    members: LocalCluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    restore_one_though_another_went_on(members)
    members.start(A, C)
    for name in (A, C):
        await_reason(members, name, "a restore has parted")
    monkeypatch.setattr(starting, "_PATIENCE_SECONDS", 10)
    with pytest.raises(UnavailableError, match="still has no quorum"):
        starting.resume(members.home)
    for name in (A, C):
        assert "a restore has parted" in members.report(name).waiting["catalog"]
    members.start(B)
    assert_whole(members, {"early", "after the restore"})


def test_the_logs_of_one_history_are_read_as_etcd_has_them(members: LocalCluster) -> None:
    members.restart(A)
    with reports.client(members.home, 60) as http:
        write(members, "early", through=C)
        before = Admin(http, members.description.node(C)).status().applied
    write(members, "noted", through=C)
    members.kill(C)
    write(members, "last", through=A)
    disk = disk_of(members, A)
    eventually(lambda: b"test/last" in (disk.folder / disk.slot() / "member/snap/db").read_bytes())
    members.kill(A, B)
    ahead, behind = (disk.log(disk.slot()) for disk in (disk, disk_of(members, C)))
    assert before <= behind.committed < ahead.committed <= ahead.last
    assert not ahead.contradicts(behind)


@pytest.mark.parametrize(
    ("earlier", "expected"),
    [
        (((0, ""),), True),
        (((20, "z"), (10, "y"), (0, "")), True),
        (((25, "z"), (10, "y"), (0, "")), False),
        (((25, "z"),), False),
    ],
)
def test_disks_are_compared_at_the_last_revision_that_both_have(earlier: tuple, expected: bool) -> None:
    first, second = Position(35, 31, "x", earlier), Position(22, 10, "y", ((0, ""),))
    assert first.contradicts(second) == second.contradicts(first) == expected


def test_an_old_copy_that_never_had_a_quorum_has_passed_over_nobody(members: LocalCluster) -> None:
    members.restart(C)  # So it has a former slot.
    eventually(lambda: is_witnessed(members, C))
    members.back_up(A)
    members.kill(*MEMBERS)
    members.restore(A)
    members.start(B)
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("GRAPHQUILT_CRASH_AT", "member-resuming")
        members.start(A)
    eventually(lambda: members.report(A) and members.report(B))
    with pytest.raises(UnavailableError, match=f"{A} did not take the request"):
        starting.resume(members.home)
    eventually(lambda: not processes.supervisor_pid(members.home, A))
    assert disk_of(members, A).doubt() == {C}
    members.start(C)
    members.wait_until_ready(B, C)
    members.start(A)
    assert_whole(members, set())
    eventually(lambda: disk_of(members, A).doubt() is None)
    with reports.client(members.home, 60) as http:
        assert not Admin(http, members.description.node(C)).has("era")
    assert not disk_of(members, C).folders_set_aside()
