"""A catalog member that returns with an empty, corrupt or old disk, with real etcd processes."""

import itertools
import shutil
from contextlib import suppress
from pathlib import Path

import pytest

from graphquilt.cluster import restore
from graphquilt.errors import UnavailableError, UsageError
from tests.cluster.members import (
    MEMBERS,
    THREE,
    A,
    B,
    C,
    D,
    answer,
    assert_whole,
    await_reason,
    connect,
    crash_during_rejoin,
    disk_of,
    etcd_of,
    four,
    identity_of,
    keys,
    lengthen_log,
    machines,
    make_leader,
    members,
    roll_back,
    running,
    start_all,
    take_snapshot,
    three,
    write,
)
from tests.local_cluster import LocalCluster, eventually

__all__ = ["four", "members", "three"]
STEPS = "member-removed", "member-added", "member-caught-up", "member-sealed"


@pytest.mark.parametrize("layout", ["three", "four"])
def test_a_member_returns_under_a_new_identity_unless_its_disk_is_intact(request, layout: str) -> None:
    cluster = request.getfixturevalue(layout)
    faults = {"intact": lambda name: None, "empty": cluster.wipe, "corrupt": cluster.corrupt}
    faults["old"] = cluster.restore
    faults["a snapshot"] = lambda name: roll_back(cluster, name)
    faults["a torn database"] = lambda name: cluster.corrupt(name, "db")
    cluster.back_up(A)
    cluster.pause(B)
    take_snapshot(cluster, B)
    cluster.resume(B)
    written = set()
    for name, (label, fault) in zip(itertools.cycle(THREE), faults.items()):
        write(cluster, label, through=name)
        written.add(label)
        before = identity_of(cluster, name)
        cluster.kill(name)
        fault(name)
        cluster.start(name)
        assert_whole(cluster, written)
        assert (identity_of(cluster, name).id == before.id) == (label == "intact")


@pytest.mark.parametrize("disk", ["old", "empty", "a snapshot"])
def test_a_forgetful_member_of_four_does_not_vote_while_another_is_down(
    four: LocalCluster, disk: str
) -> None:
    four.back_up(A)
    four.pause(A)
    take_snapshot(four, A)
    four.resume(A)
    four.kill(D)
    write(four, "not known to D", through=B)
    four.kill(A, B, C)
    {"old": four.restore, "empty": four.wipe}.get(disk, lambda name: roll_back(four, name))(A)
    four.start(A, C, D)
    await_reason(four, A, B)
    for name in (C, D):
        await_reason(four, name, f"a quorum: no answer from {B}")
    assert answer(four) is None
    assert not etcd_of(four, A)

    four.start(B)
    assert_whole(four, {"not known to D"})


@pytest.mark.parametrize(("size", "lost"), [(4, [A]), (4, [D]), (5, [B]), (6, [A, D])])
def test_a_power_cut_that_some_do_not_survive_needs_no_operator(
    tmp_path: Path, size: int, lost: list
) -> None:
    """The members have no witnesses but each other, and one of those that are left lags."""
    with running(tmp_path / "cluster", size, has_stores=False) as cluster:
        start_all(cluster).kill(C)
        write(cluster, "kept", through=A)
        cluster.kill(*set(machines(cluster)) - {C})
        cluster.start(*set(machines(cluster)) - set(lost))
        write(cluster, "afterwards", through=C)
        assert answer(cluster) == {"kept", "afterwards"}


@pytest.mark.parametrize("disk", ["old", "empty"])
def test_a_forgetful_member_forms_no_quorum_with_one_that_lags(members: LocalCluster, disk: str) -> None:
    members.back_up(A)
    members.kill(C)
    write(members, "not known to C", through=B)
    members.pause(B)
    members.kill(A)
    members.restore(A) if disk == "old" else members.wipe(A)
    members.start(A, C)

    await_reason(members, C, "a quorum")
    with pytest.raises(UnavailableError):
        keys(members, C, patience=6)

    members.resume(B)
    assert_whole(members, {"not known to C"})


@pytest.mark.parametrize("disk", ["old", "empty"])
def test_a_forgetful_member_forms_no_quorum_with_one_that_lags_when_no_store_is_a_witness(
    members: LocalCluster, disk: str
) -> None:
    """The stores, which would know of the commit, are stopped."""
    cluster = members
    cluster.back_up(A)
    cluster.kill(C)
    write(cluster, "not known to C", through=B)
    cluster.kill(*cluster.names("store"))
    cluster.pause(B)
    cluster.kill(A)
    cluster.restore(A) if disk == "old" else cluster.wipe(A)
    cluster.start(A, C)

    # Both have seen that B is silent, and have decided what to do about it.
    await_reason(cluster, A, B)
    await_reason(cluster, C, B)
    for name in (C, A):
        with pytest.raises(UnavailableError):
            keys(cluster, name, patience=6)

    cluster.resume(B)
    assert_whole(cluster, {"not known to C"})


def test_the_seal_alone_keeps_a_restored_member_from_voting(members: LocalCluster) -> None:
    """Its disk is given the latest mark, so that the witnesses cannot tell that it is old."""
    members.back_up(A)
    members.kill(C)
    write(members, "not known to C", through=B)
    members.pause(B)
    members.kill(A)
    disk = disk_of(members, A)
    latest = disk.own_mark()
    members.restore(A)
    disk.record(latest)
    members.start(A, C)

    await_reason(members, A, "its own disk is an old copy")
    await_reason(members, C, "a quorum")
    with pytest.raises(UnavailableError):
        keys(members, C, patience=6)

    members.resume(B)
    assert_whole(members, {"not known to C"})


def test_a_member_reports_the_peers_that_it_cannot_reach(members: LocalCluster) -> None:
    def unreachable() -> list[str]:
        return list(members.report(A).unreachable["catalog"])

    members.kill(C)
    eventually(lambda: unreachable() == [C])
    members.start(C)
    eventually(lambda: unreachable() == [])


def test_a_snapshot_that_keeps_the_seal_forms_no_quorum_with_one_that_lags(members: LocalCluster) -> None:
    members.pause(A)
    take_snapshot(members, A)
    members.resume(A)
    members.kill(C)
    write(members, "not known to C", through=B)
    members.kill(A, B)
    roll_back(members, A)
    assert disk_of(members, A).state() == "sound"
    members.start(A, C)

    await_reason(members, A, f"{B}, since its own disk is an old copy")
    await_reason(members, C, "a quorum")
    with pytest.raises(UnavailableError):
        keys(members, C, patience=6)

    members.start(B)
    assert_whole(members, {"not known to C"})


def test_a_member_without_its_volume_does_not_vouch_for_a_snapshot_while_the_stores_boot(
    members: LocalCluster, tmp_path: Path
) -> None:
    stores = members.names("store")
    members.pause(A)
    take_snapshot(members, A)
    members.resume(A)
    members.kill(C)
    write(members, "not known to C", through=B)
    members.kill(A, B, D, *stores)
    roll_back(members, A)
    members.home.data_dir(B).rename(tmp_path / "volume")
    members.start(*THREE)
    eventually(lambda: all(map(members.report, THREE)))
    assert answer(members) is None
    await_reason(members, A, f"a quorum: no answer from {D}")

    members.kill(B)
    members.wipe(B)
    (tmp_path / "volume").rename(members.home.data_dir(B))
    members.start(B, D, *stores)
    assert_whole(members, {"not known to C"})


def test_a_power_cut_that_one_member_does_not_survive_needs_no_store(members: LocalCluster) -> None:
    write(members, "kept", through=A)
    members.kill(*machines(members))
    members.start(A, C, D)
    members.wait_until_ready(A, C, D)
    assert keys(members, C) == {"kept"}


def test_a_new_catalog_is_founded_only_on_request(members: LocalCluster) -> None:
    write(members, "lost with the disks", through=A)
    assert not members.home.founding_token.exists()
    with pytest.raises(UsageError, match="holds a catalog"):
        restore.found(members.home)

    members.kill(*MEMBERS)
    for name in MEMBERS:
        members.wipe(name)
    members.home.founding_token.touch()  # As if the home had been deployed again from its original.
    members.start(*MEMBERS)
    for name in MEMBERS:
        await_reason(members, name, "every member's disk is empty")

    restore.found(members.home)
    assert_whole(members, set())


@pytest.mark.parametrize(
    "disk", ["a copy", "the folder itself", "the folder, once the log has moved on", "outrun"]
)
def test_a_catalog_that_went_back_with_all_its_witnesses_keeps_a_later_disk(
    members: LocalCluster, disk: str
) -> None:
    """As with snapshots of whole volumes, the seals stay as they are."""
    everyone = machines(members)
    for name in everyone:
        members.pause(name)
    for name in everyone:
        take_snapshot(members, name)
    for name in everyone:
        members.resume(name)
    write(members, "precious", through=A)
    if "moved on" in disk:
        lengthen_log(members, A, 30)
    members.kill(*everyone)
    mine = disk_of(members, A).folder
    later = mine.rename(members.home.path / "later")
    for name in everyone:
        roll_back(members, name)
    members.start(*everyone)
    assert_whole(members, set())

    if "moved on" in disk:
        make_leader(members, B)
    if disk == "outrun":  # It makes more commits than it has lost.
        with connect(members, A) as catalog:
            for _ in range(10):
                catalog.commit(expect={})
    members.kill(A)
    shutil.rmtree(mine)
    later.rename(mine)
    if disk == "a copy":
        (mine / "witness").chmod(0o400)
    if "moved on" in disk:  # Its etcd then neither follows the leader nor ends.
        lengthen_log(members, B, 60)
    members.start(A)
    eventually(disk_of(members, A).folders_set_aside)
    assert_whole(members, set())
    members.restart(A)
    logs = "set-aside-*/member/wal/*.wal"
    assert any(b"precious" in log.read_bytes() for log in mine.rglob(logs))


@pytest.mark.parametrize("has_other_terms", [False, True])
def test_a_later_disk_is_kept_if_the_catalog_went_back_and_on_without_it(
    members: LocalCluster, has_other_terms: bool
) -> None:
    """It is sound, so it runs. Its etcd follows the leader only if the two logs have the same terms."""
    everyone = machines(members)
    others = [name for name in everyone if name != A]
    members.kill(*everyone)
    for name in others:
        take_snapshot(members, name)
    start_all(members)
    write(members, "precious", through=A)
    lengthen_log(members, A, 30)
    members.kill(*everyone)
    for name in others:
        roll_back(members, name)
    members.start(*others)
    members.wait_until_ready(B, C, D)
    for name in (B, C, D, B) * has_other_terms:
        make_leader(members, name)
    for _ in range(10):
        write(members, "afterwards", through=B)
    lengthen_log(members, B, 60)
    members.start(A)
    eventually((disk := disk_of(members, A)).folders_set_aside)
    assert_whole(members, {"afterwards"})
    assert any(b"precious" in log.read_bytes() for log in disk.folder.glob("set-aside-*/member/wal/*.wal"))


def test_empty_machines_found_nothing_without_the_token(idle_cluster: LocalCluster) -> None:
    idle_cluster.home.founding_token.unlink()
    idle_cluster.start(*machines(idle_cluster))
    await_reason(idle_cluster, A, "every member's disk is empty")
    with pytest.raises(UnavailableError, match="cluster found"):
        idle_cluster.up()


def test_a_full_catalog_makes_room_and_clears_its_alarm(idle_cluster: LocalCluster) -> None:
    (idle_cluster.home.path / "graphquilt.toml").write_text("catalog_quota_mib = 8")
    idle_cluster.start(*machines(idle_cluster))
    idle_cluster.wait_until_ready(*MEMBERS)

    def is_refused() -> bool:
        try:
            catalog.commit(expect={}, put={"test/filler": bytes(1 << 20)})
        except UnavailableError as error:
            return "database space exceeded" in str(error)
        return False

    with connect(idle_cluster, A, patience=0) as catalog:
        eventually(is_refused)
        eventually(lambda: not is_refused())
    write(idle_cluster, "after", through=B)
    assert keys(idle_cluster, C) == {"filler", "after"}


def test_a_catalog_that_stays_full_is_still_read_and_says_what_it_waits_for(four: LocalCluster) -> None:
    with connect(four, A) as catalog:
        catalog.commit(expect={}, put={"test/large": bytes(2 << 20)})
    four.kill(A, B, C, D)
    (four.home.path / "graphquilt.toml").write_text("catalog_quota_mib = 1")
    four.start(A, B, C, D)
    assert keys(four, A) == {"large"}
    with connect(four, A, patience=5) as catalog, pytest.raises(UnavailableError, match="space exceeded"):
        catalog.commit(expect={}, put={"test/more": b""})
    await_reason(four, A, "raise catalog_quota_mib")
    assert answer(four) == {"large"}


def test_every_member_makes_room_however_few_revisions_filled_it(idle_cluster: LocalCluster) -> None:
    """etcd then compacts in one step, and goes on counting the freed pages as used."""
    (idle_cluster.home.path / "graphquilt.toml").write_text("catalog_quota_mib = 1")
    idle_cluster.start(*machines(idle_cluster))
    idle_cluster.wait_until_ready(*MEMBERS)

    def is_written() -> bool:
        with suppress(UnavailableError):
            return catalog.commit(expect={}, put={"test/filler": bytes(50_000)}) is not None
        return False

    def has_room(name: str) -> bool:
        disk = disk_of(idle_cluster, name)
        return (disk.folder / f"{disk.slot()}/member/snap/db").stat().st_size <= 0.9 * (1 << 20)

    with connect(idle_cluster, A) as catalog:
        for _ in range(3):
            eventually(lambda: not is_written())
            eventually(is_written)
            eventually(lambda: all(map(has_room, MEMBERS)))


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


@pytest.mark.parametrize("layout", ["three", "four"])
def test_a_crash_at_any_step_of_a_rejoin_is_recovered_from(request, layout: str, tmp_path: Path) -> None:
    members = request.getfixturevalue(layout)
    write(members, "kept", through=A)
    members.kill(C)
    members.wipe(C)
    for step in STEPS:
        crash_during_rejoin(members, C, step, tmp_path)
    members.start(C)
    assert_whole(members, {"kept"})


def test_a_crash_while_founding_is_recovered_from(idle_cluster: LocalCluster, tmp_path: Path) -> None:
    idle_cluster.start(B, C, D, *idle_cluster.names("store"))
    crash_during_rejoin(idle_cluster, A, "member-founded", tmp_path)
    idle_cluster.start(A)
    assert_whole(idle_cluster, set())


def test_losing_another_disk_while_a_member_restarts_needs_no_operator(members: LocalCluster) -> None:
    write(members, "kept", through=C)
    members.kill(C)
    members.start(C)
    eventually(lambda: members.report(C) and etcd_of(members, C))
    members.kill(B, C)
    members.wipe(B)
    members.start(B, C)
    assert_whole(members, {"kept"})


def test_a_power_cut_during_a_rejoin_needs_no_operator_though_another_member_does_not_survive_it(
    four: LocalCluster, tmp_path: Path
) -> None:
    write(four, "kept", through=A)
    four.kill(C)
    four.wipe(C)
    crash_during_rejoin(four, C, "member-sealed", tmp_path)
    four.kill(A, B, D)
    four.start(A, C, D)
    write(four, "afterwards", through=C)
    assert answer(four) == {"kept", "afterwards"}


def test_a_power_cut_during_a_restart_of_one_needs_no_operator_either(members: LocalCluster) -> None:
    write(members, "kept", through=A)
    members.kill(C)
    members.start(C)
    eventually(lambda: members.report(C) and etcd_of(members, C))
    members.kill(*MEMBERS)
    members.start(A, C, D)
    assert keys(members, A) == {"kept"}


def test_a_disk_wiped_under_a_running_member_is_noticed(members: LocalCluster) -> None:
    write(members, "kept", through=B)
    (etcd,) = etcd_of(members, B)
    members.pause(B)
    members.wipe(B)
    members.resume(B)
    eventually(lambda: not etcd.is_running() and members.report(B).catalog_disk == "sound")
    assert_whole(members, {"kept"})
