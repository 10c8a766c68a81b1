"""A catalog member that returns with an empty, corrupt or old disk, with real etcd processes."""

import itertools
import shutil
import time
from contextlib import closing, suppress
from pathlib import Path

import httpx
import psutil
import pytest

from graphquilt.cluster import processes, reports
from graphquilt.cluster.membership import starting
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
    return MemberDisk(cluster.home.data_dir(name) / "catalog")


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
    eventually(lambda: members.report("store-0").heartbeats[A] > taken_at)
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
        await_reason(members, name, "may be an old copy; `graphquilt cluster resume`")
    starting.resume(members.home)
    assert keys(members, C) == {"kept"}


def test_a_new_catalog_is_founded_only_on_request(members: LocalCluster) -> None:
    write(members, "lost with the disks", through=A)
    assert not members.home.founding_token.exists()
    with pytest.raises(UsageError, match="holds a catalog"):
        starting.found(members.home)

    members.kill(*MEMBERS)
    for name in MEMBERS:
        members.wipe(name)
    members.home.founding_token.touch()  # As if the home had been deployed again from its original.
    members.start(*MEMBERS)
    for name in MEMBERS:
        await_reason(members, name, "every member's disk is empty")

    starting.found(members.home)
    assert_whole(members, set())


def test_a_new_catalog_takes_no_disk_of_the_right_one_that_is_put_back(
    members: LocalCluster, tmp_path: Path
) -> None:
    write(members, "precious", through=A)
    members.kill(*MEMBERS)
    for name in MEMBERS:
        disk_of(members, name).folder.rename(tmp_path / name)
    members.start(*MEMBERS)
    for name in MEMBERS:
        await_reason(members, name, "every member's disk is empty")
    starting.found(members.home)
    assert_whole(members, set())

    def put_back(*names: str) -> None:
        members.kill(*names)
        for name in names:
            shutil.rmtree(folder := disk_of(members, name).folder)
            (tmp_path / name).rename(folder)

    put_back(A)
    members.start(A)
    await_reason(members, A, "its disk holds another catalog")
    put_back(B, C)
    members.start(B, C)
    eventually(lambda: members.report(B) and members.report(C))
    starting.resume(members.home)
    assert_whole(members, {"precious"})


def test_two_copies_bring_a_catalog_back_though_the_third_disk_holds_a_new_one(
    members: LocalCluster, tmp_path: Path
) -> None:
    write(members, "precious", through=A)
    members.kill(*MEMBERS)
    for name in MEMBERS:
        disk_of(members, name).folder.rename(tmp_path / name)
    members.start(*MEMBERS)
    for name in MEMBERS:
        await_reason(members, name, "every member's disk is empty")
    starting.found(members.home)
    assert_whole(members, set())

    members.kill(*MEMBERS)
    for name in (A, B):
        shutil.rmtree(folder := disk_of(members, name).folder)
        shutil.copytree(tmp_path / name, folder)
    members.start(*MEMBERS)
    await_reason(members, C, "its disk holds another catalog")
    starting.resume(members.home)
    assert keys(members, B) == {"precious"}


def test_a_restored_catalog_keeps_a_later_disk_that_is_put_back(
    members: LocalCluster, tmp_path: Path
) -> None:
    for name in MEMBERS:
        members.back_up(name)
    write(members, "precious", through=A)
    members.kill(*MEMBERS)
    disk = disk_of(members, A)
    shutil.copytree(disk.folder, tmp_path / "later")
    for name in MEMBERS:
        members.restore(name)
    members.start(*MEMBERS)
    eventually(lambda: all(map(members.report, MEMBERS)))
    starting.resume(members.home)
    assert_whole(members, set())

    def has_dealt_with_its_disks() -> bool:
        with reports.client(members.home, 60) as http, suppress(UnavailableError):
            return not Admin(http, members.description.node(A)).has(f"passed-over/{A}")
        return False

    eventually(has_dealt_with_its_disks)
    members.kill(A)
    shutil.rmtree(disk.folder)
    (tmp_path / "later").rename(disk.folder)
    members.start(A)
    assert_whole(members, set())
    logs = "set-aside-*/member/wal/*.wal"
    eventually(lambda: any(b"precious" in log.read_bytes() for log in disk.folder.glob(logs)))

    eventually(has_dealt_with_its_disks)
    kept = disk.folders_set_aside()
    members.kill(A)
    members.start(A)
    assert_whole(members, set())
    assert disk.folders_set_aside() == kept


@pytest.mark.parametrize("is_noted", [False, True], ids=["a moment later", "much later"])
def test_a_catalog_that_went_back_with_all_its_witnesses_keeps_a_later_disk(
    members: LocalCluster, tmp_path: Path, is_noted: bool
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
    if is_noted:
        disk = disk_of(members, A)
        with connect(members, A) as catalog:
            revision = max(catalog.commit(expect={}, put={"test/precious": b"x"}) for _ in range(20))
        eventually(lambda: disk.position(disk.slot()).revision >= revision)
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
    logs = "set-aside-*/member/wal/*.wal" if is_noted else "*.wal"
    assert any(b"precious" in log.read_bytes() for log in mine.rglob(logs))


def test_a_member_that_is_late_after_power_cuts_sets_nothing_aside_and_keeps_one_spare_copy(
    members: LocalCluster,
) -> None:
    disk = disk_of(members, C)
    for cut in ("first", "second"):
        write(members, cut, through=C)
        eventually(lambda: disk.position(disk.slot()).revision)
        members.kill(*MEMBERS)
        members.start(A, B)
        members.wait_until_ready(A, B)
        members.start(C)
        members.wait_until_ready(C)
        members.restart(C)
    assert sorted(path.name for path in disk.folder.iterdir() if path.is_dir()) == ["a", "b", "spare"]
    assert any(b"test/second" in log.read_bytes() for log in disk.folder.glob("spare/member/wal/*.wal"))


def test_a_crash_while_resuming_from_an_old_copy_does_not_forget_the_disk_that_was_passed_over(
    members: LocalCluster, tmp_path: Path
) -> None:
    members.back_up(A)
    members.kill(B)
    write(members, "precious", through=C)
    members.kill(A, C)
    members.restore(A)
    disk = disk_of(members, C)
    (disk.folder / disk.slot() / "position").unlink(missing_ok=True)  # Or that might show it to be later.
    members.start(B)
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("GRAPHQUILT_CRASH_AT", "member-resuming")
        members.start(A)
    eventually(lambda: members.report(A) and members.report(B))
    with pytest.raises(UnavailableError, match=f"{A} did not take the request"):
        starting.resume(members.home)
    eventually(lambda: not processes.supervisor_pid(members.home, A))
    members.start(A)
    members.wait_until_ready(A, B)
    members.start(C)
    assert_whole(members, set())
    logs = "set-aside-*/member/wal/*.wal"
    eventually(lambda: any(b"precious" in log.read_bytes() for log in disk.folder.glob(logs)))


def test_a_disk_that_notes_no_era_is_set_aside_only_if_it_did_not_follow_this_one(
    members: LocalCluster,
) -> None:
    """Version 0.3 notes none, nor does it take back the mark of a member that was passed over."""
    members.back_up(B)
    with reports.client(members.home, 60) as http:
        admin, disk, era = Admin(http, members.description.node(C)), disk_of(members, A), "0123456789abcdef"

        def puts(key: str, value: str = "") -> bool:
            with suppress(UnavailableError):
                admin.put(key, value)
                return True
            return False

        eventually(lambda: puts("era", era))
        eventually(lambda: era.encode() in (disk.folder / disk.slot() / "member/snap/db").read_bytes())
        members.kill(A)
        (disk.folder / disk.slot() / "era").unlink(missing_ok=True)
        eventually(lambda: puts(f"passed-over/{A}"))
        members.start(A)
        assert_whole(members, set())
        eventually(lambda: not admin.has(f"passed-over/{A}"))
    assert not disk.folders_set_aside()

    members.kill(B)
    members.restore(B)
    members.start(B)
    eventually(disk_of(members, B).folders_set_aside)


@pytest.mark.parametrize("third", ["restarts", "keeps running"])
def test_two_disks_that_are_known_to_be_later_outvote_a_restored_one_which_is_kept(
    members: LocalCluster, tmp_path: Path, third: str
) -> None:
    def go_on(key: str, *names: str) -> None:
        write(members, key, through=A)
        with connect(members, A) as catalog:
            revision = max(catalog.commit(expect={}, put={f"test/{key}": b"x"}) for _ in range(20))
        disks = [disk_of(members, name) for name in names]
        eventually(lambda: all(disk.position(disk.slot()).revision >= revision for disk in disks))

    for name in (A, B):
        members.back_up(name)
    go_on("precious", A, B)
    members.kill(*MEMBERS)
    for name in (A, B):
        shutil.copytree(disk_of(members, name).folder, tmp_path / name)
        members.restore(name)
    members.wipe(C)
    members.start(*MEMBERS)
    eventually(lambda: all(map(members.report, MEMBERS)))
    starting.resume(members.home)
    assert_whole(members, set())
    go_on("after the restore", C)

    stopped = MEMBERS if third == "restarts" else (A, B)
    members.kill(*stopped)
    for name in (A, B):
        shutil.rmtree(folder := disk_of(members, name).folder)
        (tmp_path / name).rename(folder)
    members.start(*stopped)
    eventually(lambda: all(map(members.report, MEMBERS)))
    starting.resume(members.home)
    assert_whole(members, {"precious"})
    folder, logs = disk_of(members, C).folder, "set-aside-*/member/wal/*.wal"
    eventually(lambda: any(b"after the restore" in log.read_bytes() for log in folder.glob(logs)))


@pytest.mark.parametrize(
    ("one", "other", "expected"),
    [
        ((9, 0, ""), (7, 5, "x"), True),
        ((9, 5, "y"), (7, 5, "x"), True),
        ((4, 0, ""), (7, 5, "x"), False),
        ((6, 5, "x"), (9, 7, "y"), False),
        ((6, 5, "x"), (9, 5, "x"), False),
        ((0, 0, ""), (9, 5, "x"), False),
    ],
)
def test_a_disk_that_only_lags_contradicts_no_other(one: tuple, other: tuple, expected: bool) -> None:
    first, second = reports.Position(*one), reports.Position(*other)
    assert first.contradicts(second) == second.contradicts(first) == expected


def test_two_later_disks_bring_a_catalog_back_though_the_third_holds_a_restored_one(
    members: LocalCluster, tmp_path: Path
) -> None:
    for name in (A, B):
        members.back_up(name)
    write(members, "precious", through=A)
    assert_whole(members, {"precious"})
    databases = [(disk := disk_of(members, name)).folder / disk.slot() / "member/snap/db" for name in (A, B)]
    eventually(lambda: all(b"precious" in database.read_bytes() for database in databases))
    members.kill(*MEMBERS)
    for name in (A, B):
        shutil.copytree(disk_of(members, name).folder, tmp_path / name)
        members.restore(name)
    members.wipe(C)
    members.start(*MEMBERS)
    eventually(lambda: all(map(members.report, MEMBERS)))
    starting.resume(members.home)
    assert_whole(members, set())

    members.kill(*MEMBERS)
    for name in (A, B):
        shutil.rmtree(folder := disk_of(members, name).folder)
        (tmp_path / name).rename(folder)
    members.start(*MEMBERS)
    eventually(lambda: all(map(members.report, MEMBERS)))
    starting.resume(members.home)
    assert_whole(members, {"precious"})


def test_a_copy_of_the_catalogs_disks_at_other_addresses_leaves_the_live_one_alone(
    members: LocalCluster, tmp_path: Path
) -> None:
    def voters() -> set[tuple[str, str]]:
        return {(each.id, each.peer_url) for each in identities(members, B)}

    def etcds() -> list[psutil.Process]:
        nodes = (psutil.Process(members.pgid(name)) for name in (B, C))
        return [child for node in nodes for child in node.children()]

    copy = LocalCluster(tmp_path / "copy")
    shutil.copytree(members.home.credentials.folder, copy.home.credentials.folder, dirs_exist_ok=True)
    before = voters(), etcds()
    for name in MEMBERS:
        members.pause(name)
    for name in MEMBERS:
        shutil.copytree(members.home.data_dir(name), copy.home.data_dir(name))
    for name in MEMBERS:
        members.resume(name)
    members.kill(A)
    try:
        copy.start(*MEMBERS)

        def is_refused() -> bool:
            with suppress(UnavailableError):
                assert (voters(), etcds()) == before
            nodes = (processes.supervisor_pid(copy.home, name) for name in MEMBERS)
            assert not any(psutil.Process(node).children() for node in nodes if node), "the copy runs an etcd"
            reasons = [report.waiting["catalog"] for report in map(copy.report, MEMBERS) if report]
            return sum("also runs elsewhere" in reason for reason in reasons) == 2  # Two make its quorum.

        eventually(is_refused)
        assert (voters(), etcds()) == before

        members.kill(B, C)
        with pytest.raises(UnavailableError):  # The original may be down only for a moment.
            keys(copy, A, patience=6)
        starting.resume(copy.home)
        assert_whole(copy, set())
    finally:
        copy.down()


def test_a_live_catalog_keeps_its_members_for_a_minute_beside_a_copy_of_its_disks(
    members: LocalCluster, tmp_path: Path
) -> None:
    def voters() -> set[tuple[str, str]]:
        return {(each.id, each.peer_url) for each in identities(members, B)}

    def etcds() -> list[psutil.Process]:
        nodes = (psutil.Process(members.pgid(name)) for name in (B, C))
        return [child for node in nodes for child in node.children()]

    copy = LocalCluster(tmp_path / "copy")
    shutil.copytree(members.home.credentials.folder, copy.home.credentials.folder, dirs_exist_ok=True)
    before = voters(), etcds()
    for name in MEMBERS:
        members.pause(name)
    for name in MEMBERS:
        shutil.copytree(members.home.data_dir(name), copy.home.data_dir(name))
    for name in MEMBERS:
        members.resume(name)
    members.kill(A)
    try:
        copy.start(*MEMBERS)
        give_up = time.monotonic() + 60
        while time.monotonic() < give_up:
            time.sleep(0.5)
            with suppress(UnavailableError):
                assert etcds() == before[1]
                assert voters() == before[0]
    finally:
        copy.down()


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
        (("suspect", "suspect", "sound"), "RESUME WAIT RESUME"),
        (("suspect", "suspect", "suspect"), "RESUME RESUME WAIT"),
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


def test_an_old_disk_votes_only_on_request_and_after_every_other_copy() -> None:
    def voters(disks: tuple, old: set[str], *, is_permitted: bool = False) -> list[str]:
        by_name = dict(zip(MEMBERS, disks, strict=True))
        starts = {
            name: start_without_quorum(name, by_name, old=old, is_permitted=is_permitted) for name in by_name
        }
        return [name for name, start in starts.items() if start is Start.RESUME]

    assert voters(("suspect", "sound", "suspect"), {A}) == [B, C]
    assert voters(("suspect", "sound", "suspect"), {A}, is_permitted=True) == [B, C]
    assert voters(("suspect", "sound", "empty"), {A}) == [B]
    assert voters(("suspect", "sound", "empty"), {A}, is_permitted=True) == [A, B]
    assert voters(("suspect", "suspect", "suspect"), {A, B, C}) == [A, B]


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
        if all(report and "cluster resume" in report.waiting.get("catalog", "") for report in reports):
            raise KnownIssueError("both wait for an operator")
        return False

    eventually(goes_on)
