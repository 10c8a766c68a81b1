"""The catalogs that version 0.3 wrote must be read and continued.

Commit 3bd8dba made the fixture. In `folder` it published the run `old` from orders.csv, and was killed just
before it published the run `killed`, so its last commits are in SQLite's write-ahead log. `bucket` is a log
of 14 commits, with a checkpoint every four.
"""

import errno
import os
import shutil
import sqlite3
import tarfile
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import Mock

import pytest
from typer.testing import CliRunner

import graphquilt
from graphquilt.cli import app
from graphquilt.errors import GraphquiltError, UnavailableError, UsageError
from graphquilt.home import Home
from graphquilt.paths import PYTHON
from graphquilt.runs.ledger import Ledger
from graphquilt.storage import bucket_catalog, folder_files, sqlite
from graphquilt.storage.bucket import Bucket
from graphquilt.storage.catalog import Entry
from graphquilt.storage.folder_catalog import FolderCatalog
from graphquilt.storage.folder_files import FolderFiles
from support.services import eventually


@pytest.fixture
def home(tmp_path, monkeypatch):
    with tarfile.open(Path(__file__).parents[1] / "fixtures/catalogs-0.3.tar.xz") as archive:
        archive.extractall(tmp_path, filter="data")
    monkeypatch.setattr(sqlite, "time", SimpleNamespace(monotonic=lambda: 1e9))  # Its driver is long gone.
    return tmp_path / "folder"


@pytest.fixture
def old_client(home):
    with closing(sqlite3.connect(home / "catalog.sqlite", isolation_level=None)) as db:
        yield db


@pytest.fixture
def no_unfinished_run(home):
    """Then the old file goes as soon as the catalog has moved."""
    with closing(sqlite3.connect(home / "catalog.sqlite", isolation_level=None)) as db:
        db.execute("DELETE FROM entries WHERE key GLOB '*/killed'")


def entries(db):
    return {key: Entry(*entry) for key, *entry in db.execute("SELECT key, value, revision FROM entries")}


def test_a_folders_runs_are_read_and_continued(home):
    ledger = Ledger(Home(home).catalog())
    assert ledger.receipts(ledger.run("killed"), "train")
    with graphquilt.open(home) as old, graphquilt.embed(home / "later.csv", home, progress=False) as new:
        assert old.id == ledger.run(new.id).continues == "old"
        assert (new.vectors("shopper", ["s0"]) * old.vectors("shopper", ["s0"])).sum() > 0.5


@pytest.mark.parametrize("is_finished", [False, True])
def test_racing_processes_keep_every_entry_and_revision_and_shut_the_old_version_out(
    home, old_client, is_finished
):
    if is_finished:
        old_client.execute("DELETE FROM entries WHERE key GLOB '*/killed'")
    old_client.execute("UPDATE leases SET ends = 1e9 + 100 WHERE seconds > 100")
    before = entries(old_client)
    del before["leader"]
    assert any(key.startswith("holds/") for key in before)
    with ThreadPoolExecutor(4) as pool:
        leases = list(pool.map(lambda _: Home(home).catalog().grant(600), range(4)))
    assert Home(home).catalog().scan("") == before
    assert len(set(leases)) == 4 and min(leases) > max(entry.revision for entry in before.values())
    with pytest.raises(sqlite3.DatabaseError):
        old_client.execute("DELETE FROM leases WHERE ends < 0")
    with closing(sqlite3.connect(home / "catalog.sqlite")) as db, pytest.raises(sqlite3.DatabaseError):
        db.execute("PRAGMA journal_mode = WAL" if is_finished else "SELECT * FROM leases")


@pytest.mark.parametrize("step", ["create", "replace", "delete"])
@pytest.mark.usefixtures("no_unfinished_run")
def test_a_move_that_is_interrupted_is_finished_by_the_next_process(home, monkeypatch, step):
    with monkeypatch.context() as patch:
        patch.setattr(FolderFiles, step, Mock(side_effect=KeyboardInterrupt))
        with pytest.raises(KeyboardInterrupt):
            Home(home).catalog().grant(5)
    catalog = Home(home).catalog()
    assert Ledger(catalog).current().id == "old"
    assert catalog.grant(5)


def test_a_move_that_is_interrupted_once_the_old_file_is_frozen_loses_nothing(home, old_client, monkeypatch):
    before = entries(old_client)
    freeze = sqlite.freeze

    def die_once_frozen(file, now):
        assert freeze(file, now)
        raise KeyboardInterrupt

    with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):
        patch.setattr(sqlite, "freeze", die_once_frozen)
        Home(home).catalog().grant(5)
    assert Home(home).catalog().grant(5)
    lasting = {key: entry for key, entry in before.items() if not key.startswith(("leader", "holds/"))}
    assert Home(home).catalog().scan("") == lasting


def test_a_night_that_the_old_version_is_driving_is_left_to_end(home, old_client):
    old_client.execute("UPDATE leases SET ends = 1e9 + 5")
    catalog = Home(home).catalog()
    with pytest.raises(UnavailableError, match="earlier version"):
        catalog.grant(5)
    old_client.execute("INSERT INTO entries VALUES ('last', x'31', 1, NULL)")
    assert catalog.get("last")
    old_client.execute("DELETE FROM leases")
    assert catalog.grant(5) and catalog.get("last")


def old_version_can_write(home):
    with closing(sqlite3.connect(home / "catalog.sqlite")) as db, suppress(sqlite3.DatabaseError):
        return bool(db.execute("DELETE FROM leases WHERE ends < 0"))
    return False


def test_a_run_that_only_the_old_version_can_finish_is_not_stranded_by_a_look_or_a_retry(home):
    for look in ("status", "verify"):
        assert CliRunner().invoke(app, [look, "--home", str(home)]).exit_code == 0
    with graphquilt.open(home) as run:
        assert run.vectors("shopper", ["s0"]).shape == (1, 128)
    assert old_version_can_write(home)
    with pytest.raises(GraphquiltError, match=r"saved partitions.*before this one writes.*cancel"):
        graphquilt.embed(home / "later.csv", home, run_id="killed", progress=False)
    assert old_version_can_write(home)
    assert CliRunner().invoke(app, ["cancel", "killed", "--home", str(home)]).exit_code == 0
    assert not old_version_can_write(home)


def test_a_reader_moves_the_catalog_only_once_the_old_version_has_taken_its_snapshot(home, old_client):
    old_client.execute("DELETE FROM entries WHERE key GLOB '*/killed'")
    old_client.execute("UPDATE leases SET ends = 1e9 + 100 WHERE seconds > 100")
    graphquilt.open(home).close()
    assert old_version_can_write(home)
    old_client.execute("UPDATE leases SET ends = 0")
    with graphquilt.open(home):
        assert not old_version_can_write(home)
        assert Ledger(Home(home).catalog()).holds.spaces()


def repeat_the_old_run(home, match="before this one writes"):
    with pytest.raises(GraphquiltError, match=match):
        graphquilt.embed(home / "later.csv", home, run_id="killed", progress=False)


def write_as_the_old_version(home, key):
    with closing(sqlite3.connect(home / "catalog.sqlite", isolation_level=None)) as db:
        [(lease,)] = db.execute("INSERT INTO leases (seconds, ends) VALUES (5, 0) RETURNING id")
        [(revision,)] = db.execute("UPDATE clock SET revision = revision + 1 RETURNING revision")
        db.execute("INSERT INTO entries VALUES (?, x'31', ?, NULL)", [key, revision])
    return lease, revision


def test_the_old_version_can_finish_its_run_after_another_command_has_written(home):
    graphquilt.embed(home / "later.csv", home, run_id="later", progress=False).close()
    assert not old_version_can_write(home)
    before = Home(home).catalog().scan("")
    repeat_the_old_run(home)
    assert old_version_can_write(home)
    with closing(sqlite3.connect(home / "catalog.sqlite")) as db:
        assert entries(db) == before
    with graphquilt.open(home) as run:
        assert run.id == "later"
    ledger = Ledger(Home(home).catalog())
    assert ledger.keeps_its_version(ledger.run("killed")) and old_version_can_write(home)


def test_the_two_versions_can_take_turns_and_lose_nothing(home, monkeypatch):
    monkeypatch.setattr(bucket_catalog, "COMMITS_PER_CHECKPOINT", 4)
    idle, lagging, last, keys = Home(home).catalog(), Home(home).catalog(), 0, set()
    for turn in range(3):
        with closing(Home(home).catalog()) as new:
            for key in (f"test/new-{turn}-{number}" for number in range(1 + 5 * turn)):
                revision = new.commit(expect={}, put={key: b"1"})
                assert revision > last
                last = revision
                keys.add(key)
        assert lagging.scan("test/").keys() == keys
        repeat_the_old_run(home)
        numbers = write_as_the_old_version(home, f"test/old-{turn}")
        assert last < min(numbers)
        last = max(numbers)
        keys.add(f"test/old-{turn}")
        assert idle.scan("test/").keys() == keys
    assert lagging.grant(5) > last and idle.scan("test/").keys() == keys


def test_the_catalog_is_not_given_back_during_another_run(home):
    catalog = Home(home).catalog()
    catalog.commit(expect={}, put={"leader": b"new"}, lease=catalog.grant(600))
    repeat_the_old_run(home, match="once no other run is under way")
    assert not old_version_can_write(home)


def test_a_catalog_that_was_half_given_back_is_read_and_then_given_back_only_once(home, monkeypatch):
    Home(home).catalog().commit(expect={}, put={"new": b"1"})
    late = []
    with monkeypatch.context() as patch:
        patch.setattr(sqlite, "thaw", lambda *given: late.append(given) or Mock(side_effect=SystemExit)())
        with pytest.raises(SystemExit):
            repeat_the_old_run(home)
        patch.setattr(os, "access", lambda *_, **__: False)
        assert Home(home).catalog().get("new") and not old_version_can_write(home)
    assert Home(home).catalog().get("new")
    write_as_the_old_version(home, "old")
    sqlite.thaw(*late[0])
    assert Home(home).catalog().grant(5)
    sqlite.thaw(*late[0])
    assert Home(home).catalog().get("old") and not old_version_can_write(home)


def test_a_lost_log_is_not_silently_replaced_by_the_frozen_file(home):
    Home(home).catalog().commit(expect={}, put={"new": b"1"})
    log = (home / "catalog").rename(home / "elsewhere")
    with pytest.raises(GraphquiltError, match=r"catalog is gone.*adopt"):
        Home(home).catalog()
    log.rename(home / "catalog")
    assert Home(home).catalog().get("new")
    shutil.rmtree(home / "catalog")
    assert CliRunner().invoke(app, ["adopt", "--home", str(home)]).exit_code == 0
    assert Home(home).catalog().grant(5)


def test_a_sound_log_is_not_given_back_to_a_damaged_file(home):
    Home(home).catalog().commit(expect={}, put={"new": b"1"})
    (home / "catalog.sqlite").write_bytes(b"rot" * 4096)
    with pytest.raises(GraphquiltError) as raised:
        graphquilt.embed(home / "later.csv", home, run_id="killed", progress=False)
    assert Home(home).catalog().commit(expect={}, delete=["new"])
    assert "graphquilt cancel" in str(raised.value)


def test_the_old_file_goes_once_its_run_is_cancelled(home):
    assert CliRunner().invoke(app, ["cancel", "killed", "--home", str(home)]).exit_code == 0
    Home(home).catalog()
    assert b"The catalog is in catalog/" in (home / "catalog.sqlite").read_bytes()


def test_a_reader_that_left_the_catalog_where_it_was_keeps_its_run_after_the_move(home):
    with graphquilt.open(home):
        catalog = Home(home).catalog()
        catalog.grant(5)
        ledger = Ledger(catalog)
        assert ledger.holds.is_marked(ledger.current().space)


def test_a_home_that_went_back_to_the_old_version_is_not_read_from_its_stale_log(home):
    backup = {file: file.read_bytes() for file in home.glob("catalog.sqlite*")}
    Home(home).catalog().grant(5)
    for file, content in backup.items():
        file.write_bytes(content)
    assert old_version_can_write(home)
    with pytest.raises(UsageError, match="two catalogs"):
        graphquilt.open(home)
    shutil.rmtree(home / "catalog")
    assert Home(home).catalog().grant(5)


STOPS_WITH_THE_LOCK = """
import os, runpy, signal, sqlite3, sys

def connect(*given, connect=sqlite3.connect, **options):
    def stop(statement):
        if statement.startswith("ALTER") and not os.path.exists(sys.argv[2]):
            os.mkdir(sys.argv[2])
            os.kill(os.getpid(), signal.SIGSTOP)
    db = connect(*given, **options)
    db.set_trace_callback(stop)
    return db

sqlite3.connect = connect
runpy.run_path(sys.argv[1], run_name="__main__")
"""


def test_a_process_that_is_paused_as_it_freezes_the_old_file_keeps_nobody_out(home, monkeypatch):
    stopped = home.parent / "stopped"
    monkeypatch.setattr(
        sqlite, "_PROGRAM", (*PYTHON, "-c", STOPS_WITH_THE_LOCK, sqlite._PROGRAM[-1], stopped)
    )
    with ThreadPoolExecutor(1) as pool:
        paused = pool.submit(lambda: Home(home).catalog().grant(600))
        eventually(stopped.exists)
        assert Home(home).catalog().grant(600) != paused.result()


def test_a_catalog_is_moved_even_where_no_python_can_be_started(home, monkeypatch):
    monkeypatch.setattr(sqlite, "_PROGRAM", ["false"])
    assert Home(home).catalog().grant(5) and not old_version_can_write(home)


@pytest.mark.xfail(raises=UnavailableError, strict=True, reason="a known issue in README.md")
def test_the_old_version_keeps_nobody_out_if_it_is_paused_in_a_write(home, old_client, monkeypatch):
    monkeypatch.setattr(sqlite, "_BUSY_SECONDS", 0)
    old_client.execute("BEGIN IMMEDIATE")
    catalog = Home(home).catalog()
    assert Ledger(catalog).current().id == "old"
    assert catalog.grant(5)


def test_all_who_move_a_catalog_begin_the_same_log(home, old_client):
    old_client.execute("INSERT INTO leases VALUES (1000, 120, 1e9 + 1)")
    first = sqlite.read(home / "catalog.sqlite", 0)
    old_client.execute("UPDATE leases SET ends = 0")  # It ran out before the second looked.
    assert sqlite.read(home / "catalog.sqlite", 0).revision == first.revision


@pytest.mark.usefixtures("no_unfinished_run")
def test_the_old_file_goes_only_once_the_log_would_outlast_a_power_cut(home, monkeypatch):
    def die_before_syncing_the_checkpoint(folder):
        if any(folder.glob("*.checkpoint")):
            raise KeyboardInterrupt

    monkeypatch.setattr(folder_files, "sync_folder", die_before_syncing_the_checkpoint)
    with pytest.raises(KeyboardInterrupt):
        Home(home).catalog().grant(5)
    synced = []
    monkeypatch.setattr(folder_files, "sync_folder", synced.append)
    Home(home).catalog()
    assert synced.index(home / "catalog") < synced.index(home)


@pytest.mark.parametrize("mode", [0o600, 0o644, 0o660])
def test_the_log_is_for_the_users_of_the_old_file(home, mode):
    home.chmod(0o1777)
    (old := home / "catalog.sqlite").chmod(mode)
    if os.geteuid() == 0:
        os.chown(old, 1234, 5678)
    was = old.stat()
    Home(home).catalog().grant(5)
    for file in (home / "catalog").glob("0*"):
        now = file.stat()
        assert (now.st_mode, now.st_uid, now.st_gid) == (was.st_mode, was.st_uid, was.st_gid)


@pytest.mark.parametrize("error", [OSError(errno.ENOSPC, "full"), UsageError("it has no links")])
def test_an_old_catalog_that_cannot_be_moved_is_still_read(home, monkeypatch, error):
    monkeypatch.setattr(folder_files, "_name_unless_taken", Mock(side_effect=error))
    with pytest.raises(GraphquiltError, match=r"full|no links"):
        Home(home).catalog().grant(5)
    with graphquilt.open(home) as run:
        assert run.id == "old"
    assert old_version_can_write(home)


def test_on_a_full_disk_the_old_versions_ballast_is_given_up(home, monkeypatch):
    (ballast := home / "catalog.sqlite-ballast").touch()
    monkeypatch.setattr(shutil, "disk_usage", lambda _: Mock(free=0))
    FolderCatalog(home)
    assert not ballast.exists()


def test_a_reader_that_may_not_write_reads_the_old_catalog_where_it_is(home, monkeypatch):
    monkeypatch.setattr(os, "access", lambda *_, **__: False)
    with graphquilt.open(home) as run:
        assert run.id == "old"
    assert not (home / "catalog").exists()


def test_an_old_catalog_that_is_damaged_is_named_and_adopt_starts_over(home):
    (home / "catalog.sqlite-wal").unlink()
    (home / "catalog.sqlite").write_bytes(b"rot" * 2000)
    with pytest.raises(UnavailableError, match=r"catalog\.sqlite is damaged.*adopt"):
        graphquilt.open(home)
    assert CliRunner().invoke(app, ["adopt", "--home", str(home)]).exit_code == 0
    assert Home(home).catalog().grant(5)


def test_a_buckets_log_is_read_and_continued(home, s3_url):
    for file in (home.parent / "bucket/catalog").iterdir():
        Bucket(s3_url).put(f"catalog/{file.name}", file.read_bytes())
    catalog = Home(s3_url).catalog()
    assert catalog.get("key") == Entry(b"10", 14)
    revision = catalog.commit(expect={"key": 14}, put={"key": b"new"})
    assert Home(s3_url).catalog().get("key") == Entry(b"new", revision)
    assert catalog.get("identity") == Entry(b"0123456789abcdef", 1)
