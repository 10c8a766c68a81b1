"""An older release cannot write to a folder or a bucket that a newer one has changed."""

import json
import shutil
from pathlib import Path
from unittest.mock import Mock

import pytest

import graphquilt
from graphquilt.errors import AccessDeniedError, GraphquiltError, UnavailableError, UsageError
from graphquilt.home import Home
from graphquilt.home.guest import invite
from graphquilt.storage.bucket import Bucket
from graphquilt.storage.catalog import Lease, barrier
from graphquilt.storage.catalog.holds import Holds
from tests import earlier_homes
from tests.earlier_homes import assert_whole, command, extract, upload
from tests.earlier_releases import Release
from tests.export.test_rollbacks import before_the_mark
from tests.runs.commands import Commands
from tests.runs.test_backups import contents, delete_all

OPEN_CLIENT = """
import sys
from graphquilt.home import Home
catalog = Home(sys.argv[1]).catalog()
for _ in sys.stdin:
    try:
        print(bool(catalog.commit(expect={}, put={"old": b"1"})), flush=True)
    except Exception:
        print(False, flush=True)
"""


@pytest.fixture(params=["folder", "bucket"])
def kind(request):
    return request.param


@pytest.fixture
def scene(kind, tmp_path, request):
    return earlier_homes.unpack(tmp_path, request.getfixturevalue("s3_url") if kind == "bucket" else None)


@pytest.fixture
def home_of_0_5(kind, tmp_path, request):
    extract("homes-0.5.tar.xz", tmp_path)
    home = tmp_path / kind / "home"
    return upload(home, request.getfixturevalue("s3_url")) if kind == "bucket" else str(home)


def assert_shut_out(release, home, beside):
    def stored():
        return {name: data for name, data in contents(home).items() if "ballast" not in name and data}

    before = stored()
    for words in (["rollback"], ["upload", beside / "edges", "store://more"], ["adopt", "--delete-unknown"]):
        code, said = release.command(home, *words)
        assert code and "Usage:" not in said, said
    assert stored() == before


def test_readers_and_writers_refuse_a_home_of_0_4_and_leave_it_as_it_is(scene, tmp_path):
    home, beside = scene
    before = contents(home)
    with pytest.raises(UsageError, match=f"graphquilt upgrade --home {home}"):
        graphquilt.open(home)
    for words in (
        ["status"],
        ["verify"],
        ["export", tmp_path / "out"],
        ["run", beside / "edges"],
        ["upload", beside / "edges", "store://new"],
        ["rollback"],
        ["adopt", "--delete-unknown"],
    ):
        with pytest.raises(UsageError, match="graphquilt upgrade"):
            command(home, *words)
    assert contents(home) == before
    command(home, "backup", tmp_path / "copy")
    assert Release("0.4-late", tmp_path).command(home, "rollback")[0] == 0


@pytest.mark.parametrize("version", ["0.3", "0.4", "0.4-late", "0.5"])
def test_the_upgrade_shuts_every_older_release_out(scene, version, tmp_path):
    home, beside = scene
    assert "Upgraded" in command(home, "upgrade")
    assert_shut_out(Release(version, tmp_path), home, beside)
    assert_whole(home, beside)


def test_the_upgrade_does_nothing_to_a_current_home_and_makes_none(scene, tmp_path):
    home, beside = scene
    command(home, "upgrade")
    command(new := f"{home}-new", "upload", beside / "edges", "store://new")
    for each in (home, new):
        before = contents(each)
        assert "up to date" in command(each, "upgrade") and contents(each) == before
    with pytest.raises(UsageError, match="no home"):
        command(tmp_path / "mistyped", "upgrade")
    assert not (tmp_path / "mistyped").exists()


def test_the_first_change_shuts_out_the_readers_writers_and_deleters_of_0_5(home_of_0_5, tmp_path):
    home, old = home_of_0_5, Release("0.5", tmp_path)
    (edges := tmp_path / "edges.csv").write_text("src,dst\n1,2\n2,3\n")
    command(home, "upload", edges, "store://new")
    before = contents(home)
    for words in (
        ["export", tmp_path / "out"],
        ["similar", "product", 1],
        ["run", edges],
        ["rollback"],
        ["adopt", "--delete-unknown"],
        ["backup", tmp_path / "copy"],
        ["restore", tmp_path / "folder/backup"],
    ):
        code, said = old.command(home, *words)
        assert code and "upgrade-this-machine" in said, said
    assert contents(home) == before
    Bucket(home).delete([name for name in before if name.startswith("pointers/")])
    code, said = old.command(home, "export", tmp_path / "out")
    assert code and "upgrade this machine" in said, said


def test_readers_and_looks_and_backups_shut_nobody_out(home_of_0_5, tmp_path):
    graphquilt.open(home := home_of_0_5).close()
    for words in (
        ["runs"],
        ["status"],
        ["verify"],
        ["graphs"],
        ["export", tmp_path / "out"],
        ["backup", tmp_path / "copy"],
    ):
        command(home, *words)
    assert Release("0.5", tmp_path).command(home, "rollback")[0] == 0


@pytest.mark.parametrize("version", ["0.3", "0.4", "0.4-late", "0.5"])
def test_an_older_process_that_is_already_running_confirms_nothing_more(kind, version, tmp_path, request):
    home = request.getfixturevalue("s3_url") if kind == "bucket" else str(tmp_path / "home")
    with Release(version, tmp_path).start("-c", OPEN_CLIENT, home) as old:

        def commit():
            print(file=old.stdin, flush=True)
            return old.stdout.readline().strip()

        assert commit() == "True"
        if version != "0.5":
            command(home, "upgrade")
        assert Home(home).catalog().commit(expect={}, delete=["old"])
        assert [commit() for _ in range(3)] == ["False"] * 3
    assert Home(home).catalog().get("old") is None


@pytest.mark.parametrize("version", ["0.3", "0.4", "0.4-late", "0.5"])
def test_no_older_release_begins_again_in_a_restored_home_that_was_tidied(scene, kind, version, tmp_path):
    home, beside = scene
    command(home, "backup", tmp_path / "backup")
    command(home, "restore", tmp_path / "backup")
    delete_all(home, but=("catalog", "pointers/", "restored/"))
    for unused in ("catalog", "blobs") if kind == "folder" else ():
        shutil.rmtree(Path(home, unused))
    assert_shut_out(Release(version, tmp_path), home, beside)
    assert_whole(home, beside)


@pytest.mark.parametrize("made", range(1, 6))
def test_half_a_barrier_is_not_taken_for_damage_and_is_finished(made, tmp_path):
    home, beside = earlier_homes.unpack(tmp_path)
    for name, content in list(barrier._OBJECTS.items())[:made]:
        Path(home, "catalog", name).write_bytes(content)
    (old := Release("0.4-late", tmp_path)).command(home, "adopt", "--delete-unknown")
    assert_whole(home, beside)
    command(home, "upgrade")
    assert old.command(home, "rollback")[0]


@pytest.mark.parametrize("version", ["0.4", "0.4-late"])
def test_the_barrier_outlasts_the_loss_of_any_one_object(scene, version, tmp_path):
    home, beside = scene
    command(home, "upgrade")
    old, files = Release(version, tmp_path), Bucket(home)
    files.delete([name for name in contents(home) if name.startswith("pointers/")])  # They stop it sooner.
    for lost in barrier._OBJECTS:
        files.delete([f"catalog/{lost}"])
        code, said = old.command(home, "adopt", "--delete-unknown")
        assert code and "KeyError" in said, lost
        barrier.put_up(files)
    assert_whole(home, beside)


def test_this_release_is_shut_out_by_a_later_one(scene):
    command(home := scene[0], "upgrade")
    catalog = Home(home).catalog()
    assert catalog.commit(expect={}, put={"key": b"1"})
    Bucket(home).put("catalog/9999999999999-needs-format-999.checkpoint", b"")
    with pytest.raises(GraphquiltError, match="upgrade this machine"):
        catalog.commit(expect={}, put={"key": b"2"})
    for words in (["rollback"], ["adopt", "--delete-unknown"]):
        with pytest.raises(UsageError, match="upgrade this machine"):
            command(home, *words)


def test_a_run_that_an_older_release_drives_is_left_to_end_unless_its_driver_is_dead(home_of_0_5):
    home = home_of_0_5
    old = Home(home, is_reader=True).catalog()  # It puts up no barrier either.
    lease = Lease(old, 5)
    assert old.commit(expect={}, put={"leader": b"{}"}, lease=lease.id)
    with pytest.raises(UnavailableError, match="earlier version's run"):
        Home(home).catalog().commit(expect={}, put={"key": b"1"})
    lease.let_lapse()
    assert Home(home).catalog().commit(expect={}, put={"key": b"1"})


def test_the_upgrade_is_refused_while_0_4_drives_a_run(scene, monkeypatch):
    monkeypatch.setattr("graphquilt.cli.backups.PATIENCE_SECONDS", 0.01)
    home, _ = scene
    old = Home(home, is_reader=True).storage.new_log()
    lease = Lease(old, 5)
    assert old.commit(expect={}, put={"leader": b"{}"}, lease=lease.id)
    with pytest.raises(UnavailableError, match="earlier version's run"):
        command(home, "upgrade")
    lease.let_lapse()
    assert "Upgraded" in command(home, "upgrade")


def test_repeating_a_run_that_only_another_version_can_finish_writes_nothing(tmp_path):
    cli = Commands(tmp_path)
    cli.run("a", expect=-9, GRAPHQUILT_CRASH_AT="before-publication")
    for name in barrier._OBJECTS:
        (cli.home.path / "catalog" / name).unlink()
    said = cli.run("a", expect=GraphquiltError.exit_code, TOY_VERSION="next")
    assert "Finish it with code version toy" in said
    assert not any(cli.home.path.glob("catalog/9*"))


def test_a_hold_that_may_no_longer_be_ended_is_left_to_lapse():
    catalog = Mock(revoke=Mock(side_effect=AccessDeniedError("a reader may only read, and hold a run")))
    hold = Holds(catalog).take("run-0", {})
    hold.release()
    assert catalog.revoke.called and not hold.alive


def test_a_table_that_an_upgraded_reader_makes_shuts_no_older_release_out(home_of_0_5, tmp_path):
    command(home_of_0_5, "similar", "product", "--all", "--workers", 1, "--out", tmp_path / "lists")
    assert Release("0.5", tmp_path).command(home_of_0_5, "rollback")[0] == 0


@pytest.mark.parametrize("when", ["after the mark", "before the mark"])
def test_a_rollback_by_0_5_names_our_export_or_stops_it(home_of_0_5, tmp_path, monkeypatch, when):
    place, said = tmp_path / "out", []

    def roll_back():
        said.extend(Release("0.5", tmp_path).command(home_of_0_5, "rollback"))

    if when == "after the mark":
        command(home_of_0_5, "export", place)
        roll_back()
        assert said[0] == 0 and f"had already been exported to {place}" in said[1]
    else:
        before_the_mark(monkeypatch, place, roll_back)
        with pytest.raises(graphquilt.GraphquiltError, match="rolled back"):
            command(home_of_0_5, "export", place)
        assert said[0] == 0 and not (place / "_SUCCESS").exists()
    listed = json.loads(command(home_of_0_5, "outputs", "--json"))["outputs"]
    assert [each["place"] for each in listed].count(str(place)) == 1


def test_a_readers_guests_shut_no_older_release_out(home_of_0_5, tmp_path):
    invite(Home(home_of_0_5, is_reader=True)).open_home().catalog_identity()
    assert Release("0.5", tmp_path).command(home_of_0_5, "rollback")[0] == 0


@pytest.mark.parametrize("restored_by", ["nobody", "0.4", "this version"])
def test_the_restore_of_0_4_does_not_switch_an_upgraded_home(scene, tmp_path, restored_by):
    (home, beside), old, backup = scene, Release("0.4-late", tmp_path), tmp_path / "backup"
    assert old.command(home, "backup", backup)[0] == 0
    if restored_by == "0.4":
        assert old.command(home, "restore", backup)[0] == 0
    if restored_by == "this version":
        command(home, "restore", backup, "--is-whole")
    else:
        command(home, "upgrade")
    Bucket(home).delete([name for name in contents(home) if name.startswith("pointers/0")])
    before = contents(home).keys()
    code, said = old.command(home, "restore", backup)
    assert code and "is damaged" in said and contents(home).keys() == before, said
    assert_whole(home, beside)
