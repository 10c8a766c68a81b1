"""`cluster backup` and `cluster restore`, with real etcd processes."""

import gzip
import os
import shutil
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing
from http.client import HTTPSConnection
from pathlib import Path

import pyarrow as pa
import pytest

from graphquilt.cluster import processes
from graphquilt.cluster.backup import Backup, back_up
from graphquilt.cluster.health import cluster_status
from graphquilt.cluster.marks import Mark
from graphquilt.cluster.reports import NodeReport
from graphquilt.cluster.restore import _next_epoch, _Steps, found, restore
from graphquilt.errors import RefusedError, UnavailableError, UsageError
from graphquilt.home import Home, Port
from graphquilt.inputs.erased import Erased
from graphquilt.runs import erasures
from graphquilt.runs.ledger import Ledger
from graphquilt.runs.patience import patiently
from graphquilt.runs.retention import _sweep_orphans
from graphquilt.storage.catalog.holds import Holds
from graphquilt.storage.catalog.ownership import Epoch
from graphquilt.storage.catalog.versions import FORMAT
from graphquilt.storage.transport import wire
from support.services import flip_in_place
from tests.cluster.epochs import (
    answers_nothing,
    assert_whole,
    await_reason,
    catalog,
    commit,
    commits,
    folder_of,
    go_on,
    kept_by,
    move,
    put_back,
    start,
)
from tests.local_cluster import LocalCluster, eventually

__all__ = ["catalog"]


def wipe_all(cluster: LocalCluster) -> None:
    cluster.kill(*(members := cluster.names("catalog")))
    for name in members:
        cluster.wipe(name)
    start(cluster, *members)


def test_a_backup_brings_back_every_key_in_order_and_the_readers_holds_but_no_leader(
    catalog: LocalCluster, tmp_path: Path
) -> None:
    with closing(catalog.home.catalog()) as client:
        reader, leader = client.grant(600), client.grant(600)
        client.commit(expect={}, put={f"holds/a/{reader}": b"1"}, lease=reader)
        client.commit(expect={}, put={"leader": b"x"}, lease=leader)
        for batch in reversed(range(12)):
            client.commit(expect={}, put={f"many/{batch}/{n}": bytes([n]) * 1000 * n for n in range(100)})
        before = client.scan("many/")
    first = Epoch.parse(catalog.home.catalog_identity())
    back_up(catalog.home, file := tmp_path / "backup")
    wipe_all(catalog)
    assert go_on(catalog, file).follows(first)

    assert_whole(catalog, {"early"})
    with closing(catalog.home.catalog()) as client:
        after = client.scan("many/")
        assert [(key, after[key].value) for key in sorted(after, key=lambda key: after[key].revision)] == [
            (key, before[key].value) for key in sorted(before, key=lambda key: before[key].revision)
        ]
        assert (client.renew(reader), client.renew(leader), client.get("leader")) == (True, False, None)
        assert list(client.scan("holds/")) == [f"holds/a/{reader}"]


def test_a_restored_catalog_has_the_later_erasures_from_its_first_answer(
    catalog: LocalCluster, tmp_path: Path
) -> None:
    """The command may be killed at any moment, so nothing here follows the restore itself."""
    members = catalog.names("catalog")
    with closing(catalog.home.catalog()) as client, closing(catalog.home.blobs()) as blobs:
        patiently(lambda: erasures.add(client, blobs, "shopper", pa.array([6])), 120)
        back_up(catalog.home, file := tmp_path / "backup")
        erased = patiently(lambda: erasures.add(client, blobs, "shopper", pa.array([7])), 120)
    catalog.kill(*members)
    for name in members:
        catalog.wipe(name)
    start(catalog, *members)
    go_on(catalog, file)
    with closing(catalog.home.catalog()) as client, closing(catalog.home.blobs()) as blobs:
        assert patiently(lambda: Erased.read(client, blobs), 120).erasures == erased.erasures


def test_a_restore_drops_a_confirmed_commit_only_if_it_is_told_to(
    catalog: LocalCluster, tmp_path: Path
) -> None:
    back_up(catalog.home, file := tmp_path / "backup")
    commit(catalog, "late")
    epoch = catalog.home.catalog_identity()
    with pytest.raises(RefusedError, match="--accept-loss"):
        restore(catalog.home, file)
    assert_whole(catalog, {"early", "late"})
    assert catalog.home.catalog_identity() == epoch

    go_on(catalog, file)
    assert_whole(catalog, {"early"})
    first = catalog.names("catalog")[0]
    assert kept_by(catalog, first) == {"early", "late"}
    assert any(f"without {first}'s disk" in each for each in cluster_status(catalog.home).warnings)

    go_on(catalog, Path(*catalog.report(first).catalog_set_aside))
    assert_whole(catalog, {"early", "late"})


def test_a_restore_forgets_which_uploads_were_under_way_since_they_may_have_been_confirmed(
    catalog: LocalCluster, tmp_path: Path
) -> None:
    """The stores that could show the confirmation may have gone back to before it, so none has it here."""
    with closing(Home(tmp_path / "stores").blobs()) as blobs:
        later, removed = (blobs.put_sections(f"graph-1-{name}-0-0", [b"edges"]).space for name in "ab")
        with closing(catalog.home.catalog()) as client:
            Holds(client).note_begun(later)
            Holds(client).note_freed([removed])
        back_up(catalog.home, file := tmp_path / "backup")
        go_on(catalog, file)
        assert_whole(catalog, {"early"})
        swept: list[str] = []
        with closing(catalog.home.catalog()) as client:
            _sweep_orphans(Ledger(client), blobs, lambda space, *_: swept.append(space), {later, removed}, ())
    assert swept == [removed]


def test_a_backup_is_its_makers_alone_whatever_lay_in_its_place(
    catalog: LocalCluster, tmp_path: Path
) -> None:
    for planted in (file := tmp_path / "backup", beside := tmp_path / "backup.new"):
        planted.write_text("theirs")
        planted.chmod(0o666)
        if os.geteuid() == 0:
            os.chown(planted, 1234, 1234)
    back_up(catalog.home, file)
    assert (file.stat().st_uid, file.stat().st_mode & 0o777) == (os.geteuid(), 0o600)
    (link := tmp_path / "latest").symlink_to(beside)
    with pytest.raises(UsageError, match="link"):
        back_up(catalog.home, link)
    assert link.is_symlink() and beside.read_text() == "theirs"


def test_a_restore_from_a_file_can_be_repeated(catalog: LocalCluster, tmp_path: Path) -> None:
    back_up(catalog.home, file := tmp_path / "backup")
    first = restore(catalog.home, file)
    assert restore(catalog.home, file).follows(first)
    assert_whole(catalog, {"early"})


def test_a_new_epoch_follows_one_of_which_only_marks_are_left() -> None:
    report = NodeReport(name="store", pgid=1, data_dir="", marks=[Mark("member", "ours-2-ff")])
    assert _next_epoch({"store": report}, [Epoch("ours", 1, "aa")], "ours").number == 3


def test_an_old_backup_is_refused_though_every_members_disk_is_gone(
    catalog: LocalCluster, tmp_path: Path
) -> None:
    back_up(catalog.home, file := tmp_path / "backup")
    commit(catalog, "late")
    wipe_all(catalog)
    with pytest.raises(UsageError, match="name a backup"):
        restore(catalog.home)
    with pytest.raises(RefusedError, match="may have been confirmed"):
        restore(catalog.home, file)


def test_a_restore_that_cannot_show_that_it_has_every_commit_says_who_may_know_more(
    catalog: LocalCluster,
) -> None:
    first, second, *_ = members = catalog.names("catalog")
    catalog.kill(*members)
    for name in (first, second):
        catalog.wipe(name)
    start(catalog, *members)
    with pytest.raises(RefusedError, match=f"known only to {first}, {second}"):
        restore(catalog.home)
    go_on(catalog)
    assert_whole(catalog, {"early"})


def test_a_restore_without_one_member_needs_no_leave_to_lose_anything(catalog: LocalCluster) -> None:
    first, *others = members = catalog.names("catalog")
    commit(catalog, "late")
    catalog.kill(*members)
    move(catalog, *members)
    start(catalog, *others)
    restore(catalog.home)
    assert commits(catalog) == {"early", "late"}
    catalog.start(first)
    assert_whole(catalog, {"early", "late"})


@pytest.mark.parametrize("away", ["down", "paused"])
def test_a_deletion_from_before_a_restore_takes_nothing(catalog: LocalCluster, away: str) -> None:
    before = catalog.home.catalog_identity()
    with closing(catalog.home.blobs(catalog_identity=lambda: before)) as blobs:
        refs = [blobs.put_sections("run", [b"kept"], place) for place in range(3)]
        blobs.sweep("nothing")
        down = catalog.names("store")[0]
        catalog.kill(down) if away == "down" else catalog.pause(down)
        epoch = str(go_on(catalog))
    eventually(lambda: {catalog.report(name).store_catalog for name in catalog.names("store")[1:]} == {epoch})
    start(catalog, down) if away == "down" else catalog.resume(down)
    catalog.wait_until_ready(down)
    with closing(catalog.home.blobs(catalog_identity=lambda: before)) as blobs:
        blobs.sweep("run")
        assert blobs.audit(refs, deep=True) == [2, 2, 2]


def test_a_sweep_whose_sender_is_paused_halfway_takes_nothing_of_the_next_epoch(
    catalog: LocalCluster,
) -> None:
    body, tls = wire.request_body(["run"]), catalog.home.credentials.client_context()
    with ExitStack() as stack:
        sweeps = [
            stack.enter_context(closing(HTTPSConnection(node.host, node.port_of(Port.STORE), context=tls)))
            for node in catalog.description.having("store")
        ]
        for sweep in sweeps:
            sweep.putrequest("POST", "/sweep")
            sweep.putheader(wire.CATALOG_HEADER, catalog.home.catalog_identity())
            sweep.putheader(wire.FORMAT_HEADER, FORMAT)
            sweep.putheader("Content-Length", len(body))
            sweep.endheaders()
        restore(catalog.home)
        blobs = stack.enter_context(closing(catalog.home.blobs()))
        ref = blobs.put_sections("run", [b"new"])
        for sweep in sweeps:
            sweep.send(body)
            assert b"the catalog was restored" in sweep.getresponse().read()
        assert blobs.audit([ref], deep=True) == [2]


def test_a_file_that_is_no_whole_backup_is_refused_before_any_member_stops(
    catalog: LocalCluster, tmp_path: Path
) -> None:
    back_up(catalog.home, file := tmp_path / "backup")
    whole = file.read_bytes()
    flipped = whole[:30] + bytes([whole[30] ^ 1]) + whole[31:]
    for content in (b"", b"text", whole[:-9], flipped, gzip.compress(b"{}"), gzip.compress(b"[1]")):
        file.write_bytes(content)
        with pytest.raises(UsageError, match="is damaged"):
            go_on(catalog, file)
    with pytest.raises(UsageError, match="cannot read"):
        go_on(catalog, tmp_path / "missing")
    with pytest.raises(UsageError, match="holds no catalog"):
        go_on(catalog, tmp_path)
    assert not any(catalog.report(name).waiting for name in catalog.names("catalog"))


def test_a_backup_that_fails_leaves_the_last_one(catalog: LocalCluster, tmp_path: Path) -> None:
    back_up(catalog.home, file := tmp_path / "backup")
    content = file.read_bytes()
    catalog.kill(*catalog.names("catalog")[1:])
    with pytest.raises(UnavailableError, match="too few members"):
        back_up(catalog.home, file)
    assert (file.read_bytes(), file.stat().st_mode & 0o077) == (content, 0)


def test_a_catalog_can_be_restored_from_one_folder(catalog: LocalCluster) -> None:
    *others, last = members = catalog.names("catalog")
    catalog.restart(last)
    commit(catalog, "late")
    catalog.back_up(last)
    catalog.kill(*members)
    catalog.restore(last)
    for name in others:
        catalog.wipe(name)
    start(catalog, *members)
    go_on(catalog)
    assert "early" in commits(catalog)
    assert_whole(catalog, kept_by(catalog, last))


def test_folders_that_were_copied_in_turn_go_on_from_the_last(catalog: LocalCluster) -> None:
    members = catalog.names("catalog")
    for name in members:
        catalog.back_up(name)
        catalog.restart(name)
        commit(catalog, f"after {name}")
        commit(catalog, "early")  # So that every member has the one before.
    catalog.kill(*members)
    for name in members:
        catalog.restore(name)
    start(catalog, *members)
    go_on(catalog)
    assert_whole(catalog, {"early", *(f"after {name}" for name in members[:-1])})


def test_a_restore_keeps_a_commit_after_which_every_member_was_killed_at_once(catalog: LocalCluster) -> None:
    members = catalog.names("catalog")
    commit(catalog, "the last")
    catalog.kill(*members)
    for name in members:
        copy = shutil.copytree(folder_of(catalog, name), catalog.home.path / "copy")
        put_back(catalog, name, copy)
    start(catalog, *members)
    restore(catalog.home)
    assert_whole(catalog, {"early", "the last"})


@pytest.mark.parametrize("damaged", [b"runs/early", b"identity"])
def test_a_restore_does_not_go_on_from_a_folder_that_has_rotted(
    catalog: LocalCluster, damaged: bytes
) -> None:
    members = catalog.names("catalog")
    commit(catalog, "late")

    def databases(name: str) -> list[Path]:
        return [each for each in folder_of(catalog, name).rglob("db") if b"runs/late" in each.read_bytes()]

    eventually(lambda: all(map(databases, members)))
    catalog.kill(*members)
    for database in databases(members[0]):
        flip_in_place(database, damaged)
    move(catalog, *members)
    start(catalog, *members)
    go_on(catalog)
    assert_whole(catalog, {"early", "late"})


def test_folders_are_read_whose_logs_were_cut_or_that_came_as_a_whole(catalog: LocalCluster) -> None:
    first, *_, last = members = catalog.names("catalog")
    node, tls = catalog.description.node(first), catalog.home.credentials.client_context()

    def lengthen_the_log(_: int) -> None:
        with closing(HTTPSConnection(node.host, node.port_of(Port.CATALOG), context=tls)) as connection:
            for _ in range(50):
                connection.request("POST", "/v3/kv/deleterange", '{"key": "AA=="}')
                connection.getresponse().read()

    catalog.kill(last)
    catalog.wipe(last)
    with ThreadPoolExecutor(64) as pool:
        while not all(any(folder_of(catalog, name).rglob("*.snap")) for name in members[:-1]):
            list(pool.map(lengthen_the_log, range(64)))
    catalog.start(last)
    assert_whole(catalog, {"early"})
    commit(catalog, "late")
    catalog.kill(*members)
    move(catalog, *members)
    start(catalog, *members)
    restore(catalog.home)
    assert_whole(catalog, {"early", "late"})
    assert all("early" in kept_by(catalog, name) for name in members)


def test_a_disk_that_was_passed_over_gives_way_to_one_that_still_runs_and_has_yet_to_note_it(
    catalog: LocalCluster,
) -> None:
    """It starts just as the restored member is lost, and has a commit that the restore gave up."""
    restored, *lagging, passed_over = members = catalog.names("catalog")
    for name in (restored, *lagging):
        catalog.back_up(name)
    commit(catalog, "given up")
    commit(catalog, "given up")
    catalog.kill(*members)
    for name in (restored, *lagging):
        catalog.restore(name)
    start(catalog, restored, *lagging)
    with pytest.raises(RefusedError):
        restore(catalog.home)
    go_on(catalog)
    commit(catalog, "after the restore")
    catalog.kill(restored)
    start(catalog, passed_over)
    assert answers_nothing(catalog) or commits(catalog) == {"early", "after the restore"}

    catalog.start(restored)
    assert_whole(catalog, {"early", "after the restore"})
    assert kept_by(catalog, passed_over) == {"early", "given up"}


def test_a_disk_that_was_passed_over_does_not_vote_after_a_power_cut(catalog: LocalCluster) -> None:
    first, *others, passed_over = catalog.names("catalog")
    catalog.kill(passed_over)
    go_on(catalog)
    commit(catalog, "after the restore")
    catalog.kill(first, *others)
    start(catalog, *others, passed_over)
    await_reason(catalog, passed_over, "of an earlier epoch")
    assert answers_nothing(catalog)
    catalog.start(first)
    assert_whole(catalog, {"early", "after the restore"})


def test_a_member_that_slept_through_a_restore_joins_the_new_epoch(catalog: LocalCluster) -> None:
    sleeper = catalog.names("catalog")[0]
    catalog.pause(sleeper)
    go_on(catalog)
    commit(catalog, "after the restore")
    catalog.resume(sleeper)
    assert_whole(catalog, {"early", "after the restore"})


@pytest.mark.parametrize("third", ["restarts", "keeps running"])
def test_a_disk_is_known_to_be_later_by_a_commit_that_only_its_log_has_yet(
    catalog: LocalCluster, tmp_path: Path, third: str
) -> None:
    """A restore is undone with folders that stopped just as they took their only commit since the backup."""
    *most, last = members = catalog.names("catalog")
    back_up(catalog.home, file := tmp_path / "backup")
    catalog.kill(last)
    commit(catalog, "precious")
    catalog.kill(*most)
    for name in most:
        folder_of(catalog, name).rename(tmp_path / name)
    start(catalog, *members)
    go_on(catalog, file)
    commit(catalog, "after the restore")

    catalog.kill(*(stopped := members if third == "restarts" else most))
    for name in most:
        put_back(catalog, name, tmp_path / name)
    start(catalog, *stopped)
    for name in most:
        await_reason(catalog, name, "of an earlier epoch")
    assert answers_nothing(catalog)
    with pytest.raises(RefusedError, match="later epoch"):
        restore(catalog.home, folder_of(catalog, most[0]))
    go_on(catalog, folder_of(catalog, most[0]))
    assert_whole(catalog, {"early", "precious"})
    assert "after the restore" in kept_by(catalog, last)


@pytest.mark.parametrize(
    ("step", "place"), [("member-entered", 0), ("member-entered", 1), ("member-founded", 0)]
)
def test_a_restore_that_a_crash_interrupts_can_be_repeated(
    catalog: LocalCluster, monkeypatch: pytest.MonkeyPatch, step: str, place: int
) -> None:
    victim = catalog.names("catalog")[place]
    with monkeypatch.context() as patch:
        patch.setenv("GRAPHQUILT_CRASH_AT", step)
        catalog.restart(victim)
    with pytest.raises(UnavailableError):
        restore(catalog.home)
    eventually(lambda: not processes.supervisor_pid(catalog.home, victim))
    start(catalog, victim)
    patiently(lambda: restore(catalog.home), 120)
    assert_whole(catalog, {"early"})


def test_a_new_catalog_takes_no_disk_of_the_right_one_that_is_put_back(
    catalog: LocalCluster, tmp_path: Path
) -> None:
    first, *others, last = members = catalog.names("catalog")
    catalog.kill(*members)
    for name in members:
        folder_of(catalog, name).rename(tmp_path / name)
    start(catalog, *members)
    found(catalog.home)
    assert_whole(catalog, set())

    catalog.kill(first)
    put_back(catalog, first, tmp_path / first)
    catalog.start(first)
    await_reason(catalog, first, "its disk holds another catalog")
    catalog.kill(*others, last)
    for name in others:
        put_back(catalog, name, shutil.copytree(tmp_path / name, tmp_path / "copy"))
    start(catalog, *others, last)
    await_reason(catalog, last, "its disk holds another catalog")
    go_on(catalog)
    assert_whole(catalog, {"early"})


def test_a_restore_keeps_a_readers_hold_that_only_one_side_of_a_fork_has(
    catalog: LocalCluster, monkeypatch
) -> None:
    """A writer's hold is not brought back: it may have been ended since, and what it wrote deleted."""
    with closing(catalog.home.catalog()) as client:
        client.commit(expect={}, put={"runs/monday": b'{"space": "run-a"}'})
        lease = client.grant(600)
        client.commit(expect={}, put={"lasting/run-a/1/2": b"1", "lasting/graph-b/1/2": b"1"}, lease=lease)
    read = _Steps.read

    def read_a_fork(steps: _Steps) -> dict[str, Backup]:
        folders = read(steps)
        knowing = next(name for name, folder in folders.items() if folder.values("lasting/"))
        return {
            name: folder.model_copy(update={"revision": folder.revision + 9, "keys": folder.unleased()})
            for name, folder in folders.items()
        } | {knowing: folders[knowing]}

    monkeypatch.setattr(_Steps, "read", read_a_fork)
    restore(catalog.home)
    with closing(catalog.home.catalog()) as client:
        assert (Holds(client).kept(), client.renew(lease)) == ({"run-a"}, True)


def test_a_restore_keeps_the_very_last_hold_though_the_first_member_lacks_it(catalog: LocalCluster) -> None:
    """A hold does not advance the head."""
    first, *others = members = catalog.names("catalog")
    eventually(lambda: len({mark.head for mark in catalog.report(first).marks}) == 1)
    catalog.kill(first)
    with closing(catalog.home.catalog()) as client:
        reader = patiently(lambda: client.grant(600), 120)
        assert patiently(lambda: client.commit(expect={}, put={"holds/a/1": b"1"}, lease=reader), 120)
        catalog.kill(*others)
        move(catalog, *members)
    start(catalog, *members)
    restore(catalog.home)
    with closing(catalog.home.catalog()) as client:
        assert (list(client.scan("holds/")), client.renew(reader)) == (["holds/a/1"], True)
