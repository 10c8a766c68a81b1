"""A catalog member that returns with an empty, corrupt or old disk, with real etcd processes."""

import itertools
import shutil
from contextlib import closing, suppress
from pathlib import Path

import httpx
import psutil
import pytest

from graphquilt.cluster import processes, restore
from graphquilt.cluster.membership.etcd import Admin, Identity
from graphquilt.cluster.membership.member_disk import MemberDisk
from graphquilt.cluster.membership.starting import Age, Start, age_of_disk, start_without_quorum
from graphquilt.cluster.membership.witnesses import Panel
from graphquilt.errors import UnavailableError, UsageError
from graphquilt.home import Port
from graphquilt.storage.etcd import EtcdCatalog
from tests.local_cluster import LocalCluster, eventually

MEMBERS = A, B, C = "catalog-0", "catalog-1", "catalog-2"
STEPS = "member-added", "member-caught-up", "member-removed", "member-sealed"


class KnownIssueError(Exception):
    """Raised only once a scene has been set, so that no other failure is taken for the expected one."""


@pytest.fixture
def members(idle_cluster: LocalCluster) -> LocalCluster:
    """With the stores, which are their witnesses."""
    idle_cluster.start(*MEMBERS, *idle_cluster.names("store"))
    idle_cluster.wait_until_ready(*MEMBERS)
    eventually(lambda: all(is_witnessed(idle_cluster, name) for name in MEMBERS))
    return idle_cluster


def disk_of(cluster: LocalCluster, name: str) -> MemberDisk:
    return MemberDisk(cluster.home.data_dir(name) / "catalog", cluster.description.node(name).address)


def is_witnessed(cluster: LocalCluster, name: str) -> bool:
    disk = disk_of(cluster, name)
    return disk.count(disk.slot()).witnessed


def await_reason(cluster: LocalCluster, name: str, words: str) -> None:
    eventually(lambda: (report := cluster.report(name)) and words in report.waiting.get("catalog", ""))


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


@pytest.mark.parametrize("disk", ["old", "empty"])
def test_a_forgetful_member_forms_no_quorum_with_one_that_lags_when_no_store_is_a_witness(
    idle_cluster: LocalCluster, disk: str
) -> None:
    """The stores are needed to found the catalog, and are then stopped. Nobody waits to be witnessed."""
    cluster = idle_cluster
    cluster.start(*MEMBERS, *cluster.names("store"))
    cluster.wait_until_ready(*MEMBERS)
    cluster.kill(*cluster.names("store"))
    cluster.back_up(A)
    cluster.kill(C)
    write(cluster, "known to A and B alone", through=B)
    cluster.pause(B)
    cluster.kill(A)
    cluster.restore(A) if disk == "old" else cluster.wipe(A)
    cluster.start(A, C)

    # Both have seen that B is silent, and have decided what to do about it.
    await_reason(cluster, A, B)
    await_reason(cluster, C, f"{B}, since its own disk may be an old copy")
    for name in (C, A):
        with pytest.raises(UnavailableError):
            keys(cluster, name, patience=6)

    cluster.resume(B)
    assert_whole(cluster, {"known to A and B alone"})


def test_the_seal_alone_keeps_a_restored_member_from_voting(members: LocalCluster) -> None:
    """Its disk is given the latest count of heartbeats, so that the witnesses cannot tell that it is old."""
    members.back_up(A)
    members.kill(C)
    write(members, "known to A and B alone", through=B)
    members.pause(B)
    members.kill(A)
    disk = disk_of(members, A)
    latest = disk.count(disk.slot())
    members.restore(A)
    disk.record(disk.slot(), latest)
    members.start(A, C)

    await_reason(members, A, "its own disk is an old copy")
    await_reason(members, C, "a quorum")
    with pytest.raises(UnavailableError):
        keys(members, C, patience=6)

    members.resume(B)
    assert_whole(members, {"known to A and B alone"})


def test_a_member_reports_the_peers_that_it_cannot_reach(members: LocalCluster) -> None:
    def unreachable() -> list[str]:
        return list(members.report(A).unreachable["catalog"])

    members.kill(C)
    eventually(lambda: unreachable() == [C])
    members.start(C)
    eventually(lambda: unreachable() == [])


def test_a_snapshot_that_keeps_the_seal_forms_no_quorum_with_one_that_lags(
    members: LocalCluster, tmp_path: Path
) -> None:
    disk = disk_of(members, A)
    slot = disk.folder / disk.slot()
    members.pause(A)
    shutil.copytree(slot, tmp_path / "snapshot")
    taken_at = disk.count(slot.name).heartbeats
    members.resume(A)
    members.kill(C)
    write(members, "known to A and B alone", through=B)
    eventually(lambda: members.report("store-0").witnessed(A, disk.epoch()) > taken_at)
    members.kill(A, B)
    shutil.rmtree(slot)
    shutil.copytree(tmp_path / "snapshot", slot)
    assert disk.state() == "sound"
    members.start(A, C)

    await_reason(members, A, f"{B}, since its own disk is an old copy")
    await_reason(members, C, "a quorum")
    with pytest.raises(UnavailableError):
        keys(members, C, patience=6)

    members.start(B)
    assert_whole(members, {"known to A and B alone"})


def test_a_power_cut_that_one_member_does_not_survive_needs_witnesses_or_an_operator(
    members: LocalCluster,
) -> None:
    stores = members.names("store")
    write(members, "kept", through=A)
    members.kill(*MEMBERS, *stores)
    members.start(A, C, *stores)
    members.wait_until_ready(A, C)
    assert keys(members, C) == {"kept"}

    members.kill(A, C, *stores)
    members.start(A, C)
    for name in (A, C):
        await_reason(members, name, "may be an old copy; `graphquilt cluster restore`")
    restore.restore(members.home, accept_loss=True)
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


def test_a_catalog_that_went_back_with_all_its_witnesses_keeps_a_later_disk(
    members: LocalCluster, tmp_path: Path
) -> None:
    """As with snapshots of whole volumes, the seals stay as they are."""
    everyone = [*MEMBERS, *members.names("store")]
    folders = [members.home.data_dir(name) / "heartbeats" for name in everyone]
    folders += [(disk := disk_of(members, name)).folder / disk.slot() for name in MEMBERS]
    for name in everyone:
        members.pause(name)
    for number, folder in enumerate(folders):
        shutil.copytree(folder, tmp_path / str(number))
    for name in everyone:
        members.resume(name)
    write(members, "precious", through=A)
    members.kill(*everyone)
    mine = disk_of(members, A).folder
    shutil.copytree(mine, tmp_path / "later")
    for number, folder in enumerate(folders):
        shutil.rmtree(folder)
        (tmp_path / str(number)).rename(folder)
    members.start(*everyone)
    assert_whole(members, set())

    members.kill(A)
    shutil.rmtree(mine)
    (tmp_path / "later").rename(mine)
    members.start(A)
    assert_whole(members, set())
    members.restart(A)
    logs = "set-aside-*/member/wal/*.wal"
    assert any(b"precious" in log.read_bytes() for log in mine.rglob(logs))


def test_empty_machines_found_nothing_without_the_token(idle_cluster: LocalCluster) -> None:
    idle_cluster.home.founding_token.unlink()
    idle_cluster.start(*MEMBERS, *idle_cluster.names("store"))
    await_reason(idle_cluster, A, "every member's disk is empty")
    with pytest.raises(UnavailableError, match="cluster found"):
        idle_cluster.up()


def test_a_full_catalog_makes_room_and_clears_its_alarm(idle_cluster: LocalCluster) -> None:
    (idle_cluster.home.path / "graphquilt.toml").write_text("catalog_quota_mib = 8")
    idle_cluster.start(*MEMBERS, *idle_cluster.names("store"))
    idle_cluster.wait_until_ready(*MEMBERS)

    def is_refused() -> bool:
        try:
            catalog.commit(expect={}, put={"test/filler": bytes(1 << 20)})
        except UnavailableError as error:
            return "database space exceeded" in str(error)
        return False

    with connect(idle_cluster, A) as catalog:
        eventually(is_refused)
        eventually(lambda: not is_refused())
    write(idle_cluster, "after", through=B)
    assert keys(idle_cluster, C) == {"filler", "after"}


def test_every_member_makes_room_however_few_revisions_filled_it(idle_cluster: LocalCluster) -> None:
    """etcd then compacts in one step, and goes on counting the freed pages as used."""
    (idle_cluster.home.path / "graphquilt.toml").write_text("catalog_quota_mib = 1")
    idle_cluster.start(*MEMBERS, *idle_cluster.names("store"))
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


def test_a_crash_at_any_step_of_a_rejoin_is_recovered_from(members: LocalCluster, tmp_path: Path) -> None:
    write(members, "kept", through=A)
    members.kill(C)
    for step in STEPS:
        crash_during_rejoin(members, C, step, tmp_path)
    members.start(C)
    assert_whole(members, {"kept"})


def test_a_crash_while_founding_is_recovered_from(idle_cluster: LocalCluster, tmp_path: Path) -> None:
    idle_cluster.start(B, C, *idle_cluster.names("store"))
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


@pytest.mark.xfail(raises=KnownIssueError, strict=True, reason="a known issue in README.md")
def test_a_power_cut_during_a_rejoin_needs_no_operator_though_another_member_does_not_survive_it(
    members: LocalCluster, tmp_path: Path
) -> None:
    write(members, "kept", through=A)
    members.kill(C)
    crash_during_rejoin(members, C, "member-sealed", tmp_path)
    members.kill(A, B)
    members.start(A, C)
    try:
        assert keys(members, A, patience=20) == {"kept"}
    except UnavailableError as error:
        members.wipe(B)
        members.start(B)
        assert_whole(members, {"kept"})
        raise KnownIssueError("it took an empty machine in the lost one's place") from error


def test_a_disk_wiped_under_a_running_member_is_noticed(members: LocalCluster) -> None:
    write(members, "kept", through=B)
    (etcd,) = (child for child in psutil.Process(members.pgid(B)).children() if child.name() == "etcd")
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
        (("suspect", "suspect", "sound"), "WAIT WAIT RESUME"),
        (("suspect", "suspect", "suspect"), "WAIT WAIT WAIT"),
    ],
)
def test_who_may_start_without_a_quorum(disks: tuple, expected: str) -> None:
    by_name = dict(zip(MEMBERS, disks, strict=True))
    starts = [start_without_quorum(name, by_name) for name, disk in by_name.items() if disk]
    assert starts == [Start[word] for word in expected.split()]


@pytest.mark.parametrize(
    ("stores", "own", "listeners", "remembered", "age"),
    [
        ("xyz", 7, "bcxyz", {"b": 7, "x": 6, "y": 7}, Age.CURRENT),
        ("xyz", 7, "bcxyz", {"b": 7, "x": 7}, Age.UNKNOWN),
        ("xyz", 7, "", dict.fromkeys("bcxyz", 7), Age.UNKNOWN),
        ("xyz", 7, "bcxyz", {"b": 7, "x": 7, "y": 7, "z": 8}, Age.OLD),
        ("xyz", 0, "", {"b": 1}, Age.OLD),
        ("xyz", 0, "", {}, Age.UNKNOWN),
        ("xyz", 7, "bc", {"b": 7, "x": 1, "y": 1}, Age.CURRENT),
        ("xyz", 7, "c", {"b": 1, "x": 1, "y": 1, "z": 1}, Age.UNKNOWN),
        ("", 7, "bc", {"b": 7}, Age.UNKNOWN),
        ("", 7, "b", {"b": 7}, Age.CURRENT),
        ("", 7, "b", {"c": 1}, Age.UNKNOWN),
    ],
)
def test_what_its_witnesses_say_of_a_disk(
    stores: str, own: int, listeners: str, remembered: dict[str, int], age: Age
) -> None:
    assert age_of_disk(own, set(listeners), remembered, Panel(("b", "c"), tuple(stores))) is age


@pytest.mark.parametrize("others", ["bc", "bcde"])
@pytest.mark.parametrize("stores", ["", "x", "xy", "xyz"])
def test_witnesses_that_vouch_for_a_disk_include_one_of_any_that_confirm_a_commit(others, stores) -> None:
    panel = Panel(tuple(others), tuple(stores))
    names = set(panel.names)
    groups = [set(group) for size in range(len(names) + 1) for group in itertools.combinations(names, size)]
    quorums = [group for group in groups if 2 * len(group & set(others)) >= len(others)]
    for answered, heard in itertools.product(quorums, groups):
        assert answered & heard or not (panel.can_vouch(answered, names) and panel.are_enough(heard))


def test_a_disk_of_unknown_age_resumes_only_if_every_member_answers() -> None:
    assert start_without_quorum(A, {A: "sound", B: "sound", C: None}, Age.UNKNOWN) is Start.WAIT
    assert start_without_quorum(A, {A: "sound", B: "sound", C: "empty"}, Age.UNKNOWN) is Start.RESUME


@pytest.mark.xfail(raises=KnownIssueError, strict=True, reason="a known issue in README.md")
def test_two_machines_of_three_go_on_unaided_after_a_power_cut(members: LocalCluster) -> None:
    """The stores stay off, so that the members have no witnesses but each other."""
    write(members, "kept", through=A)
    members.kill(*MEMBERS, *members.names("store"))
    members.start(A, C)

    def goes_on() -> bool:
        with suppress(UnavailableError):
            return keys(members, C, patience=1) == {"kept"}
        reports = [members.report(name) for name in (A, C)]
        if all(report and "cluster restore" in report.waiting.get("catalog", "") for report in reports):
            raise KnownIssueError("both wait for an operator")
        return False

    eventually(goes_on)
