"""A log that is emptied, restored or damaged, in a bucket and in a folder."""

import os
import shutil
import subprocess
import threading
from contextlib import nullcontext, suppress
from functools import partial
from pathlib import Path
from unittest.mock import Mock

import pytest
from typer.testing import CliRunner

from graphquilt.cli import app
from graphquilt.errors import GraphquiltError, UnavailableError
from graphquilt.home import Home
from graphquilt.runs.ledger import Ledger
from graphquilt.runs.retention import sweeper
from graphquilt.storage.blobs import removal
from graphquilt.storage.bucket import Bucket
from graphquilt.storage.catalog import CatalogReplacedError, log_catalog, log_end
from graphquilt.storage.catalog.commit_log import Listing
from graphquilt.storage.catalog.ownership import catalog_identity
from graphquilt.storage.formats import seal_sections

SHORT_LOG = 4
PRECIOUS = seal_sections("run-1", [b"precious"]).ref


class Place:
    def __init__(self, location):
        self.location = location
        self.files = Bucket(location)

    def client(self):
        catalog = Home(self.location).catalog()
        catalog_identity(catalog)
        return catalog

    def objects(self):
        paths = {f"catalog/{name}": name for name in sorted(self.files.list("catalog"))}
        names = [path for path, name in paths.items() if name[0].isdigit() or path == log_end.FILE]
        return {name: bytes(self.files.get(name)) for name in names}

    def restore(self, objects):
        self.files.delete(list(self.objects()))
        for name, content in objects.items():
            self.files.put(name, content)

    def damage(self, name):
        content = bytearray(self.files.get(name))
        content[len(content) // 2] ^= 1
        self.files.put(name, bytes(content))

    def adopt(self):
        assert CliRunner().invoke(app, ["adopt", "--home", self.location]).exit_code == 0


@pytest.fixture(params=["bucket", "folder"])
def place(request, tmp_path, monkeypatch):
    monkeypatch.setattr(log_catalog, "COMMITS_PER_CHECKPOINT", SHORT_LOG)
    return Place(request.getfixturevalue("s3_url") if request.param == "bucket" else str(tmp_path))


def write(catalog, value, times):
    for _ in range(times):
        assert catalog.commit(expect={}, put={"key": value})
        for thread in threading.enumerate():
            if thread.name == "checkpoint":
                thread.join()


@pytest.mark.parametrize("new_commits", [0, 2, 9, 10, 11, 30])
def test_a_client_of_an_emptied_home_changes_nothing_in_the_next(place, monkeypatch, new_commits):
    monkeypatch.setattr(log_catalog, "_RECENT_SECONDS", 600)  # So it writes before it looks.
    old = place.client()
    write(old, b"old", 10)
    place.restore({})
    if new_commits:
        write(place.client(), b"new", new_commits)
    for _ in range(2 * SHORT_LOG):
        with pytest.raises(UnavailableError, match="emptied, restored or replaced"):
            write(old, b"old", 1)
    new = place.client()
    assert (entry.value if (entry := new.get("key")) else None) == (b"new" if new_commits else None)
    for number in range(12):
        write(new, b"%d" % number, 1)
        assert place.client().get("key").value == b"%d" % number


def test_a_client_that_is_ahead_of_a_restored_catalog_leaves_it_alone(place, monkeypatch):
    monkeypatch.setattr(log_catalog, "_RECENT_SECONDS", 0)
    old = place.client()
    write(old, b"saved", 6)
    saved = place.objects()
    write(old, b"later", 3)
    place.restore(saved)
    with pytest.raises(UnavailableError, match="emptied, restored or replaced"):
        write(old, b"later", 1)
    assert place.objects() == saved


def test_a_checkpoint_that_arrives_in_the_next_home_is_not_believed(place):
    write(place.client(), b"old", 20)
    name, late = max(item for item in place.objects().items() if item[0].endswith(".checkpoint"))
    place.restore({})
    new = place.client()
    write(new, b"new", 2)
    place.files.put(name, late)
    assert new.get("key").value == place.client().get("key").value == b"new"


@pytest.mark.parametrize("commits", [4, 21])
def test_the_loss_of_the_newest_checkpoint_loses_nothing(place, commits):
    idle = place.client()
    write(place.client(), b"earlier", commits)
    write(place.client(), b"last", 1)
    newest = max(name for name in place.objects() if name.endswith(".checkpoint"))
    place.damage(newest)
    assert idle.get("key").value == place.client().get("key").value == b"last"
    place.files.delete([newest])
    assert place.client().get("key").value == b"last"


@pytest.mark.parametrize("how", ["is gone", "is damaged"])
def test_a_commit_that_has_lost_both_copies_is_named_and_adopt_starts_over(place, how):
    write(place.client(), b"1", 9)
    for name in (f"catalog/{each}" for each in Listing(place.files).commits[9]):
        place.files.delete([name]) if how == "is gone" else place.damage(name)
    with pytest.raises(GraphquiltError, match=f"{name} {how}.*adopt"):
        place.client()
    place.adopt()
    assert place.client().get("key") is None
    write(place.client(), b"2", 12)
    assert any(folder.startswith("catalog-damaged-") for folder in place.files.folders(""))


def test_adopt_leaves_a_sound_log_alone(place):
    write(place.client(), b"1", 9)
    place.adopt()
    assert place.client().get("key")


def test_what_others_keep_under_catalog_is_neither_read_nor_deleted(place):
    theirs = [
        "catalog/catalog/000000000003",
        "catalog/catalog/000000000099.checkpoint",
        "catalog/2027",
        "catalog/x",
    ]
    catalog = place.client()
    for name in theirs:
        place.files.put(name, b"theirs")
    write(catalog, b"1", 20)
    assert place.client().get("key")
    assert all(place.files.get(name) for name in theirs)
    assert place.files.get("catalog/000000000001") is None, "the log is still compacted"


def test_a_commit_that_is_on_its_way_does_no_harm_to_a_restored_catalog(place, monkeypatch):
    old = place.client()
    saved = place.objects()
    write(old, b"later", 1)
    create = old._files.create
    monkeypatch.setattr(old._files, "create", lambda *given: place.restore(saved) or create(*given))
    with pytest.raises(UnavailableError):
        write(old, b"later", 1)
    assert place.client().get("key") is None


def test_a_deletion_that_is_on_its_way_does_no_harm_to_the_next_home(place, monkeypatch):
    old, on_their_way = place.client(), []
    monkeypatch.setattr(old, "_deleter", lambda: nullcontext(on_their_way.extend))
    write(old, b"old", 2 * SHORT_LOG)
    assert on_their_way
    place.restore({})
    write(place.client(), b"new", 1)
    place.files.delete(on_their_way)
    assert place.client().get("key")


def test_a_flipped_bit_in_a_commit_after_the_newest_checkpoint_loses_nothing(place):
    write(place.client(), b"kept", 9)
    place.damage(sorted(name for name in place.objects() if not name.endswith(".checkpoint"))[-2])
    assert place.client().get("key").value == b"kept"


@pytest.mark.parametrize("how", ["is gone", "is damaged"])
def test_the_last_commit_outlasts_the_loss_of_either_copy_and_then_of_the_other(place, how):
    write(place.client(), b"earlier", 4)
    write(place.client(), b"last", 1)
    sound = place.objects()
    for name in (f"catalog/{each}" for each in Listing(place.files).commits[6]):
        place.files.delete([name]) if how == "is gone" else place.damage(name)
        assert place.client().get("key").value == b"last"
        assert place.objects() == sound


def decide_to_sweep(place):
    """Returns a sweep that is decided on after a backup, and that backup."""
    home = Home(place.location)
    catalog = place.client()
    home.storage.blobs(home.catalog_identity).put_sections("run-1", [b"precious"])
    saved = place.objects()
    write(catalog, b"the run is retired", 1)
    blobs = home.storage.blobs(home.catalog_identity)
    return sweeper(Ledger(catalog), blobs), blobs, saved


def test_what_retention_decided_before_a_restore_is_not_deleted_after_it(place):
    sweep, blobs, saved = decide_to_sweep(place)
    place.restore(saved)
    with pytest.raises(CatalogReplacedError):
        sweep("run-1", ())
    assert blobs.spaces() == {"run-1"}


def test_a_sweep_that_is_on_its_way_takes_no_blob_from_a_restored_home(place, monkeypatch, tmp_path_factory):
    """A folder is restored by a plain copy. A bucket needs the command, and its very request comes late."""
    sweep, blobs, saved = decide_to_sweep(place)
    if place.location.startswith("s3://"):
        backup = Place(str(tmp_path_factory.mktemp("backup")))
        blob = f"blobs/run-1/{PRECIOUS.digest}"
        for name, content in (saved | {blob: place.files.get(blob)}).items():
            backup.files.put(name, content)
        on_their_way = []
        with monkeypatch.context() as patch:
            patch.setattr(Bucket, "delete", lambda _, names: on_their_way.extend(names))
            sweep("run-1", ())
        words = ["restore", backup.location, "--is-whole", "--home", place.location]
        assert CliRunner().invoke(app, words).exit_code == 0
        assert on_their_way == [blob]
        place.files.delete(on_their_way)
    else:
        delete = blobs.sweep
        monkeypatch.setattr(
            blobs, "sweep", lambda *given, **more: place.restore(saved) or delete(*given, **more)
        )
        with pytest.raises(CatalogReplacedError):
            sweep("run-1", ())
    assert_has_precious(place)


def assert_has_precious(place):
    blobs = Home(place.location).storage.blobs()
    assert blobs.spaces() == {"run-1"}
    assert blobs.surely_lost([PRECIOUS], overdue=True) == []
    assert blobs.read_sections([(PRECIOUS, 0)]) == [b"precious"]


class Paused:
    """Calls `meanwhile` just before or after the first of these calls on a file that is `wanted`."""

    def __init__(self, monkeypatch, calls, wanted, meanwhile, *, after=False):
        self.has_woken = False

        def call(real, path, *rest, **options):
            if self.has_woken or not wanted(Path(path).name):
                return real(path, *rest, **options)
            self.has_woken = True
            if after:
                real(path, *rest, **options)
                return meanwhile()
            meanwhile()
            return real(path, *rest, **options)

        for name in calls:
            monkeypatch.setattr(os, name, partial(call, getattr(os, name)))


@pytest.mark.parametrize("later_commits", [0, 1, 5 * SHORT_LOG])
@pytest.mark.parametrize("moment", ["before it touches the blob", "just after", "before it unlinks it"])
@pytest.mark.parametrize("dies", [False, True])
def test_a_sweep_may_wake_at_any_step_in_a_folder_that_a_plain_copy_has_restored(
    tmp_path, monkeypatch, moment, later_commits, dies
):
    """After many commits, the log no longer shows whether it is the one that the sweeper read."""

    def restore():
        shutil.rmtree(home)
        shutil.copytree(tmp_path / "backup", home)
        write(place.client(), b"new", later_commits)
        if dies:
            monkeypatch.setattr(removal, "crash_point", Mock(side_effect=SystemExit))

    monkeypatch.setattr(log_catalog, "COMMITS_PER_CHECKPOINT", SHORT_LOG)
    place = Place(str(home := tmp_path / "home"))
    sweep, _, saved = decide_to_sweep(place)
    shutil.copytree(home, tmp_path / "backup")
    Place(str(tmp_path / "backup")).restore(saved)
    calls = ["unlink"] if moment == "before it unlinks it" else ["rename", "replace", "unlink"]
    paused = Paused(
        monkeypatch,
        calls,
        lambda name: name.startswith(PRECIOUS.digest),
        restore,
        after=moment == "just after",
    )
    with suppress(UnavailableError, SystemExit):
        sweep("run-1", ())
    assert paused.has_woken
    assert_has_precious(place)


@pytest.mark.parametrize("is_kept", [False, True])
def test_the_next_sweep_settles_what_a_dead_one_had_set_aside(tmp_path, monkeypatch, is_kept):
    sweep, _, _ = decide_to_sweep(Place(str(tmp_path)))
    Paused(monkeypatch, ["rename"], PRECIOUS.digest.__eq__, Mock(side_effect=SystemExit), after=True)
    with pytest.raises(SystemExit):
        sweep("run-1", ())
    sweep("run-1", [PRECIOUS] * is_kept)
    assert [file.name for file in tmp_path.glob("blobs/run-1/*")] == [PRECIOUS.digest] * is_kept


def test_a_sweep_keeps_a_blob_that_a_late_one_sets_aside_under_it(tmp_path, monkeypatch):
    """The late one was decided before a restore, and wakes just after this one has put back what it keeps."""

    def put_back_and_wake(space, digests, put_back=removal.put_back):
        put_back(space, digests)
        monkeypatch.undo()
        file = tmp_path / "blobs/run-1" / PRECIOUS.digest
        file.rename(file.with_suffix(".late"))

    sweep, _, _ = decide_to_sweep(place := Place(str(tmp_path)))
    monkeypatch.setattr(removal, "put_back", put_back_and_wake)
    sweep("run-1", [PRECIOUS])
    assert_has_precious(place)


@pytest.mark.parametrize("copy", ["takes the folder's place", "goes into the same folder"])
def test_no_late_deletion_reaches_a_folder_that_has_taken_the_place_of_the_catalogs(
    tmp_path, monkeypatch, copy
):
    def restore():
        if copy == "takes the folder's place":
            shutil.rmtree(tmp_path / "catalog")
        else:
            subprocess.run("rm -r catalog/*", shell=True, cwd=tmp_path, check=True)
        shutil.copytree(tmp_path / "backup", tmp_path / "catalog", dirs_exist_ok=True)

    monkeypatch.setattr(log_catalog, "COMMITS_PER_CHECKPOINT", SHORT_LOG)
    place = Place(str(tmp_path))
    old = place.client()
    write(old, b"saved", SHORT_LOG + 1)
    saved = place.objects()
    shutil.copytree(tmp_path / "catalog", tmp_path / "backup")
    paused = Paused(monkeypatch, ["rename", "unlink"], lambda name: name[0].isdigit(), restore)
    write(old, b"later", 2)
    assert paused.has_woken and place.objects() == saved
