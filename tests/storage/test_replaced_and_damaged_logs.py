"""A log that is emptied, restored or damaged, in a bucket and in a folder."""

import os
import shutil
import threading
from contextlib import nullcontext
from pathlib import Path

import pytest
from typer.testing import CliRunner

from graphquilt.cli import app
from graphquilt.errors import GraphquiltError, UnavailableError
from graphquilt.home import Home
from graphquilt.runs.ledger import Ledger
from graphquilt.runs.retention import sweeper
from graphquilt.storage import bucket_catalog
from graphquilt.storage.bucket import Bucket
from graphquilt.storage.catalog import CatalogReplacedError
from graphquilt.storage.commit_log import Listing
from graphquilt.storage.ownership import catalog_identity

SHORT_LOG = 4


class Place:
    def __init__(self, location):
        self.location = location
        self.files = Bucket(location)

    def client(self):
        catalog = Home(self.location).catalog()
        catalog_identity(catalog)
        return catalog

    def objects(self):
        names = [f"catalog/{name}" for name in sorted(self.files.list("catalog")) if name[0].isdigit()]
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
    monkeypatch.setattr(bucket_catalog, "COMMITS_PER_CHECKPOINT", SHORT_LOG)
    return Place(request.getfixturevalue("s3_url") if request.param == "bucket" else str(tmp_path))


def write(catalog, value, times):
    for _ in range(times):
        assert catalog.commit(expect={}, put={"key": value})
        for thread in threading.enumerate():
            if thread.name == "checkpoint":
                thread.join()


@pytest.mark.parametrize("new_commits", [0, 2, 9, 10, 11, 30])
def test_a_client_of_an_emptied_home_changes_nothing_in_the_next(place, monkeypatch, new_commits):
    monkeypatch.setattr(bucket_catalog, "_RECENT_SECONDS", 600)  # So it writes before it looks.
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
    monkeypatch.setattr(bucket_catalog, "_RECENT_SECONDS", 0)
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
    home.precious_blobs(home.catalog_identity).put_sections("run-1", [b"precious"])
    saved = place.objects()
    write(catalog, b"the run is retired", 1)
    blobs = home.precious_blobs(home.catalog_identity)
    return sweeper(Ledger(catalog), blobs), blobs, saved


def test_what_retention_decided_before_a_restore_is_not_deleted_after_it(place):
    sweep, blobs, saved = decide_to_sweep(place)
    place.restore(saved)
    with pytest.raises(CatalogReplacedError):
        sweep("run-1", ())
    assert blobs.spaces() == {"run-1"}


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="a known issue in README.md")
def test_a_sweep_that_is_on_its_way_takes_no_blob_from_a_restored_home(place, monkeypatch):
    sweep, blobs, saved = decide_to_sweep(place)
    delete = blobs.sweep
    monkeypatch.setattr(blobs, "sweep", lambda *given, **more: place.restore(saved) or delete(*given, **more))
    sweep("run-1", ())
    assert blobs.spaces() == {"run-1"}


def test_no_late_deletion_reaches_a_folder_that_has_taken_the_place_of_the_catalogs(tmp_path, monkeypatch):
    monkeypatch.setattr(bucket_catalog, "COMMITS_PER_CHECKPOINT", SHORT_LOG)
    place = Place(str(tmp_path))
    old = place.client()
    write(old, b"saved", SHORT_LOG + 1)
    saved = place.objects()
    shutil.copytree(tmp_path / "catalog", tmp_path / "backup")
    unlink = os.unlink

    def restore_first(path, **options):
        if Path(path).name[0].isdigit():
            monkeypatch.setattr(os, "unlink", unlink)
            shutil.rmtree(tmp_path / "catalog")
            (tmp_path / "backup").rename(tmp_path / "catalog")
        unlink(path, **options)

    monkeypatch.setattr(os, "unlink", restore_first)
    write(old, b"later", 2)
    assert not (tmp_path / "backup").exists() and place.objects() == saved
