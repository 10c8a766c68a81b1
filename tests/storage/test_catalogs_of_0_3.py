"""The catalogs that version 0.3 wrote must be upgraded and continued.

Commit 3bd8dba made the fixture. In `folder` it published the run `old` from orders.csv, and was killed just
before it published the run `killed`, so its last commits are in SQLite's write-ahead log. `bucket` is a log
of 14 commits, with a checkpoint every four. `homes-0.4` has that folder's catalog as commit 6f955a3 could
leave it, after it had put the key `by-0.4`. In `given-back`, the file then gained `by-0.3`.
"""

import errno
import os
import shutil
import sqlite3
import sys
import tarfile
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from pathlib import Path
from subprocess import PIPE, Popen
from types import SimpleNamespace
from unittest.mock import Mock

import pytest
from typer.testing import CliRunner

import graphquilt
from graphquilt.cli import app
from graphquilt.errors import GraphquiltError, UnavailableError, UsageError
from graphquilt.home import Home
from graphquilt.runs.ledger import Ledger
from graphquilt.storage.bucket import Bucket
from graphquilt.storage.catalog import Entry, folder_files
from graphquilt.storage.catalog.folder_catalog import FolderCatalog
from graphquilt.storage.catalog.folder_files import FolderFiles
from graphquilt.storage.catalog.ownership import Stamp, WrongOwnerError
from graphquilt.upgrade import sqlite
from tests.earlier_homes import command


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


def entries(db):
    rows = db.execute("SELECT key, value, revision FROM entries WHERE key != 'identity'")
    return {key: Entry(*entry) for key, *entry in rows}


def all_but_the_identity(home):
    found = Home(home).storage.peek().entries
    return {key: entry for key, entry in found.items() if key not in ("identity", "mended")}


def upgrade(home):
    return Home(home).storage.upgrade()


def test_a_folders_runs_are_read_and_continued(home):
    upgrade(home)
    ledger = Ledger(Home(home).catalog())
    assert ledger.receipts(ledger.run("killed"), "train")
    with graphquilt.open(home) as old, graphquilt.embed(home / "later.csv", home, progress=False) as new:
        assert old.id == ledger.run(new.id).continues == "old"
        assert (new.vectors("shopper", ["s0"]) * old.vectors("shopper", ["s0"])).sum() > 0.5


def test_racing_processes_keep_every_entry_and_revision_and_shut_the_old_version_out(home, old_client):
    def upgrade_and_grant(_):
        upgrade(home)
        return Home(home).catalog().grant(600)

    old_client.execute("UPDATE leases SET ends = 1e9 + 100 WHERE seconds > 100")
    before = entries(old_client)
    del before["leader"]
    assert any(key.startswith("holds/") for key in before)
    with ThreadPoolExecutor(4) as pool:
        leases = list(pool.map(upgrade_and_grant, range(4)))
    assert all_but_the_identity(home) == before
    assert len(set(leases)) == 4 and min(leases) > max(entry.revision for entry in before.values())
    assert not old_version_can_write(home)
    Home(home).blobs().put_sections("run", [b"all gave the catalog and the blobs one identity"])


@pytest.mark.parametrize(
    ("owner", "step"),
    [
        (FolderFiles, "create"),
        (FolderFiles, "now"),
        (Stamp, "claim"),
        (FolderFiles, "replace"),
        (FolderFiles, "delete"),
    ],
)
def test_a_move_that_is_interrupted_is_finished_by_the_next_process(
    home, old_client, monkeypatch, owner, step
):
    lasting = {
        key: entry for key, entry in entries(old_client).items() if not key.startswith(("leader", "holds/"))
    }
    with monkeypatch.context() as patch:
        patch.setattr(owner, step, Mock(side_effect=KeyboardInterrupt))
        with pytest.raises(KeyboardInterrupt):
            upgrade(home)
    assert all_but_the_identity(home) == lasting
    upgrade(home)
    assert not old_version_can_write(home)
    assert all_but_the_identity(home) == lasting
    Home(home).blobs().put_sections("run", [b"the blobs belong to the catalog"])


def test_a_night_that_the_old_version_is_driving_is_left_to_end(home, old_client):
    old_client.execute("UPDATE leases SET ends = 1e9 + 5")
    with pytest.raises(UnavailableError, match="earlier version"):
        upgrade(home)
    old_client.execute("INSERT INTO entries VALUES ('last', x'31', 1, NULL)")
    old_client.execute("DELETE FROM leases")
    assert upgrade(home) and Home(home).catalog().get("last")


def old_version_can_write(home):
    with closing(sqlite3.connect(home / "catalog.sqlite")) as db, suppress(sqlite3.DatabaseError):
        return bool(db.execute("DELETE FROM leases WHERE ends < 0"))
    return False


def test_readers_and_writers_leave_the_catalog_to_the_old_version_until_the_upgrade(home):
    """That version would delete the run of a reader, whose hold it could not see."""
    for words in (["status"], ["verify"], ["cancel", "killed"], ["adopt"]):
        with pytest.raises(UsageError, match="graphquilt upgrade"):
            command(home, *words)
    with pytest.raises(UsageError, match="graphquilt upgrade"):
        graphquilt.open(home)
    with pytest.raises(UsageError, match="graphquilt upgrade"):
        Home(home).blobs().put_sections("graph", [b"as when an upload is repeated"])
    assert old_version_can_write(home) and not (home / "catalog").exists()
    upgrade(home)
    assert b"The catalog is in catalog/" in (home / "catalog.sqlite").read_bytes()


def test_a_run_with_partitions_that_the_old_version_saved_is_refused_and_keeps_them(home):
    def saved():
        ledger = Ledger(Home(home).catalog())
        return ledger.kept(ledger.run("killed"))

    upgrade(home)
    before = saved()
    with pytest.raises(GraphquiltError, match=r"saved partitions.*cancel"):
        graphquilt.embed(home / "later.csv", home, run_id="killed", progress=False)
    assert before and saved() == before
    assert CliRunner().invoke(app, ["verify", "--home", str(home)]).exit_code == 0


def as_0_4_left_it(home, how):
    for file in home.glob("catalog.sqlite*"):
        file.unlink()
    with tarfile.open(Path(__file__).parents[1] / "fixtures/homes-0.4.tar.xz") as archive:
        archive.extractall(home.parent / "0.4", filter="data")
    shutil.copytree(home.parent / "0.4" / how, home, dirs_exist_ok=True)


@pytest.mark.parametrize("how", ["frozen", "half-given-back", "given-back"])
def test_a_move_that_version_0_4_left_open_is_finished(home, how):
    as_0_4_left_it(home, how)
    keys = {"by-0.4", "by-0.3"} if how == "given-back" else {"by-0.4"}
    upgrade(home)
    assert Home(home).catalog().scan("by-").keys() == keys
    with graphquilt.embed(home / "later.csv", home, progress=False) as new:
        assert Ledger(Home(home).catalog()).run(new.id).continues == "old"
    assert Home(home).catalog().scan("by-").keys() == keys
    assert b"The catalog is in catalog/" in (home / "catalog.sqlite").read_bytes()


def test_a_lost_log_is_not_silently_replaced_by_the_frozen_file(home):
    as_0_4_left_it(home, "frozen")
    log = (home / "catalog").rename(home / "elsewhere")
    with pytest.raises(GraphquiltError, match=r"catalog is gone.*adopt"):
        Home(home).catalog()
    log.rename(home / "catalog")
    assert Home(home).storage.peek().entries["by-0.4"]
    shutil.rmtree(home / "catalog")
    assert CliRunner().invoke(app, ["adopt", "--home", str(home)]).exit_code == 0
    assert Home(home).catalog().grant(5)


def test_a_sound_log_needs_no_frozen_file(home):
    as_0_4_left_it(home, "frozen")
    (home / "catalog.sqlite").write_bytes(b"rot" * 4096)
    assert upgrade(home) and Home(home).catalog().commit(expect={}, delete=["by-0.4"])


def test_a_home_that_went_back_to_the_old_version_is_not_read_from_its_stale_log(home):
    backup = {file: file.read_bytes() for file in home.glob("catalog.sqlite*")}
    upgrade(home)
    for file, content in backup.items():
        file.write_bytes(content)
    assert old_version_can_write(home)
    with pytest.raises(UsageError, match="two catalogs"):
        graphquilt.open(home)
    shutil.rmtree(home / "catalog")
    assert upgrade(home)


def test_a_write_of_the_old_version_is_kept_or_refused(home, old_client):
    """After the move, it also finds that the blobs are no longer its catalog's."""
    [(identity,)] = old_client.execute("SELECT value FROM entries WHERE key = 'identity'")
    old_client.execute("BEGIN IMMEDIATE")
    with pytest.raises(UnavailableError, match="earlier version"):
        upgrade(home)
    old_client.execute("INSERT INTO entries VALUES ('last', x'31', 1, NULL)")
    old_client.execute("COMMIT")
    upgrade(home)
    catalog = Home(home).catalog()
    assert catalog.get("last")
    with pytest.raises(sqlite3.OperationalError, match="upgrade this machine"):
        old_client.execute("DELETE FROM leases WHERE ends < 0")  # Each of its writes begins so.
    with pytest.raises(WrongOwnerError):
        Home(home).storage.blobs(identity.decode).sweep(Ledger(catalog).current().space)
    assert CliRunner().invoke(app, ["verify", "--home", str(home)]).exit_code == 0


def test_the_move_goes_on_once_an_old_version_that_was_paused_in_a_write_dies(home):
    write = "db = sqlite3.connect('catalog.sqlite'); db.execute('DELETE FROM entries')"
    script = f"import sqlite3; {write}; print(flush=True); input()"
    before = all_but_the_identity(home)
    with Popen([sys.executable, "-c", script], cwd=home, stdin=PIPE, stdout=PIPE) as paused:
        assert paused.stdout.readline()
        with pytest.raises(UnavailableError, match="earlier version"):
            upgrade(home)
        paused.kill()
    assert upgrade(home) and all_but_the_identity(home) == before
    assert not old_version_can_write(home)


def test_a_restore_into_a_folder_of_0_3_shuts_that_version_out(home, old_client, tmp_path):
    for verb in ("backup", "restore"):
        assert CliRunner().invoke(app, [verb, str(tmp_path / "copy"), "--home", str(home)]).exit_code == 0
    with pytest.raises(sqlite3.OperationalError):
        old_client.execute("DELETE FROM leases WHERE ends < 0")
    with pytest.raises(sqlite3.OperationalError):
        sqlite3.connect(home / "catalog.sqlite")
    assert "runs/old" in sqlite.read(home / "replaced-catalog.sqlite", 0).state.entries


def test_a_folder_of_0_3_is_restored_and_left_as_it_is(home, tmp_path):
    assert (
        CliRunner()
        .invoke(app, ["restore", str(home), "--is-whole", "--home", str(tmp_path / "new")])
        .exit_code
        == 0
    )
    assert old_version_can_write(home)
    with graphquilt.embed(home / "later.csv", tmp_path / "new", progress=False) as new:
        assert Ledger(Home(tmp_path / "new").catalog()).run(new.id).continues == "old"


def test_all_who_move_a_catalog_begin_the_same_log(home, old_client):
    old_client.execute("INSERT INTO leases VALUES (1000, 120, 1e9 + 1)")
    first = sqlite.read(home / "catalog.sqlite", 0).state
    old_client.execute("UPDATE leases SET ends = 0")  # It ran out before the second looked.
    assert sqlite.read(home / "catalog.sqlite", 0).state.revision == first.revision


def test_the_old_file_goes_only_once_the_log_would_outlast_a_power_cut(home, monkeypatch):
    def die_before_syncing_the_checkpoint(folder):
        if any(folder.glob("*.checkpoint")):
            raise KeyboardInterrupt

    monkeypatch.setattr(folder_files, "sync_folder", die_before_syncing_the_checkpoint)
    with pytest.raises(KeyboardInterrupt):
        upgrade(home)
    synced = []
    monkeypatch.setattr(folder_files, "sync_folder", synced.append)
    upgrade(home)
    assert synced.index(home / "catalog") < synced.index(home)


@pytest.mark.parametrize("mode", [0o600, 0o644, 0o660])
def test_the_log_is_for_the_users_of_the_old_file(home, mode):
    home.chmod(0o1777)
    (old := home / "catalog.sqlite").chmod(mode)
    if os.geteuid() == 0:
        os.chown(old, 1234, 5678)
    was = old.stat()
    upgrade(home)
    for file in (home / "catalog").glob("0*"):
        now = file.stat()
        assert (now.st_mode, now.st_uid, now.st_gid) == (was.st_mode, was.st_uid, was.st_gid)


@pytest.mark.parametrize("error", [OSError(errno.ENOSPC, "full"), UsageError("it has no links")])
def test_an_old_catalog_that_cannot_be_moved_is_left_to_the_old_version(home, monkeypatch, error):
    monkeypatch.setattr(folder_files, "_name_unless_taken", Mock(side_effect=error))
    with pytest.raises(GraphquiltError, match=r"full|no links"):
        upgrade(home)
    assert old_version_can_write(home)


def test_on_a_full_disk_the_old_versions_ballast_is_given_up(home, monkeypatch):
    (ballast := home / "catalog.sqlite-ballast").touch()
    monkeypatch.setattr(shutil, "disk_usage", lambda _: Mock(free=0))
    FolderCatalog(home).exists()
    assert not ballast.exists()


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
    with pytest.raises(UsageError, match="graphquilt upgrade"):
        Home(s3_url).catalog()
    upgrade(s3_url)
    catalog = Home(s3_url).catalog()
    assert catalog.get("key") == Entry(b"10", 14)
    revision = catalog.commit(expect={"key": 14}, put={"key": b"new"})
    assert Home(s3_url).catalog().get("key") == Entry(b"new", revision)
    assert catalog.get("identity") == Entry(b"0123456789abcdef", 1)
